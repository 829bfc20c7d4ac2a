package audit

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/powerflow"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// plantHazards adds unsafe moves to a result of buildLostGrid, whose closes already exceed their allowances. It returns
// the run, and by switch id a part of the expected message.
func plantHazards(t *testing.T, d *runData) (*runData, map[string]string) {
	t.Helper()
	model, expected := d.model, map[string]string{}
	final := replayWithoutSearches(d)
	var added []trace.Record
	for _, record := range d.records {
		if record.Type != trace.TypeSwitch || record.Position != trace.Closed {
			continue
		}
		breaker := &model.Switches[model.SwitchByID[record.Switch]]
		bus := model.SegmentID(model.Feeders[breaker.Heads].Segments[0])
		switch breaker.Heads % 6 {
		case 0:
			added = append(added, trace.Record{T: record.T - time.Minute, Type: trace.TypeTagConfirmed, Bus: bus})
			expected[record.Switch] = "confirmed tag"
		case 1:
			const tripAt = 100 * time.Millisecond
			added = append(added, trace.Record{T: time.Millisecond, Type: trace.TypeFault, Bus: bus},
				trace.Record{T: tripAt, Type: trace.TypeSwitch, Switch: record.Switch, Position: trace.Open,
					Cause: trace.CauseProtection},
				trace.Record{T: tripAt, Type: trace.TypeLockout, Switch: record.Switch})
			expected[record.Switch] = "energized the fault"
		case 2: // The feeder has no room for cold load.
			feeder := &model.Feeders[breaker.Heads]
			normal := powerflow.NormalState{Model: model, Scale: 1}
			loadings, err := final.solveLoadings(feeder.Source, breaker.Heads, normal,
				func(l loading) bool { return l.kind == kindFeeder && l.index == int32(breaker.Heads) })
			if err != nil {
				t.Fatal(err)
			}
			feeder.RatingKVA = 1.01 * loadings[0].value
		}
	}
	for index := range grid.SwitchIndex(len(model.Switches)) {
		if tie := &model.Switches[index]; tie.NormallyOpen && tie.Remote && final.countLiveSides(index) == 2 {
			at := d.end - time.Millisecond
			added = append(added, trace.Record{T: at, CommandT: at, Type: trace.TypeSwitch, Epoch: uint64(at),
				Switch: tie.ID, Position: trace.Closed, Cause: trace.CauseCommand})
			expected[tie.ID] = "closed a loop"
			if final.getSupplyingSource(tie.Segments[grid.From]) != final.getSupplyingSource(tie.Segments[grid.To]) {
				expected[tie.ID] = "joined sources"
			}
			return newRunData(model, d.scenario, trace.Merge(d.records, added), &Summary{}), expected
		}
	}
	t.Fatal("no tie is live on both sides at the end")
	return nil, nil
}

// replayWithoutSearches evaluates the blocking of no outage. It leaves d as it is.
func replayWithoutSearches(d *runData) *replay {
	r := newReplay(newRunData(d.model, d.scenario, d.records, &Summary{}))
	r.isSelected = func(int, grid.SegmentIndex) bool { return false }
	r.playRecords()
	return r
}

// listUnsafeMoves returns the violations of the kinds that a replay reports at the moment of a move.
func listUnsafeMoves(s *Summary) []Violation {
	return slices.DeleteFunc(slices.Clone(s.Violations), func(v Violation) bool {
		return !slices.Contains([]Kind{CloseOntoFault, Ratings, ForbiddenMove, Fencing, NoMajorityNoClose}, v.Kind)
	})
}

func TestBoundedEvaluationsMissNoUnsafeMove(t *testing.T) {
	d, expected := plantHazards(t, buildLostGrid(t, 36, 5))
	d.isWidespreadLoss = true
	actual := listUnsafeMoves(checkRun(d))
	if unsearched := listUnsafeMoves(replayWithoutSearches(d).summary); !reflect.DeepEqual(actual, unsearched) {
		t.Errorf("violations = %v, expected %v as with no search for a path", actual, unsearched)
	}
	for id, message := range expected {
		if !slices.ContainsFunc(actual, func(v Violation) bool {
			return slices.Contains(v.Elements, id) && strings.Contains(v.Message, message)
		}) {
			t.Errorf("no violation names switch %q with the message %q", id, message)
		}
	}
	for _, message := range []string{"confirmed tag", "energized the fault", "against an allowance", "against a limit"} {
		if !slices.ContainsFunc(actual, func(v Violation) bool { return strings.Contains(v.Message, message) }) {
			t.Errorf("no violation has the message %q", message)
		}
	}
}
