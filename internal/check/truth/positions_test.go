package truth

import (
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

func TestClosedSwitchDiffersOnlyFromAProvedOpen(t *testing.T) {
	for mark, expectedCount := range map[statepb.Switch_OpenMark]int{
		statepb.Switch_OPEN_MARK_UNPROVED: 0, statepb.Switch_OPEN_MARK_SENSED: 1, statepb.Switch_OPEN_MARK_PROVED: 1,
	} {
		model := buildLateralModel(t)
		draft, fuse := state.NewDraft(state.New(model, 0), nil), model.SwitchByID["fuse"]
		draft.UpdateSwitch(fuse, func(record *statepb.Switch) { record.Closed, record.OpenMark = false, mark })
		c := comparison{NewMonitor(model), &term.Term{Model: model, Draft: draft}}
		if c.checkPossiblePosition(fuse); len(c.differences) != expectedCount {
			t.Errorf("%v: %d differences, expected %d", mark, len(c.differences), expectedCount)
		}
	}
}

func TestConfirmedTagNeedsTheBlockOfEachOfItsSupplies(t *testing.T) {
	const tagID = 7
	for expectedCount, blocked := range [][]string{{"cbA", "cbB"}, {"cbA"}, nil} {
		model := buildLateralModel(t, grid.SwitchRecord{ID: "tie", From: "x", To: "b1", NormallyOpen: true})
		network := model.Network()
		network.Switches[0].RecloseS, network.Switches[1].RecloseS = []float64{2}, []float64{2}
		model, err := network.Build()
		if err != nil {
			t.Fatal(err)
		}
		draft := state.NewDraft(state.New(model, 0), nil)
		draft.PutTag(&statepb.Tag{Id: tagID, Bus: int32(model.BusByID["x"]), Switch: grid.None, Confirmed: true})
		for _, id := range blocked {
			draft.UpdateSwitch(model.SwitchByID[id], func(record *statepb.Switch) {
				record.RecloseBlock = &statepb.RecloseBlock{HolderIds: []uint64{tagID}}
			})
		}
		c := comparison{NewMonitor(model), &term.Term{Model: model, Draft: draft}}
		c.switches[model.SwitchByID["tie"]].isClosed = true
		if c.checkTagBlocks(); len(c.differences) != expectedCount {
			t.Errorf("with %v blocked: %d differences, expected %d", blocked, len(c.differences), expectedCount)
		}
	}
}
