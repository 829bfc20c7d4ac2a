package modelchange_test

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/modelchange"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// north -cb1- a1=a2 -s1- b1=b2 -s2- c1 -tie- d1 -cb2- south, and north -cb3- e1.
const networkText = `{"format": "fenmark-network/1",
 "sources": [{"id": "t1", "bus": "north", "kv": 12}, {"id": "t2", "bus": "south", "kv": 12}],
 "feeders": [{"id": "f1", "breaker": "cb1"}, {"id": "f2", "breaker": "cb2"}, {"id": "f3", "breaker": "cb3"}],
 "buses": [{"id": "north"}, {"id": "south"}, {"id": "a1"}, {"id": "a2"}, {"id": "b1"}, {"id": "b2"}, {"id": "c1"}, {"id": "d1"}, {"id": "e1"}],
 "lines": [{"id": "la", "from": "a1", "to": "a2", "r_ohm": 1, "x_ohm": 1}, {"id": "lb", "from": "b1", "to": "b2", "r_ohm": 1, "x_ohm": 1}],
 "switches": [{"id": "cb1", "kind": "breaker", "from": "north", "to": "a1"}, {"id": "s1", "from": "a2", "to": "b1"},
  {"id": "s2", "from": "b2", "to": "c1"}, {"id": "tie", "from": "c1", "to": "d1", "normally_open": true},
  {"id": "cb2", "kind": "breaker", "from": "south", "to": "d1"}, {"id": "cb3", "kind": "breaker", "from": "north", "to": "e1"}]}`

// The indexes of that network's switches and segments.
const (
	switchS1, switchS2, switchTie, switchCB3 = 1, 2, 3, 5
	segmentB, segmentC                       = 3, 4
	busB1, busC1                             = 4, 6
	entryIndex                               = 100
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func expectEqual(t *testing.T, name string, actual, expected any) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("%s is %+v, expected %+v", name, actual, expected)
	}
}

func buildState(t *testing.T, records *statepb.Entry) *state.State {
	model, err := grid.Parse("network", []byte(networkText))
	check(t, err)
	records.LastId = 50
	return state.Restore(model, 0, entryIndex-1, records)
}

// convert returns the outcome of editing the network and, without obstacles, the state that a replica builds from it.
func convert(t *testing.T, current *state.State, edits ...func(*grid.Network)) (*state.State, modelchange.Outcome) {
	return convertWithIdentities(t, current, modelchange.Identities{}, edits...)
}

func convertWithIdentities(
	t *testing.T, current *state.State, identities modelchange.Identities, edits ...func(*grid.Network),
) (*state.State, modelchange.Outcome) {
	network := current.Model.Network()
	for _, edit := range edits {
		edit(network)
	}
	next, err := network.Build()
	check(t, err)
	base := modelchange.Version{Model: current.Model, Record: current.ModelRecord()}
	change, err := modelchange.PrepareWithIdentities(base, next, nil, 0, identities)
	check(t, err)
	outcome := change.Convert(current, entryIndex, noEvents{})
	if outcome.Entry == nil {
		return nil, outcome
	}
	data, err := outcome.Entry.MarshalVT()
	check(t, err)
	entry, err := state.Decode(data)
	check(t, err)
	decoded, err := modelchange.DecodeModel(entry.Model)
	check(t, err)
	return state.Restore(decoded, 0, entryIndex, entry), outcome
}

func reverseOrder(n *grid.Network) {
	slices.Reverse(n.Sources)
	slices.Reverse(n.Feeders)
	slices.Reverse(n.Buses)
	slices.Reverse(n.Lines)
	slices.Reverse(n.Switches)
}

func splitSegmentB(n *grid.Network) {
	n.Lines = slices.DeleteFunc(n.Lines, func(l grid.LineRecord) bool { return l.ID == "lb" })
	n.Switches = append(n.Switches, grid.SwitchRecord{ID: "new", From: "b1", To: "b2"})
}

func replaceWithLine(id string) func(*grid.Network) {
	return func(n *grid.Network) {
		index := slices.IndexFunc(n.Switches, func(s grid.SwitchRecord) bool { return s.ID == id })
		n.Lines = append(n.Lines, grid.LineRecord{ID: "was-" + id, From: n.Switches[index].From, To: n.Switches[index].To})
		n.Switches = slices.Delete(n.Switches, index, index+1)
	}
}

func removeSegmentC(n *grid.Network) {
	n.Buses, n.Switches = slices.Delete(n.Buses, busC1, busC1+1), slices.Delete(n.Switches, switchS2, switchTie+1)
}

func getSegment(s *state.State, busID string) grid.SegmentIndex {
	return s.Model.GetSegmentOfBus(busID)
}

func buildBusyRecords() *statepb.Entry {
	return &statepb.Entry{
		Switches: []*statepb.Switch{
			{Index: switchS1, Cabinet: 1, Sequence: 7, Stuck: true},
			{Index: switchTie, Pending: &statepb.Command{Epoch: 9, Close: true, Plan: 3, Energizes: []int32{segmentC}}},
		},
		Segments: []*statepb.Segment{
			{Index: segmentB, Dead: true, Condition: statepb.Condition_CONDITION_SUSPECT, Incident: 2, DeadSinceWallMs: 5},
			{Index: segmentC, Dead: true, Held: true, Incident: 2},
		},
		Observations: []*statepb.Observation{{Switch: switchS1, Events: []*statepb.Event{{Sequence: 7}}}},
		Feeders:      []*statepb.Feeder{{Index: 0, Mode: int32(state.Advisory), ReturnRequested: true}},
		Policy:       &statepb.Policy{SubstationModes: []int32{0, int32(state.Disabled)}, ClosingStopped: true},
		Plans: []*statepb.Plan{
			{Id: 1, State: statepb.PlanState_PLAN_STATE_APPLIED, Steps: []*statepb.Step{{Switch: switchS1}}},
			{Id: 3, State: statepb.PlanState_PLAN_STATE_RUNNING, Segments: []int32{segmentC}, Steps: []*statepb.Step{{Switch: switchTie, Close: true}},
				Pickups: []int32{segmentB, segmentC}, ApprovedPickups: []int32{segmentC}},
		},
		Tags:        []*statepb.Tag{{Id: 4, Bus: busB1, Switch: grid.None, Confirmed: true}, {Id: 5, Bus: grid.None, Switch: switchS1}},
		FailedTests: []*statepb.FailedTest{{Id: 6, Segments: []int32{segmentB, segmentC}, Certain: []int32{segmentB}, Switch: switchS1}},
		Receipts:    []*statepb.Receipt{{Caller: "ana", IdempotencyKey: "key"}},
	}
}

func TestReorderKeepsEveryRecordByID(t *testing.T) {
	initial := buildState(t, buildBusyRecords())
	reversed, outcome := convert(t, initial, reverseOrder)
	expectEqual(t, "notes and obstacles", len(outcome.Notes)+len(outcome.Obstacles), 0)
	model := reversed.Model
	tie, b, c := model.SwitchByID["tie"], getSegment(reversed, "b2"), getSegment(reversed, "c1")
	expectEqual(t, "the address of s1", model.GetAddress(model.SwitchByID["s1"]), switchS1)
	expectEqual(t, "the switch at the tie's address", model.FindSwitchAt(switchTie), tie)
	expectEqual(t, "s1 is stuck and tagged", reversed.Switch(model.SwitchByID["s1"]).Stuck && reversed.IsSwitchTagged(model.SwitchByID["s1"]), true)
	expectEqual(t, "the pending close's segments", reversed.Switch(tie).Pending.Energizes, []int32{int32(c)})
	expectEqual(t, "the last event of s1", reversed.Observation(model.SwitchByID["s1"]).Events[0].Sequence, uint64(7))
	expectEqual(t, "the plan is reserving the tie", reversed.IsReserved(tie), true)
	expectEqual(t, "the plan's pickups", reversed.Snapshot().Plans[1].Pickups, []int32{int32(min(b, c)), int32(max(b, c))})
	expectEqual(t, "the plan's approved pickups", reversed.Snapshot().Plans[1].ApprovedPickups, []int32{int32(c)})
	expectEqual(t, "b is tagged", reversed.IsSegmentTagged(b), true)
	expectEqual(t, "the failed test's switch", reversed.FailedTestsOf(c)[0].Switch, int32(model.SwitchByID["s1"]))
	for id, mode := range map[string]state.Mode{"f1": state.Advisory, "f2": state.Disabled, "f3": state.Automatic} {
		expectEqual(t, "the mode of "+id, reversed.FeederMode(model.FeederByID[id]), mode)
	}

	restored, _ := convert(t, reversed, reverseOrder)
	actual, expected := restored.Snapshot(), initial.Snapshot()
	expectEqual(t, "the initial digest", actual.Model.InitialDigest, initial.ModelDigest())
	expected.Model, expected.Policy.GrantVersion = actual.Model, entryIndex
	expectEqual(t, "the state after two reversals", actual, expected)
}

func TestSplitCarriesRestrictionsToEverySuccessor(t *testing.T) {
	addLateral := func(n *grid.Network) {
		n.Buses = append(n.Buses, grid.BusRecord{ID: "x1"}, grid.BusRecord{ID: "y1"})
		n.Switches = append(n.Switches, grid.SwitchRecord{ID: "sx", From: "b2", To: "x1"}, grid.SwitchRecord{ID: "sy", From: "x1", To: "y1", Remote: new(false)})
	}
	next, _ := convert(t, buildState(t, &statepb.Entry{
		Segments: []*statepb.Segment{{Index: segmentB, Dead: true, Held: true,
			Condition:   statepb.Condition_CONDITION_SUSPECT,
			Restriction: &statepb.Restriction{Counted: statepb.Restriction_VERDICT_FAULTED}}},
		Tags:        []*statepb.Tag{{Id: 4, Bus: busB1, Switch: grid.None, Holder: "ana", Confirmed: true}},
		FailedTests: []*statepb.FailedTest{{Id: 6, Segments: []int32{segmentB, segmentC}}},
	}), splitSegmentB, addLateral, reverseOrder)
	for _, busID := range []string{"b1", "b2", "x1", "y1"} {
		segment := getSegment(next, busID)
		record := next.Segment(segment)
		if !record.Dead || !record.Held || record.Restriction.GetImposed() != statepb.Restriction_VERDICT_FAULTED ||
			!next.IsSegmentTagged(segment) || len(next.FailedTestsOf(segment)) != 1 {
			t.Errorf("the segment of %s has %+v, expected it dead, held, faulted, tagged and in the failed test", busID, record)
		}
	}
	expectEqual(t, "the neighbour is tagged", next.IsSegmentTagged(getSegment(next, "a1")), false)
	for _, tag := range next.Tags() {
		expectEqual(t, fmt.Sprint("the holder and confirmation of tag ", tag.Id), []any{tag.Holder, tag.Confirmed}, []any{"ana", false})
	}
	added, manual := next.Model.SwitchByID["new"], next.Model.SwitchByID["sy"]
	expectEqual(t, "the new switch is in doubt and has no events", next.IsInDoubt(added) && len(next.Observation(added).Events) == 0, true)
	expectEqual(t, "the manual switch is closed", next.IsClosed(manual) && !next.IsInDoubt(manual), true)
}

func TestRenamedSegmentKeepsItsFault(t *testing.T) {
	next, _ := convert(t, buildState(t, &statepb.Entry{
		Segments: []*statepb.Segment{{Index: segmentC, Dead: true, Condition: statepb.Condition_CONDITION_SUSPECT}},
	}), func(n *grid.Network) {
		n.Buses[busC1].ID, n.Switches[switchS2].To, n.Switches[switchTie].From = "z", "z", "z"
	})
	expectEqual(t, "the condition", next.Segment(getSegment(next, "z")).Condition, statepb.Condition_CONDITION_SUSPECT)
}

func TestMergeTakesTheMostRestrictiveValues(t *testing.T) {
	next, _ := convert(t, buildState(t, &statepb.Entry{
		Segments: []*statepb.Segment{
			{Index: segmentB, Dead: true, Condition: statepb.Condition_CONDITION_REPAIRED, RepairedMs: 9, DeadSinceWallMs: 8,
				Incident: 2, ProvedMs: 4,
				ColdLoads: []*statepb.ColdLoad{{Factor: 1.2, UntilMs: 50}, {Factor: 1.1, UntilMs: 90}}},
			{Index: segmentC, Dead: true, Condition: statepb.Condition_CONDITION_DOUBTFUL, Held: true, DeadSinceWallMs: 3, Incident: 1, MeasuredFactor: 1.3,
				Restriction:         &statepb.Restriction{Counted: statepb.Restriction_VERDICT_DOUBTFUL, RaisedMs: 6},
				UntestedSupplyCount: 2,
				ColdLoads:           []*statepb.ColdLoad{{Factor: 1.5, UntilMs: 60}}},
		},
		Tags:  []*statepb.Tag{{Id: 4, Bus: busC1, Switch: grid.None}},
		Plans: []*statepb.Plan{{Id: 1, State: statepb.PlanState_PLAN_STATE_APPLIED, Steps: []*statepb.Step{{Switch: switchS2}, {Switch: switchTie}}}},
	}), replaceWithLine("s2"))
	merged := getSegment(next, "b1")
	expectEqual(t, "the merged segment", next.Segment(merged), &statepb.Segment{
		Index: int32(merged), Dead: true, Condition: statepb.Condition_CONDITION_DOUBTFUL, Held: true, DeadSinceWallMs: 3, Incident: 1,
		Restriction:         &statepb.Restriction{Imposed: statepb.Restriction_VERDICT_DOUBTFUL, ImposedMs: 6},
		UntestedSupplyCount: 2, ProvedMs: 4,
		MeasuredFactor: 1.3, ColdLoads: []*statepb.ColdLoad{{Factor: 1.5, UntilMs: 60}, {Factor: 1.1, UntilMs: 90}},
	})
	expectEqual(t, "it is tagged", next.IsSegmentTagged(merged), true)
	expectEqual(t, "the finished plan's steps", next.Snapshot().Plans[0].Steps, []*statepb.Step{{Switch: int32(next.Model.SwitchByID["tie"])}})
}

func TestOnlyNewControllerVoidsProofByCompleteLog(t *testing.T) {
	initial := buildState(t, &statepb.Entry{Policy: &statepb.Policy{SubstationModes: []int32{0, 0}, UnprovedFrom: 7}})
	reversed, _ := convert(t, initial, reverseOrder)
	expectEqual(t, "unproved_from after a reordering", reversed.Policy().UnprovedFrom, uint64(7))
	split, _ := convert(t, initial, splitSegmentB)
	expectEqual(t, "unproved_from with a new switch", split.Policy().UnprovedFrom, uint64(0))
}

func TestAddressesAreNeverReused(t *testing.T) {
	removed, _ := convert(t, buildState(t, &statepb.Entry{}), replaceWithLine("s2"), reverseOrder)
	expectEqual(t, "the switch at the removed address", removed.Model.FindSwitchAt(switchS2), grid.SwitchIndex(grid.None))
	added, _ := convert(t, removed, splitSegmentB)
	expectEqual(t, "the addresses", added.Model.ListAddresses(), []uint32{5, 4, 3, 1, 0, 6})
}

func TestRenamedFeederKeepsItsMode(t *testing.T) {
	next, _ := convert(t, buildState(t, &statepb.Entry{Feeders: []*statepb.Feeder{{Index: 0, Mode: int32(state.Disabled)}}}),
		func(n *grid.Network) { n.Feeders[0].ID = "renamed" })
	expectEqual(t, "the mode", next.FeederMode(next.Model.FeederByID["renamed"]), state.Disabled)
}

func TestWiderModeDoesNotHideAnInheritedOne(t *testing.T) {
	next, _ := convert(t, buildState(t, &statepb.Entry{
		Feeders: []*statepb.Feeder{{Index: 0, Mode: int32(state.Advisory)}},
		Policy:  &statepb.Policy{Mode: int32(state.Disabled), SubstationModes: []int32{int32(state.Disabled), int32(state.SupplyOnly)}},
	}), func(n *grid.Network) { n.Feeders[0].ID, n.Sources[1].Substation = "renamed", "moved" })
	for id, mode := range map[string]state.Mode{"renamed": state.Advisory, "f2": state.SupplyOnly, "f3": 0} {
		expectEqual(t, "the own mode of "+id, state.Mode(next.Feeder(next.Model.FeederByID[id]).Mode), mode)
	}
}

func TestSwitchTagIsConfirmedAgainByANewController(t *testing.T) {
	setRemote := func(isRemote bool) func(*grid.Network) {
		return func(n *grid.Network) { n.Switches[switchS1].Remote = &isRemote }
	}
	manual, _ := convert(t, buildState(t, &statepb.Entry{Tags: []*statepb.Tag{{Id: 4, Bus: grid.None, Switch: switchS1, Confirmed: true}}}), setRemote(false))
	remote, _ := convert(t, manual, setRemote(true))
	expectEqual(t, "the confirmation without and with a controller", []bool{manual.Tag(4).Confirmed, remote.Tag(4).Confirmed}, []bool{true, false})
}

func TestTagIsConfirmedAgainIfTheFeederBeyondItsTieGainsReclosing(t *testing.T) {
	const switchCB2 = 4
	for sw, expected := range map[int]bool{switchCB2: false, switchCB3: true} {
		next, _ := convert(t, buildState(t, &statepb.Entry{
			Switches: []*statepb.Switch{{Index: switchS1}, {Index: switchTie, Closed: true}},
			Tags:     []*statepb.Tag{{Id: 4, Bus: busB1, Switch: grid.None, Confirmed: true}},
		}), func(n *grid.Network) { n.Switches[sw].RecloseS = []float64{2} })
		expectEqual(t, fmt.Sprint("the confirmation after a change of switch ", sw), next.Tag(4).Confirmed, expected)
	}
}

func TestTieThatALostCommandMayHaveClosedKeepsItsController(t *testing.T) {
	_, outcome := convert(t, buildState(t, &statepb.Entry{Switches: []*statepb.Switch{{Index: switchTie, Cabinet: 7, Unverified: true}}}),
		func(n *grid.Network) { n.Switches[switchTie].Remote = new(false) })
	expectEqual(t, "the obstacles", outcome.Obstacles, []string{`switch "tie" would lose its controller while a lost command may have closed it`})
}

func TestManualSwitchKeepsItsPositionWhenItsNormalOneChanges(t *testing.T) {
	manual, _ := convert(t, buildState(t, &statepb.Entry{}), func(n *grid.Network) { n.Switches[switchS2].Remote = new(false) })
	next, _ := convert(t, manual, func(n *grid.Network) {
		n.Switches[switchS2].NormallyOpen, n.Switches[switchTie].NormallyOpen = true, false
	})
	expectEqual(t, "whether s2 and the tie are closed", []bool{next.IsClosed(switchS2), next.IsClosed(switchTie)}, []bool{true, false})
}

func TestObstacles(t *testing.T) {
	running := func(sw int32) []*statepb.Plan {
		return []*statepb.Plan{{Id: 3, State: statepb.PlanState_PLAN_STATE_RUNNING, Steps: []*statepb.Step{{Switch: sw}}}}
	}
	for _, c := range []struct {
		name     string
		records  *statepb.Entry
		edit     func(*grid.Network)
		expected string
	}{
		{"plan on a changed feeder", &statepb.Entry{Plans: running(switchS1)}, splitSegmentB, "plan 3"},
		{"plan whose backup's rating changes", &statepb.Entry{Plans: running(switchTie)}, func(n *grid.Network) { n.Feeders[1].RatingKVA = 1 }, "plan 3"},
		{"plan whose source changes", &statepb.Entry{Plans: running(switchCB3)}, func(n *grid.Network) { n.Sources[0].RatingKVA = 1 }, "plan 3"},
		{"plan on another feeder", &statepb.Entry{Plans: running(switchCB3)}, splitSegmentB, ""},
		{"plan beside a moved coordinate", &statepb.Entry{Plans: running(switchS1)}, func(n *grid.Network) { n.Buses[busB1].X, n.Buses[busB1].Y = new(1.0), new(1.0) }, ""},
		{"tagged bus", &statepb.Entry{Tags: []*statepb.Tag{{Id: 4, Bus: busC1, Switch: grid.None}}}, removeSegmentC, `lose its bus "c1"`},
		{"tagged switch", &statepb.Entry{Tags: []*statepb.Tag{{Id: 4, Bus: grid.None, Switch: switchS2}}}, replaceWithLine("s2"), `lose its switch "s2"`},
		{"unresolved command", &statepb.Entry{Switches: []*statepb.Switch{{Index: switchTie, Pending: &statepb.Command{Epoch: 9}}}}, removeSegmentC, "epoch 9"},
		{"unresolved close nearby", &statepb.Entry{Switches: []*statepb.Switch{{Index: switchTie, Pending: &statepb.Command{Epoch: 9, Close: true}}}}, splitSegmentB, "epoch 9"},
		{"unresolved open nearby", &statepb.Entry{Switches: []*statepb.Switch{{Index: switchTie, Pending: &statepb.Command{Epoch: 9}}}}, splitSegmentB, ""},
		{"removed closed tie", &statepb.Entry{Switches: []*statepb.Switch{{Index: switchS2}, {Index: switchTie, Closed: true}}}, removeSegmentC, "while it is closed"},
		{"removed fault", &statepb.Entry{Segments: []*statepb.Segment{{Index: segmentC, Dead: true, Condition: statepb.Condition_CONDITION_SUSPECT}}}, removeSegmentC, "may hold a fault"},
		{"dead merged with live", &statepb.Entry{Segments: []*statepb.Segment{{Index: segmentB, Dead: true}}}, replaceWithLine("s1"), `live segment "a1"`},
		{"loop", &statepb.Entry{Switches: []*statepb.Switch{{Index: switchS2}, {Index: switchTie, Closed: true}}}, replaceWithLine("s2"), "form a loop"},
		{"controller removed off normal", &statepb.Entry{Switches: []*statepb.Switch{{Index: switchS2}}}, func(n *grid.Network) { n.Switches[switchS2].Remote = new(false) }, "normal position"},
	} {
		_, outcome := convert(t, buildState(t, c.records), c.edit)
		if text := strings.Join(outcome.Obstacles, "\n"); !strings.Contains(text, c.expected) || (c.expected == "") != (outcome.Entry != nil) {
			t.Errorf("%s: the obstacles are %q, expected %q", c.name, text, c.expected)
		}
	}
}

func TestDifferencesNameFields(t *testing.T) {
	base := buildState(t, &statepb.Entry{}).Model
	network := base.Network()
	splitSegmentB(network)
	network.Switches[switchS1].RatingA, network.Switches[switchS1].LineTest = 400, new(false)
	reverseOrder(network)
	next, err := network.Build()
	check(t, err)
	expectEqual(t, "the differences", grid.Compare(base, next), []grid.Difference{
		{Change: "added", Element: "switch", ID: "new"},
		{Change: "changed", Element: "switch", ID: "s1", Field: "rating_a", Before: "unlimited", After: "400"},
		{Change: "changed", Element: "switch", ID: "s1", Field: "line_test", Before: "default", After: "false"},
		{Change: "removed", Element: "line", ID: "lb"},
	})
}

// A new field that holds an index must be converted, and one of Segment must be merged.
func TestEveryRecordFieldWasConsidered(t *testing.T) {
	for record, expected := range map[any]int{
		&statepb.Entry{}: 25, &statepb.Switch{}: 41, &statepb.Command{}: 19, &statepb.Segment{}: 40, &statepb.Feeder{}: 11,
		&statepb.Plan{}: 17, &statepb.Step{}: 11, &statepb.Tag{}: 11, &statepb.FailedTest{}: 12, &statepb.Policy{}: 35,
	} {
		if count := reflect.TypeOf(record).Elem().NumField() - 1; count != expected { // One holds unknown fields.
			t.Errorf("%T has %d fields, expected %d: handle the new ones in convert.go and segments.go, then update this count", record, count, expected)
		}
	}
}

func TestInheritedAdvisoryAndSupplyOnlyBothApply(t *testing.T) {
	next, _ := convert(t, buildState(t, &statepb.Entry{
		Feeders: []*statepb.Feeder{{Index: 1, Mode: int32(state.SupplyOnly)}},
		Policy:  &statepb.Policy{SubstationModes: []int32{0, int32(state.Advisory)}},
	}), func(n *grid.Network) { n.Sources[1].Substation = "moved" })
	expectEqual(t, "the mode", next.FeederMode(1), state.Disabled)
}

// noEvents is the EventReader of a state that holds no event.
type noEvents struct{}

func (noEvents) ListTestExtents([]grid.SegmentIndex) []*statepb.FailedTest { return nil }

func (noEvents) ListPendingPassages() []grid.SwitchIndex { return nil }

func (noEvents) GetClearTime(grid.SegmentIndex) uint64 { return 0 }

func (noEvents) GetLogTimeMS() uint64 { return 1 }
