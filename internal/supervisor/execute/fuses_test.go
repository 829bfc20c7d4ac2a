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

func (f *fixture) markFuse(id string, mark fenmarkv1.MarkSwitchRequest_Mark) {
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
	f.markFuse("s-y", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	f.restartReplica()
	f.advanceTime(compactionTime)
	f.expectOutages("x:possible_trip")
	f.markFuse("s-x", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.advanceTime(compactionTime)
	f.expectOutages("x:faulted")
	removeFault()
	f.reportRepair("x")
	f.moveByHand("s-x", scenario.PositionClosed)
	f.markFuse("s-x", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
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
		f.markFuse("s-x", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
		f.advanceTime(settleTime)
		f.expectTripsAndFailedTests(2, 0)
		f.expectOutages("x:possible_trip")
	}
}
