package execute_test

import (
	"strings"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func addFusedLateral(parentBus, bus string) func(*grid.Network) {
	return func(network *grid.Network) {
		addLateral(parentBus, bus)(network)
		changeSwitch("s-"+bus, func(record *grid.SwitchRecord) { record.Kind, record.Remote = "recloser", new(false) })(network)
	}
}

func (f *fixture) markPosition(id string, mark fenmarkv1.MarkSwitchRequest_Mark) {
	f.t.Helper()
	f.sendWrite(&fenmarkv1.MarkSwitchRequest{Switch: id, Mark: mark}, "")
	f.advanceTime(time.Second)
}

// expectOutages compares the listed segments, each as "id:cause".
func (f *fixture) expectOutages(expected string) {
	f.t.Helper()
	f.sendWrite(&fenmarkv1.ListOutagesRequest{}, "")
	var rows []string
	for _, segment := range f.response.Message.(*fenmarkv1.ListOutagesResponse).Segments {
		rows = append(rows, segment.Id+":"+segment.Cause)
	}
	expectEqual(f.t, "the list of outages", strings.Join(rows, " "), expected)
}

func TestUnexplainedFaultCurrentListsTheFusesThatIndicatorsAllow(t *testing.T) {
	f := startFixture(t, addFusedLateral("a2", "x"), addFusedLateral("a2", "y"), addFusedLateral("a4", "z"))
	removeFault := f.playFault("x")
	f.expectOutages("x:possible_trip y:possible_trip")
	f.expectMatch(f.getNextAction("y").Text, "^Have a crew inspect s-y")
	f.markPosition("s-y", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	f.restartReplica()
	f.advanceTime(compactionTime)
	f.expectOutages("x:possible_trip y:possible_trip") // The mark may be that of a replacement.
	f.markPosition("s-x", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.advanceTime(compactionTime)
	f.expectOutages("x:faulted")
	removeFault()
	f.reportRepair("x")
	f.moveByHand("s-x", scenario.PositionClosed)
	f.markPosition("s-x", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	f.expectOutages("")
}

func TestExplainedFaultCurrentListsNoFuse(t *testing.T) {
	for bus, expected := range map[string]string{"a4": "a4:faulted", "z": "z:faulted"} {
		f := startFixture(t, addRecloser, addFusedLateral("a2", "x"), addFusedLateral("a3", "z"))
		f.playFault(bus)
		f.expectOutages(expected)
	}
}

func TestMarkClosedDoesNotHideASecondTripOfAFuse(t *testing.T) {
	for _, delay := range []time.Duration{0, compactionTime} {
		f := startFixture(t, addFusedLateral("a2", "x"))
		f.playFault("x")
		f.reportRepair("x")
		f.moveByHand("s-x", scenario.PositionClosed)
		f.advanceTime(delay)
		f.markPosition("s-x", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
		f.advanceTime(settleTime)
		f.expectTripsAndFailedTests(2, 0)
		f.expectOutages("x:faulted")
	}
}

// The tie is closed onto a hidden fault, which trips its other feeder, and is marked only afterwards.
func TestMarkClosedExtendsAnEarlierFaultAcrossTheSwitch(t *testing.T) {
	for _, delay := range []time.Duration{0, compactionTime} {
		f := startFixture(t, removeLineTests, removeController("ab"), removeTieAC)
		removeFirstFault := f.playFault("a3")
		f.playFault("a4")
		f.moveByHand("ab", scenario.PositionClosed)
		f.advanceTime(delay)
		f.markPosition("ab", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
		f.moveByHand("ab", scenario.PositionOpen)
		f.markPosition("ab", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
		f.sendWrite(&fenmarkv1.ReleaseHoldRequest{Bus: "a4"}, "")
		removeFirstFault()
		f.reportRepair("a3")
		f.expectTripsAndFailedTests(2, 0)
		f.expectOutages("b1:faulted a4:faulted")
	}
}

func TestFuseThatBlowsJustBeforeAnOutageIsListed(t *testing.T) {
	f := startFixture(t, addFusedLateral("a2", "x"))
	f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "x"})
	f.advanceTime(400 * time.Millisecond)
	f.cycleByHand("a-cb", 1)
	f.advanceTime(settleTime)
	expectEqual(t, "whether the fuse is taken as intact", f.getSwitch("s-x").Closed &&
		!f.getTerm().Draft.MayHaveTripped(f.model.SwitchByID["s-x"]), false)
}
