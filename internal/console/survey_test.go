package console

import (
	"fmt"
	"slices"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/cluster/clustertest"
	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/replica"
	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/replication/memstore"
	"fenmark.example/fenmark/internal/sim/generate"
	"fenmark.example/fenmark/internal/supervisor"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

func generateModel(t testing.TB, feederCount int) *grid.Model {
	network, err := generate.Network(generate.NetworkOptions{FeederCount: feederCount, SwitchCount: 8 * feederCount, Seed: 1})
	clustertest.Check(t, err)
	model, err := network.Build()
	clustertest.Check(t, err)
	return model
}

// addIncident makes the first segment of feeder dead and isolated, with the fields of record.
func addIncident(entry *statepb.Entry, model *grid.Model, feeder int, record statepb.Segment) {
	segment := model.Feeders[feeder].Segments[0]
	record.Index, record.Dead, record.Incident = int32(segment), true, uint64(feeder+1)
	entry.Segments = append(entry.Segments, &record)
	for _, sw := range model.Segments[segment].Switches {
		entry.Switches = append(entry.Switches, &statepb.Switch{Index: int32(sw)})
	}
}

func TestAlarmsAreRankedAndEachConditionRaisesOne(t *testing.T) {
	model, now := generateModel(t, 8), time.UnixMilli(1_000_000)
	entry := &statepb.Entry{Policy: &statepb.Policy{ClosingStopped: true}}
	addIncident(entry, model, 0, statepb.Segment{Condition: statepb.Condition_CONDITION_SUSPECT})
	addIncident(entry, model, 1, statepb.Segment{})
	addIncident(entry, model, 2, statepb.Segment{DeadSinceWallMs: now.UnixMilli()})
	addIncident(entry, model, 3, statepb.Segment{Held: true})
	addIncident(entry, model, 4, statepb.Segment{Condition: statepb.Condition_CONDITION_SUSPECT})
	entry.Switches = append(entry.Switches, &statepb.Switch{Index: int32(model.Feeders[4].Breaker), Closed: true, Stuck: true})
	for id := range uint64(2) {
		entry.Plans = append(entry.Plans, &statepb.Plan{
			Id: 10 + id, Version: 1, Purpose: statepb.Purpose_PURPOSE_RELIEF, State: statepb.PlanState_PLAN_STATE_APPLIED, CreatedWallMs: now.UnixMilli(), Steps: []*statepb.Step{{}},
		})
	}
	overview := buildSurvey(state.Restore(model, 0, 1, entry), &fenmarkv1.ClusterView{}, &linkSurvey{model: model}, now).overview
	var ids []string
	for _, alarm := range overview.Alarms {
		ids = append(ids, fmt.Sprint(int(alarm.Priority), " ", alarm.Kind))
	}
	expected := []string{"1 closing_stopped", "1 not_isolated", "1 unrestored", "2 held", "2 relief", "2 repair", "2 stuck_switch", "3 restoring"}
	isRanked := slices.IsSortedFunc(overview.Alarms, func(a, b *fenmarkv1.Alarm) int { return int(a.Priority - b.Priority) }) && ids[0] == expected[0]
	if !isRanked || !slices.Equal(slices.Sorted(slices.Values(ids)), expected) {
		t.Errorf("the alarms are %q, expected %q by priority, with the system's first", ids, expected)
	}
}

// BenchmarkReadModels times the two calls on the event loop, and the survey, which is not on it.
func BenchmarkReadModels(b *testing.B) {
	for _, feederCount := range []int{1500, 15_000} {
		model, store := generateModel(b, feederCount), memstore.New()
		clustertest.Check(b, replication.Initialize(store, 1))
		core, err := replica.New(replica.Config{
			Count: 1, Model: model, Keys: fieldlink.NewKeyring(make([]byte, 32)), Store: store, Settings: supervisor.DefaultSettings(),
		}, 0)
		clustertest.Check(b, err)
		var now time.Duration
		for ; now < 3*time.Second; now += 10 * time.Millisecond {
			_, err := core.Flush(now, time.Time{})
			clustertest.Check(b, err)
		}
		b.Run(fmt.Sprint("feeder/", feederCount), func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				if response, refusal := core.DescribeFeeder(now, model.Feeders[i*7919%feederCount].ID); !response.GetFromLeader() {
					b.Fatalf("the replica does not lead: %v", refusal)
				}
			}
		})
		b.Run(fmt.Sprint("links/", feederCount), func(b *testing.B) {
			samples := make([]replica.LinkSample, len(model.Switches))
			for b.Loop() {
				core.SampleLinks(now, 0, samples)
			}
		})
		entry := &statepb.Entry{}
		for feeder := range feederCount * 400 / 1500 {
			addIncident(entry, model, feeder, statepb.Segment{Condition: statepb.Condition_CONDITION_SUSPECT})
		}
		current := state.Restore(model, 0, 1, entry)
		b.Run(fmt.Sprint("survey/", feederCount), func(b *testing.B) {
			for b.Loop() {
				buildSurvey(current, &fenmarkv1.ClusterView{}, &linkSurvey{model: model}, time.Now())
			}
		})
	}
}
