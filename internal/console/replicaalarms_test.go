package console

import (
	"slices"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/replica"
	"fenmark.example/fenmark/internal/supervisor/state"
)

func TestCollectorIsDownAlthoughRoutesReachEveryController(t *testing.T) {
	model, cluster := generateModel(t, 8), &fenmarkv1.ClusterView{Replicas: []*fenmarkv1.ReplicaHealth{{Reachable: true}}}
	links := newLinkSurvey(model)
	for sw, device := range model.Switches {
		links.addSample(grid.SwitchIndex(sw), replica.LinkSample{IsRouted: device.Substation == 0})
	}
	links.judgeCollectors(cluster)
	alarms := surveyState(state.New(model, 0), surveyInput{cluster: cluster, links: links}, time.Now()).overview.Alarms
	if len(alarms) != 1 || alarms[0].Kind != "collector_down" || alarms[0].Substation != model.Substations[0].ID {
		t.Errorf("the alarms are %v, expected collector_down for the first substation", alarms)
	}
}

func TestCollectorsAreBlamedOnlyWhileAReplicaReachesTheField(t *testing.T) {
	model := generateModel(t, 8)
	impaired := &fenmarkv1.ReplicaHealth{Reachable: true, FieldImpaired: true, Problems: []string{"field link down"}}
	for _, c := range []struct {
		other    *fenmarkv1.ReplicaHealth
		expected []string
	}{
		{&fenmarkv1.ReplicaHealth{}, []string{"field_unreachable", "replica_degraded"}},
		{&fenmarkv1.ReplicaHealth{Reachable: true}, []string{"collector_down", "replica_degraded"}},
	} {
		cluster := &fenmarkv1.ClusterView{Replicas: []*fenmarkv1.ReplicaHealth{impaired, c.other}}
		links := newLinkSurvey(model)
		for sw := range model.Switches {
			links.addSample(grid.SwitchIndex(sw), replica.LinkSample{UplinkAge: time.Hour})
		}
		links.judgeCollectors(cluster)
		var kinds []string
		for _, alarm := range surveyState(state.New(model, 0), surveyInput{cluster: cluster, links: links},
			time.Now()).overview.Alarms {
			kinds = append(kinds, alarm.Kind)
		}
		if kinds = slices.Compact(kinds); !slices.Equal(kinds, c.expected) {
			t.Errorf("the alarms are of kinds %v, expected %v", kinds, c.expected)
		}
	}
}
