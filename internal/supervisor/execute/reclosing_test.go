package execute_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/supervisor"
	"fenmark.example/fenmark/internal/switchio"
)

// addReclosing gives each switch of ids two dead times of 2 s, and no line test.
func addReclosing(ids ...string) func(*grid.Network) {
	return func(network *grid.Network) {
		for _, id := range ids {
			changeSwitch(id, func(record *grid.SwitchRecord) {
				record.RecloseS, record.LineTest = []float64{2, 2}, new(false)
				if record.Kind != "breaker" {
					record.Kind = "recloser"
				}
			})(network)
		}
	}
}

func buildLiveLineTag(bus string) *fenmarkv1.PlaceTagRequest {
	return &fenmarkv1.PlaceTagRequest{Bus: bus, Kind: fenmarkv1.PlaceTagRequest_KIND_LIVE_LINE}
}

// expectBlocked compares the switches whose reclosing is blocked in the plant, separated by spaces.
func (f *fixture) expectBlocked(expected string) {
	f.t.Helper()
	var ids []string
	for _, record := range f.records {
		if record.Type == trace.TypeRecloseBlock {
			if ids = slices.DeleteFunc(ids, func(id string) bool { return id == record.Switch }); record.Blocked {
				ids = append(ids, record.Switch)
			}
		}
	}
	slices.Sort(ids)
	expectEqual(f.t, "the list of blocked switches", strings.Join(ids, " "), expected)
}

func (f *fixture) countCause(cause trace.Cause) int {
	return f.countRecords(func(record trace.Record) bool { return record.Cause == cause })
}

func (f *fixture) waitForLockout() {
	f.t.Helper()
	f.waitUntil(func() bool {
		return f.countRecords(func(record trace.Record) bool { return record.Type == trace.TypeLockout }) > 0
	})
}

func (f *fixture) describeSwitch(id string) *fenmarkv1.SwitchState {
	f.t.Helper()
	f.sendWrite(&fenmarkv1.GetSwitchStatesRequest{Switches: []string{id}}, "")
	return f.response.Message.(*fenmarkv1.GetSwitchStatesResponse).Switches[0]
}

func (f *fixture) writeBlockByHand(id string, isBlocked bool) {
	request := switchio.Request{WritesBlock: true, RecloseBlocked: isBlocked, Deadline: f.now + time.Second}
	f.plant.Request(f.now, f.model.SwitchByID[id], request)
}

func TestTemporaryFaultCostsNoMove(t *testing.T) {
	f := startFixture(t, addReclosing("a-cb"))
	f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a3", ClearsAfter: 2})
	f.advanceTime(1500 * time.Millisecond)
	expectEqual(t, "the state of a-cb", f.describeSwitch("a-cb").Reclosing, fenmarkv1.Reclosing_RECLOSING_IN_SEQUENCE)
	f.expectOutages("a1:reclosing a2:reclosing a3:reclosing a4:reclosing")
	f.advanceTime(settleTime)
	f.expectDead("")
	expectEqual(t, "the number of moves", f.countCause(trace.CauseCommand)+f.countCause(trace.CauseGrant), 0)
}

func TestPermanentFaultIsRestoredAfterTheLockout(t *testing.T) {
	f := startFixture(t, addReclosing("a-cb"))
	f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a3"})
	f.waitForLockout()
	expectEqual(t, "the number of moves", f.countCause(trace.CauseCommand)+f.countCause(trace.CauseGrant), 0)
	f.advanceTime(time.Second / 4)
	expectEqual(t, "the state of a-cb", f.describeSwitch("a-cb").Reclosing, fenmarkv1.Reclosing_RECLOSING_LOCKED_OUT)
	f.advanceTime(3 * time.Second)
	f.expectDead("a3")
}

func TestGrantsIsolateAfterARelayedLockoutWithNoLeader(t *testing.T) {
	f := startFixture(t, addReclosing("a-cb"))
	f.isReplicaBusy = true
	f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a3"})
	f.waitForLockout()
	expectEqual(t, "the number of opens at the lockout", f.countCause(trace.CauseGrant), 0)
	f.advanceTime(time.Second)
	expectEqual(t, "the number of opens", f.countCause(trace.CauseGrant), 2)
}

func TestGrantsIsolateAfterATimeoutIfTheRelayIsSilent(t *testing.T) {
	f := startFixture(t, addReclosing("a-cb"))
	f.isReplicaBusy = true
	f.cutRadio("a12")
	f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a3"})
	f.waitForLockout()
	f.advanceTime(4 * time.Second)
	expectEqual(t, "the number of early opens", f.countCause(trace.CauseGrant), 0)
	f.advanceTime(4 * time.Second)
	expectEqual(t, "the number of opens", f.countCause(trace.CauseGrant), 2)
}

func TestNoCloseIsAdmittedAgainstAShotThatMayCome(t *testing.T) {
	for _, isSilent := range []bool{false, true} {
		t.Run(fmt.Sprint("silent ", isSilent), func(t *testing.T) {
			f := startFixture(t, addReclosing("a-cb"), changeSwitch("a-cb", func(record *grid.SwitchRecord) {
				record.RecloseS = []float64{9}
			}))
			if isSilent {
				f.cutRadio("a-cb")
			}
			f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a3", ClearsAfter: 1})
			f.advanceTime(8 * time.Second)
			f.sendWrite(&fenmarkv1.OperateSwitchRequest{Switch: "ab", Position: fenmarkv1.Position_POSITION_CLOSED},
				"two supplies")
			f.advanceTime(settleTime)
			f.expectDead("")
		})
	}
}

func TestSilentRecloserCountsAsOpenOnceItsSequenceIsOver(t *testing.T) {
	for _, silentAfter := range []time.Duration{0, time.Second} {
		f := startFixture(t, addReclosing("a-cb"), shareSource)
		f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a3"})
		f.advanceTime(silentAfter)
		f.cutRadio("a-cb")
		f.advanceTime(2 * settleTime)
		expectEqual(t, "whether a-cb may be closed", f.getTerm().Draft.MayBeClosed(f.model.SwitchByID["a-cb"]), false)
		expectEqual(t, "whether a4 is dead", f.getSegment("a4").Dead, false)
	}
}

func TestOperatorsOpenInADeadTimeLocksOutAndHolds(t *testing.T) {
	f := startFixture(t, addReclosing("a-cb"))
	f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a3", ClearsAfter: 1})
	f.advanceTime(time.Second / 2)
	f.sendWrite(&fenmarkv1.OperateSwitchRequest{Switch: "a-cb", Position: fenmarkv1.Position_POSITION_OPEN}, "")
	f.advanceTime(settleTime)
	expectEqual(t, "the number of moves of a-cb", f.countMovesOf("a-cb"), 1)
	expectEqual(t, "whether a-cb is held", f.getSwitch("a-cb").Held, true)
	f.expectDead("a1 a2 a3 a4")
}

func TestTagIsConfirmedOnlyWithReclosingBlockedUpstream(t *testing.T) {
	for _, request := range []*fenmarkv1.PlaceTagRequest{buildLiveLineTag("a2"), {Bus: "a2"}} {
		f := startFixture(t, addReclosing("a-cb", "a12", "a23", "b-cb"))
		restoreRadio := f.cutRadio("a-cb")
		f.sendWrite(request, "")
		f.advanceTime(settleTime)
		tag := f.getTerm().Draft.Tags()[0]
		expectEqual(t, "whether the tag is confirmed", tag.Confirmed, false)
		expectEqual(t, "the number of unblocked tags", len(f.describeSwitch("a-cb").UnblockedTagIds), 1)
		restoreRadio()
		f.waitUntil(func() bool { return f.getTerm().Draft.Tag(tag.Id).Confirmed })
		f.expectBlocked("a-cb a12")
		expectEqual(t, "whether a12 shows its block", f.describeSwitch("a12").ReclosingBlocked, true)
		f.playFault("a4")
		f.playFault("a2")
		expectEqual(t, "the number of moves of a12", f.countMovesOf("a12"), 1)
	}
}

func TestBlockEndsWithItsLastTagAlsoAfterARestart(t *testing.T) {
	f := startFixture(t, addReclosing("a-cb", "a23"))
	first, second := f.placeConfirmedTag(buildLiveLineTag("a4")), f.placeConfirmedTag(buildLiveLineTag("a1"))
	f.restartReplica()
	f.advanceTime(settleTime)
	f.sendWrite(&fenmarkv1.ReleaseTagRequest{Id: first}, "")
	f.advanceTime(time.Second)
	f.expectBlocked("a-cb")
	f.sendWrite(&fenmarkv1.ReleaseTagRequest{Id: second}, "")
	f.advanceTime(time.Second)
	f.expectBlocked("")
	expectEqual(t, "whether a record is left", f.getSwitch("a-cb").RecloseBlock != nil, false)
}

func TestBlockOfAPersonOutlastsATagAndAnUnblockIsUndone(t *testing.T) {
	f := startFixture(t, addReclosing("a-cb", "a23"))
	f.writeBlockByHand("a-cb", true)
	f.advanceTime(time.Second)
	id := f.placeConfirmedTag(buildLiveLineTag("a4"))
	f.writeBlockByHand("a23", false)
	f.advanceTime(time.Second)
	f.expectBlocked("a-cb a23")
	f.sendWrite(&fenmarkv1.ReleaseTagRequest{Id: id}, "")
	f.advanceTime(time.Second)
	f.expectBlocked("a-cb")
}

func TestOnlyAnOperatorEnergizesALiveLineTagAndTheBlocksMoveFirst(t *testing.T) {
	f := startFixture(t, addReclosing("a-cb", "b-cb", "ab"))
	f.placeConfirmedTag(buildLiveLineTag("a4"))
	f.playFault("a3")
	f.expectOutages("a3:faulted a4:tagged")
	f.expectBlocked("a-cb")
	f.expectEffects(&fenmarkv1.OperateSwitchRequest{Switch: "ab", Position: fenmarkv1.Position_POSITION_CLOSED},
		`\(true\) DANGER: it energizes segment a4 under live-line tag`)
	f.waitUntil(func() bool { return f.getSwitch("ab").Pending != nil })
	f.expectBlocked("a-cb ab b-cb")
	f.advanceTime(2 * time.Second)
	f.expectDead("a3")
	f.expectBlocked("ab b-cb")
}

func TestBlocksFollowACloseByHand(t *testing.T) {
	f := startFixture(t, addReclosing("a-cb", "b-cb"))
	f.placeConfirmedTag(buildLiveLineTag("a4"))
	f.moveByHand("ab", "closed")
	f.expectBlocked("a-cb b-cb")
	f.moveByHand("a34", "open")
	f.expectBlocked("b-cb")
}

func TestLiveLineTagNeverCallsItsSegmentDead(t *testing.T) {
	f := startFixture(t)
	f.sendWrite(
		&fenmarkv1.PlaceTagRequest{Switch: "a12", Kind: fenmarkv1.PlaceTagRequest_KIND_LIVE_LINE},
		"needs a bus",
	)
	id := f.placeConfirmedTag(buildLiveLineTag("a3"))
	f.playFault("a3")
	isFalse, isTrue := func(grid.SegmentIndex) bool { return false }, func(grid.SegmentIndex) bool { return true }
	expectEqual(t, "Live", supervisor.DescribeTag(f.model, f.getTerm().Draft.Tag(id), isFalse, isTrue).Live, true)
	expectEqual(t, "the kind of the next action", f.getNextAction("a3").Kind, fenmarkv1.NextAction_KIND_PLACE_TAG)
	f.expectMatch(f.getNextAction("a3").Text, "^DANGER: a crew works there under live-line tag")
}

func TestRemainingBatteryTimeIsReported(t *testing.T) {
	f := startFixture(t, changeSwitch("a23", func(record *grid.SwitchRecord) { record.BatteryS = 100 }))
	expectEqual(t, "whether a23 is on battery", f.describeSwitch("a23").OnBattery, false)
	f.sendWrite(&fenmarkv1.OperateSwitchRequest{Switch: "a12", Position: fenmarkv1.Position_POSITION_OPEN}, "")
	f.advanceTime(20 * time.Second)
	state := f.describeSwitch("a23")
	if remaining := state.GetBatteryRemainingS(); !state.OnBattery || remaining < 79 || remaining > 81 {
		t.Errorf("OnBattery is %t with %g s remaining, expected true with 80 s", state.OnBattery, remaining)
	}
}

// A test with the cabinet time of one shot and the log time of an earlier one would let the estimator prove any order.
func TestEachFailedShotIsLoggedWithItsOwnTimes(t *testing.T) {
	f := startFixture(t, changeSwitch("a-cb", func(record *grid.SwitchRecord) { record.RecloseS = []float64{1, 3} }))
	f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a3"})
	f.waitForLockout()
	f.advanceTime(time.Second / 4)
	tests := f.getTerm().Draft.FailedTestsOf(f.model.GetSegmentOfBus("a3"))
	expectEqual(t, "the number of logged tests", len(tests), 2)
	if interval := tests[1].SettledMs - tests[0].SettledMs; interval < 3000 {
		t.Errorf("the tests are logged %d ms apart, expected at least the dead time of 3000 ms", interval)
	}
}

func TestNoRecloseRepeatsAnUntestedCloseOntoAHiddenFault(t *testing.T) {
	f := startFixture(t, removeLineTests, addReclosing("b-cb", "c-cb"))
	f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a3"})
	f.advanceTime(100 * time.Millisecond)
	f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a4"})
	f.advanceTime(2 * settleTime)
	f.expectTripsAndFailedTests(2, 0)
	expectEqual(t, "the number of recloses", f.countCause(trace.CauseReclose), 0)
	f.expectDead("a3 a4")
	f.expectBlocked("")
}

func TestUntestedCloseAvoidsABackupWhoseReclosingCannotBeBlocked(t *testing.T) {
	for silent, expected := range map[string]string{"b-cb": "a23 a34 ac", "c-cb": "a23 a34 ab"} {
		f := startFixture(t, removeLineTests, addReclosing("b-cb", "c-cb"))
		f.cutRadio(silent)
		f.playFault("a3")
		f.expectOffNormal(expected)
	}
}

// A dead feeder proves no open breaker unless a switch measures the source, which may have been lost instead.
func TestLoadBeyondASilentRecloserOfAnUnmeasuredSourceIsRestored(t *testing.T) {
	for _, silentAfter := range []time.Duration{0, time.Second} {
		f := startFixture(t, addReclosing("a-cb"))
		f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a3"})
		f.advanceTime(silentAfter)
		f.cutRadio("a-cb")
		f.advanceTime(2 * settleTime)
		expectEqual(t, "whether a-cb may be closed", f.getTerm().Draft.MayBeClosed(f.model.SwitchByID["a-cb"]), true)
		expectEqual(t, "whether a4 is dead", f.getSegment("a4").Dead, false)
	}
}

func TestDeadRecloserIsBlockedBeforeItsBatteryIsEmpty(t *testing.T) {
	addBattery := changeSwitch("a34", func(record *grid.SwitchRecord) {
		record.BatteryS, record.RecloseS = 615, []float64{1, 1, 1}
	})
	f := startFixture(t, removeLineTests, addReclosing("a34"), addBattery)
	f.sendWrite(&fenmarkv1.OperateSwitchRequest{Switch: "a12", Position: fenmarkv1.Position_POSITION_OPEN}, "")
	f.advanceTime(settleTime)
	f.expectBlocked("")
	f.restartReplica()
	f.advanceTime(settleTime)
	f.expectBlocked("a34")
	restoreRadio := f.cutRadio("a34")
	f.restartReplica()
	f.advanceTime(settleTime)
	f.sendWrite(&fenmarkv1.OperateSwitchRequest{Switch: "a12", Position: fenmarkv1.Position_POSITION_CLOSED}, "")
	f.advanceTime(settleTime)
	f.expectDead("")
	restoreRadio()
	f.advanceTime(settleTime)
	f.expectBlocked("")
}

func TestUntestedClosesOntoOneBackupOverlapAfterASequence(t *testing.T) {
	f := startFixture(t, addLateral("a1", "x"), addReclosing("a-cb"), removeLineTests,
		changeSwitch("ac", func(record *grid.SwitchRecord) { record.From, record.To = "x", "b1" }))
	f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a1"})
	f.advanceTime(2 * settleTime)
	f.expectDead("a1")
	getCloseTime := func(id string) time.Duration {
		return f.records[slices.IndexFunc(f.records, func(record trace.Record) bool { return record.Switch == id })].T
	}
	if gap := (getCloseTime("ab") - getCloseTime("ac")).Abs(); gap > time.Second {
		t.Errorf("ab and ac closed %v apart, expected at most 1s", gap)
	}
}
