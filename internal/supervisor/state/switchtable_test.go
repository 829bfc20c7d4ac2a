package state

import (
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/sim/generate"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

func newOrdinaryState(feederCount int) *State {
	options := generate.NetworkOptions{Family: generate.FamilyOrdinary, FeederCount: feederCount, Seed: 1}
	options.SwitchCount = options.GetDefaultSwitchCount()
	return New(mustSucceed(mustSucceed(generate.Network(options)).Build()), 0)
}

func TestFuseGetsItsOwnRecordAtItsFirstChange(t *testing.T) {
	committed := newOrdinaryState(2)
	var fuses []grid.SwitchIndex
	for sw, device := range committed.Model.Switches {
		if committed.IsClosed(grid.SwitchIndex(sw)) == device.NormallyOpen {
			t.Errorf("switch %s is not in its normal position", device.ID)
		}
		if committed.Laterals.ContainsSwitch(&device) {
			fuses = append(fuses, grid.SwitchIndex(sw))
		}
	}
	if committed.Switch(fuses[0]) != committed.Switch(fuses[1]) {
		t.Error("two unchanged fuses have separate records")
	}
	// The second draft starts from a changed record.
	for _, isClosed := range []bool{false, true} {
		draft := NewDraft(committed, nil)
		draft.UpdateSwitch(fuses[0], func(record *statepb.Switch) { record.Closed, record.Stuck = isClosed, true })
		if draft.IsClosed(fuses[0]) != isClosed || committed.IsClosed(fuses[0]) == isClosed {
			t.Errorf("the draft has %v, and the committed state %v", draft.Switch(fuses[0]), committed.Switch(fuses[0]))
		}
		if other := draft.Switch(fuses[1]); !other.Closed || other.Stuck {
			t.Errorf("another fuse has changed to %v", other)
		}
		commitDraft(t, draft, committed)
		expectEqualStates(t, "committed", committed, describeState(draft.State))
		expectEqualStates(t, "restored", restoreSnapshot(committed, 0), describeState(committed))
	}
}
