package supervisor

import (
	"cmp"
	"strings"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// TakeoverStopReason is the stopReason of PrepareFencing for the survivors of a lost majority.
const TakeoverStopReason = state.TakeoverReason

// PrepareFencing follows PrepareRestore, whose reason for the stop of closing an empty stopReason keeps. The earlier
// cluster may still run, and move each remote switch of model until its controller is fenced.
func PrepareFencing(data []byte, model *grid.Model, stopReason string) ([]byte, error) {
	snapshot, err := state.Decode(data)
	if err != nil {
		return nil, err
	}
	snapshot.Policy.StopReason = strings.Replace(
		snapshot.Policy.StopReason, state.RestoreReason, cmp.Or(stopReason, state.RestoreReason), 1)
	AddOmittedSwitches(snapshot, model)
	for _, record := range snapshot.Switches {
		if model.Switches[record.Index].Remote {
			state.MarkUnfenced(record)
		}
	}
	return snapshot.MarshalVT()
}

// AddOmittedSwitches gives snapshot the records of the switches in their initial state, which a snapshot omits.
func AddOmittedSwitches(snapshot *statepb.Entry, model *grid.Model) {
	hasRecord := map[int]bool{}
	for _, record := range snapshot.Switches {
		hasRecord[int(record.Index)] = true
	}
	for index := range model.Switches {
		if !hasRecord[index] {
			record := &statepb.Switch{Index: int32(index), Closed: !model.Switches[index].NormallyOpen}
			snapshot.Switches = append(snapshot.Switches, record)
		}
	}
}
