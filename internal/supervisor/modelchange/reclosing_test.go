package modelchange_test

import (
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

func TestTagIsConfirmedAgainIfItsFeederGainsReclosing(t *testing.T) {
	for breaker, staysConfirmed := range map[int]bool{0: false, switchCB3: true} {
		current := buildState(t, &statepb.Entry{
			Tags: []*statepb.Tag{{Id: 1, Bus: busC1, Switch: grid.None, Confirmed: true, LiveLine: true}},
		})
		next, _ := convert(t, current, func(n *grid.Network) { n.Switches[breaker].RecloseS = []float64{1} })
		expectEqual(t, "whether the tag is confirmed", next.Tag(1).Confirmed, staysConfirmed)
		expectEqual(t, "whether the tag is for a live line", next.Tag(1).LiveLine, true)
	}
}

func TestSwitchWithNoReclosingKeepsNoSequence(t *testing.T) {
	current := buildState(t, &statepb.Entry{
		Switches: []*statepb.Switch{
			{Index: switchCB3, InSequence: true, RecloseBlock: &statepb.RecloseBlock{Owned: true}},
		},
	})
	next, _ := convert(t, current, func(n *grid.Network) { n.Name = "renamed" })
	expectEqual(t, "whether cb3 may be closed", next.MayBeClosed(switchCB3), false)
	expectEqual(t, "whether cb3 has a block", next.Switch(switchCB3).RecloseBlock != nil, false)
}
