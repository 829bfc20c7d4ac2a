package console

import (
	"strings"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/cluster/clustertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/replica"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/topology"
)

// surveySilentSwitch returns the alarms by kind, and the links, of a feeder whose switch s1 has sample and is silent.
func surveySilentSwitch(
	t *testing.T, sample replica.LinkSample, buildEntry func(*grid.Model) *statepb.Entry,
) (map[string]*fenmarkv1.Alarm, *linkSurvey, *state.State) {
	model, err := grid.Parse("network", []byte(`{"format": "fenmark-network/1",
		"sources": [{"id": "t", "bus": "north", "kv": 12.47}], "feeders": [{"id": "f", "breaker": "cb"}],
		"buses": [{"id": "north"}, {"id": "a"}, {"id": "b"}, {"id": "c"}, {"id": "l", "kw": 9, "customers": 3}],
		"switches": [{"id": "cb", "kind": "breaker", "from": "north", "to": "a"},
			{"id": "s1", "from": "a", "to": "b"}, {"id": "s2", "from": "b", "to": "c"},
			{"id": "fuse", "kind": "fuse", "from": "c", "to": "l"}]}`))
	clustertest.Check(t, err)
	input, entry := surveyInput{cluster: &fenmarkv1.ClusterView{}, links: newLinkSurvey(model)}, buildEntry(model)
	sample.UplinkAge, entry.Policy = time.Hour, &statepb.Policy{}
	input.links.addSample(model.SwitchByID["s1"], sample)
	current, alarms := state.Restore(model, 0, 1, entry), map[string]*fenmarkv1.Alarm{}
	for _, alarm := range surveyState(current, input, time.UnixMilli(0)).overview.Alarms {
		alarms[alarm.Kind] = alarm
	}
	return alarms, input.links, current
}

func TestSilenceIsNotBlamedForALateralIncident(t *testing.T) {
	alarms, _, _ := surveySilentSwitch(t, replica.LinkSample{}, func(model *grid.Model) *statepb.Entry {
		return &statepb.Entry{LateralIncidents: []*statepb.LateralIncident{{
			Id: 1, BeforeMs: 1, Candidates: []*statepb.LateralIncident_Candidate{{
				Switch: int32(model.SwitchByID["fuse"]), Segments: []int32{int32(model.GetSegmentOfBus("l"))},
			}},
		}}}
	})
	if text, expected := alarms["controllers_silent"].GetText(), "1 of 1 controllers are silent"; text != expected {
		t.Errorf("the alarm is %q, expected %q", text, expected)
	}
}

func TestEmptyBatteryIsNotCalledARadioFailure(t *testing.T) {
	alarms, links, current := surveySilentSwitch(t, replica.LinkSample{HasBatteryDeadline: true},
		func(*grid.Model) *statepb.Entry { return &statepb.Entry{} })
	obstacle := links.newAdvisor(current, topology.NewWalker(current.Model)).FindSwitchObstacle(current.Model.SwitchByID["s1"])
	for name, text := range map[string]string{
		"the action of controllers_silent": alarms["controllers_silent"].GetNextAction().GetText(),
		"the action of battery_low":        alarms["battery_low"].GetNextAction().GetText(),
		"the repair obstacle":              obstacle.Phrase,
	} {
		if !strings.Contains(text, "power") {
			t.Errorf("%s is %q, expected it to name the cabinet's power", name, text)
		}
	}
}
