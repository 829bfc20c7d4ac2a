package supervisor

import (
	"strings"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/supervisor/execute"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// newLostGridSupervisor returns the Supervisor of a fleet whose sources are all lost, and whose breakers are open.
func newLostGridSupervisor(tb testing.TB, feederCount int) *Supervisor {
	s := newFleetSupervisor(tb, feederCount)
	model := s.Committed.Model
	policy := &statepb.Policy{ClosingStopped: true, HasRestrictions: true}
	entry := &statepb.Entry{Policy: policy, LastId: uint64(len(model.Sources))}
	for index, source := range model.Sources {
		incident := uint64(index + 1)
		entry.Segments = append(entry.Segments, &statepb.Segment{
			Index: int32(source.Segment), SourceLoss: &statepb.SourceLoss{Incident: incident, Lasting: true},
		})
		for _, feeder := range source.Feeders {
			entry.Switches = append(entry.Switches, &statepb.Switch{Index: int32(model.Feeders[feeder].Breaker)})
			for _, segment := range model.Feeders[feeder].Segments {
				entry.Segments = append(entry.Segments, &statepb.Segment{
					Index: int32(segment), Dead: true, Incident: incident, Origin: statepb.Origin_ORIGIN_SOURCE,
				})
			}
		}
	}
	s.Committed.Apply(0, entry)
	return s
}

func TestStepPlansABoundedPartOfALostGrid(t *testing.T) {
	for _, isUnproved := range []bool{false, true} {
		s := newLostGridSupervisor(t, 500)
		s.Lead(0, 1, isUnproved) // An unproved election puts every tie in doubt.
		checkStepSizes(t, s)
	}
}

func checkStepSizes(t *testing.T, s *Supervisor) {
	const maxCountPerStep = 10_000
	for now := time.Duration(0); s.Counters["area_segments_decided"] < uint64(s.Committed.CountDeadSegments()); {
		if now += time.Millisecond; now > time.Second {
			t.Fatalf("1,000 steps planned %d segments, expected all", s.Counters["area_segments_decided"])
		}
		before := s.Counters["area_segments_decided"]
		s.Leader.Begin(now, time.Unix(0, 0), execute.Progress{NextIndex: 2})
		if err := s.Leader.Step(false, func([]byte) error { return nil }); err != nil {
			t.Fatal(err)
		}
		if count := s.Counters["area_segments_decided"] - before; count > maxCountPerStep {
			t.Fatalf("one step planned %d segments, expected at most %d", count, maxCountPerStep)
		}
	}
}

func TestOutageOfALostGridNamesOnlyItsOwnSource(t *testing.T) {
	s := newLostGridSupervisor(t, 300)
	s.Lead(0, 1, false)
	page, _ := s.ListOutages(0, &fenmarkv1.ListOutagesRequest{PageSize: 100})
	for _, row := range page.Segments {
		source := s.Committed.Model.Sources[row.Incident-1]
		if len(row.RejectedTies) > 3*len(source.Feeders) || !strings.Contains(row.Detail, "source "+source.ID+" is lost") {
			t.Fatalf("%s has %d rejected ties and the detail %q, expected those of source %s, which has %d feeders",
				row.Id, len(row.RejectedTies), row.Detail, source.ID, len(source.Feeders))
		}
	}
}

func TestCostOfAQueryDoesNotGrowWithTheOpenOutages(t *testing.T) {
	measureQuery := func(s *Supervisor) (readCost int, allocationCount float64) {
		request := &fenmarkv1.GetSwitchStatesRequest{Feeders: []string{s.Committed.Model.Feeders[0].ID}}
		s.Lead(0, 1, false)
		allocationCount = testing.AllocsPerRun(10, func() { s.GetSwitchStates(0, 1, request) })
		return s.ReadCost + s.Leader.GetEstimateWork(), allocationCount
	}
	expectedCost, expectedCount := measureQuery(newDeadSupervisor(t, 1))
	if cost, count := measureQuery(newDeadSupervisor(t, 1500)); cost != expectedCost || count > 2*expectedCount {
		t.Errorf("beside 1,500 outages a query has the cost %d and %g allocations, expected %d and about %g",
			cost, count, expectedCost, expectedCount)
	}
}

// The fleet is that of grid-return. Each turn that follows plans a part of it.
func BenchmarkFirstTurnInALostGrid(b *testing.B) {
	s, term := newLostGridSupervisor(b, 25_000), uint64(0)
	for b.Loop() {
		s.Leader, term = nil, term+1
		playFirstTurn(b, s, term)
	}
}
