package modelchange_test

import (
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor"
	"fenmark.example/fenmark/internal/supervisor/modelchange"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

func renameS1(n *grid.Network) { n.Switches[switchS1].ID = "new" }

func buildRename(oldID, newID string) modelchange.Identities {
	return modelchange.Identities{Renamed: map[string]string{oldID: newID}}
}

func TestRenamedSwitchKeepsItsState(t *testing.T) {
	current := buildState(t, &statepb.Entry{
		Switches: []*statepb.Switch{{Index: 0, Cabinet: 7, Held: true}},
		Tags:     []*statepb.Tag{{Id: 4, Bus: grid.None, Switch: 0, Confirmed: true}},
		Plans: []*statepb.Plan{
			{Id: 1, State: statepb.PlanState_PLAN_STATE_RUNNING, Steps: []*statepb.Step{{Switch: switchS1}}},
		},
	})
	next, outcome := convertWithIdentities(t, current, buildRename("cb1", "new"),
		func(n *grid.Network) { n.Switches[0].ID, n.Feeders[0].Breaker = "new", "new" }, reverseOrder)
	expectEqual(t, "the obstacles", outcome.Obstacles, []string(nil))
	sw := next.Model.SwitchByID["new"]
	expectEqual(t, "the address", next.Model.GetAddress(sw), 0)
	expectEqual(t, "closed, held, in doubt", []bool{next.IsClosed(sw), next.Switch(sw).Held, next.IsInDoubt(sw)},
		[]bool{false, true, false})
	expectEqual(t, "the switch and confirmation of the tag", []any{next.Tag(4).Switch, next.Tag(4).Confirmed},
		[]any{int32(sw), true})
}

// moveS2ToS1 removes s1, and gives its buses to s2.
func moveS2ToS1(n *grid.Network) {
	n.Switches[switchS2].ID, n.Switches[switchS1].ID, n.Switches[switchS1].Remote = "old", "s2", new(false)
	replaceWithLine("old")(n)
}

func TestAmbiguousChangeIsRefusedWithItsRemedy(t *testing.T) {
	swapIDs := func(n *grid.Network) { n.Switches[switchS1].ID, n.Switches[switchS2].ID = "s2", "s1" }
	reuseID := func(n *grid.Network) { n.Switches[switchS1].ID, n.Switches[switchS2].ID = "new", "s1" }
	for name, c := range map[string]struct {
		edit       func(*grid.Network)
		identities modelchange.Identities
		fragment   string
	}{
		"new id":          {renameS1, modelchange.Identities{}, "s1=new` if they are one device, or `--remove s1`"},
		"moved id":        {moveS2ToS1, modelchange.Identities{}, `"s2" move into its position`},
		"swapped ids":     {swapIDs, modelchange.Identities{}, "an id stays with its device"},
		"reused id":       {reuseID, buildRename("s1", "new"), "one id would name two switches"},
		"unknown old id":  {renameS1, buildRename("s9", "new"), "the model in force lacks the first id"},
		"unknown new id":  {renameS1, buildRename("s1", "other"), "the new network lacks the second id"},
		"kept as removed": {renameS1, modelchange.Identities{Removed: []string{"s1", "s2"}}, `"s2" is listed as removed`},
	} {
		_, outcome := convertWithIdentities(t, buildState(t, &statepb.Entry{}), c.identities, c.edit)
		if text := strings.Join(outcome.Obstacles, "\n"); !strings.Contains(text, c.fragment) {
			t.Errorf("%s: the obstacles are %q, expected %q", name, text, c.fragment)
		}
	}
}

func TestTagOnASwitchThatTakesTheBusesOfARemovedControllerIsConfirmedAgain(t *testing.T) {
	current, _ := convert(t, buildState(t, &statepb.Entry{
		Switches: []*statepb.Switch{{Index: switchS1, Closed: true, Boot: 7}},
		Tags:     []*statepb.Tag{{Id: 4, Bus: grid.None, Switch: switchS2, Confirmed: true}},
	}), func(n *grid.Network) { n.Switches[switchS2].Remote = new(false) })
	next, _ := convertWithIdentities(t, current, modelchange.Identities{Removed: []string{"s1"}}, moveS2ToS1)
	expectEqual(t, "whether s2 may have a controller", next.MayHaveRemovedController(next.Model.SwitchByID["s2"]), true)
	expectEqual(t, "the confirmation", next.Tag(4).Confirmed, false)
}

func TestFinishedPlanListsTheStepsOfRemovedSwitches(t *testing.T) {
	current := buildState(t, &statepb.Entry{Plans: []*statepb.Plan{{
		Id: 1, State: statepb.PlanState_PLAN_STATE_CANCELLED,
		Steps: []*statepb.Step{{Switch: switchS1}, {Switch: 0}, {Switch: switchS2}, {Switch: switchTie, Close: true}},
	}}})
	expected := supervisor.DescribePlan(current.Model, current.Snapshot().Plans[0]).String()
	for _, edit := range []func(*grid.Network){removeSegmentC, replaceWithLine("s1")} {
		current, _ = convert(t, current, edit)
		actual := supervisor.DescribePlan(current.Model, current.Snapshot().Plans[0]).String()
		expectEqual(t, "the plan", actual, expected)
	}
}
