package modelchange_test

import (
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// buildPendingReturn returns a state in which a return of f1 covers s2 and the tie.
func buildPendingReturn(t *testing.T) *state.State {
	return buildState(t, &statepb.Entry{
		Switches: []*statepb.Switch{{Index: switchS1}, {Index: switchS2, Returning: true}, {Index: switchTie, Closed: true, Returning: true}},
		Feeders:  []*statepb.Feeder{{Index: 0, ReturnRequested: true, ReturnNamed: true}},
	})
}

func TestRenamedFeederKeepsItsReturn(t *testing.T) {
	next, _ := convert(t, buildPendingReturn(t), func(n *grid.Network) { n.Feeders[0].ID = "renamed" })
	expectEqual(t, "whether the return is requested and named", next.Feeder(0).ReturnRequested && next.Feeder(0).ReturnNamed, true)
	expectEqual(t, "the covered switches", next.ListReturning(0), []grid.SwitchIndex{switchS2, switchTie})
}

func TestBackupsReturnFollowsItsRenamedOrigin(t *testing.T) {
	next, _ := convert(t, buildState(t, &statepb.Entry{
		Switches: []*statepb.Switch{{Index: switchS2, Returning: true}},
		Feeders:  []*statepb.Feeder{{Index: 0, ReturnRequested: true, ReturnOrigins: []string{"f2"}}},
	}), func(n *grid.Network) { n.Feeders[0].ID, n.Feeders[1].ID = "backup", "origin" })
	expectEqual(t, "the origins of the return", next.Feeder(0).ReturnOrigins, []string{"origin"})
}

func TestReturnEndsForAChangedSwitch(t *testing.T) {
	for name, edit := range map[string]func(*grid.Network){
		"another feeder": func(n *grid.Network) {
			n.Switches[switchS1].NormallyOpen, n.Switches[switchTie].NormallyOpen = true, false
		},
		"another normal position": func(n *grid.Network) {
			n.Switches[switchS2].NormallyOpen, n.Switches[switchTie].NormallyOpen = true, false
		},
	} {
		t.Run(name, func(t *testing.T) {
			next, outcome := convert(t, buildPendingReturn(t), edit)
			expectEqual(t, "whether a switch is covered", next.Switch(switchS2).Returning || next.Switch(switchTie).Returning, false)
			expectEqual(t, "whether a note names s2", strings.Contains(strings.Join(outcome.Notes, "\n"), `return to normal no longer covers switch "s2"`), true)
		})
	}
}

func TestDisplacementFollowsRenamedFeeders(t *testing.T) {
	next, _ := convert(t,
		buildState(t, &statepb.Entry{Feeders: []*statepb.Feeder{{Index: 0, DisplacedFeeders: []string{"f2"}}}}),
		func(n *grid.Network) { n.Feeders[0].ID, n.Feeders[1].ID = "origin", "displaced" })
	expectEqual(t, "the displaced feeders", next.Feeder(0).DisplacedFeeders, []string{"displaced"})
}
