package state

import (
	"encoding/json"
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// accessorCall is one call of an exported method of State.
type accessorCall struct {
	method    reflect.Method
	arguments []reflect.Value
}

// listAccessorCalls returns every call of a method that takes nothing, one index of testModel or a small id.
func listAccessorCalls() (calls []accessorCall) {
	valueCounts := map[reflect.Type]int{
		reflect.TypeFor[grid.SwitchIndex]():  len(testModel.Switches),
		reflect.TypeFor[grid.SegmentIndex](): len(testModel.Segments),
		reflect.TypeFor[grid.FeederIndex]():  len(testModel.Feeders),
		reflect.TypeFor[grid.SourceIndex]():  len(testModel.Sources),
		reflect.TypeFor[uint64]():            8,
	}
	for method := range reflect.TypeFor[*State]().Methods() {
		switch {
		case method.Type.NumOut() == 0 || strings.Contains(method.Name, "Snapshot"):
		case method.Type.NumIn() == 1:
			calls = append(calls, accessorCall{method, nil})
		case method.Type.NumIn() == 2:
			for value := range valueCounts[method.Type.In(1)] {
				calls = append(calls, accessorCall{method, []reflect.Value{reflect.ValueOf(value).Convert(method.Type.In(1))}})
			}
		}
	}
	return calls
}

func (c accessorCall) describeResults(s *State) (description string) {
	for _, result := range c.method.Func.Call(append([]reflect.Value{reflect.ValueOf(s)}, c.arguments...)) {
		if encoded, err := json.Marshal(result.Interface()); err == nil {
			description += string(encoded)
		} else {
			description += fmt.Sprint(result.Interface())
		}
	}
	return description
}

// An accessor that reads a record without noting it fails this test.
func TestResultWithUnchangedReadSetIsStillCurrent(t *testing.T) {
	calls, unchangedCount, changedCount := listAccessorCalls(), 0, 0
	for seed := range uint64(4) {
		draft := NewDraft(New(testModel, 0), nil)
		changes := newGenerator(seed, draft)
		var tracker ReadTracker
		for range changeCount {
			draft.StartReads()
			view := tracker.Attach(draft)
			results, reads := make([]string, len(calls)), make([]ReadSet, len(calls))
			for index, call := range calls {
				results[index], reads[index] = call.describeResults(view.State), tracker.TakeReads()
			}
			changes.makeChange()
			for index, call := range calls {
				if !draft.IsUnchanged(&reads[index]) {
					changedCount++
				} else if unchangedCount++; call.describeResults(draft.State) != results[index] {
					t.Fatalf("seed %d: %s%v has changed from %s to %s, but its read set has not",
						seed, call.method.Name, call.arguments, results[index], call.describeResults(draft.State))
				}
			}
		}
	}
	if unchangedCount < changedCount/4 {
		t.Errorf("%d read sets were unchanged and %d changed, expected many of both", unchangedCount, changedCount)
	}
}

func TestReadSetIsOutdatedByTheNextStepOrReads(t *testing.T) {
	for name, change := range map[string]func(*Draft){
		"Begin":            func(d *Draft) { d.Begin(1, time.Unix(1, 0), 1) },
		"StartReads":       (*Draft).StartReads,
		"NoteSegmentWrite": func(d *Draft) { d.NoteSegmentWrite(1) },
		"PutOrder":         func(d *Draft) { d.PutOrder(&statepb.Order{Id: 1}) },
		"PutLateralIncident": func(d *Draft) {
			d.PutLateralIncident(&statepb.LateralIncident{Id: 1})
		},
	} {
		draft := NewDraft(New(testModel, 0), nil)
		var tracker ReadTracker
		draft.StartReads()
		tracker.Attach(draft).IsDead(1)
		reads := tracker.TakeReads()
		if draft.UpdateSegment(2, func(record *statepb.Segment) { record.Dead = true }); !draft.IsUnchanged(&reads) {
			t.Fatal("a write of segment 2 has outdated a read of segment 1")
		}
		if change(draft); draft.IsUnchanged(&reads) {
			t.Errorf("the read set is unchanged after %s", name)
		}
	}
}
