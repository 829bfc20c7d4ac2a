package blocking_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/supervisor"
	"fenmark.example/fenmark/internal/switchio"
)

func describeSwitch(f *leadertest.Fixture, id string) *fenmarkv1.SwitchState {
	f.T.Helper()
	f.SendWrite(&fenmarkv1.GetSwitchStatesRequest{Switches: []string{id}}, "")
	return f.Response.Message.(*fenmarkv1.GetSwitchStatesResponse).Switches[0]
}

func writeBlockByHand(f *leadertest.Fixture, id string, isBlocked bool) {
	request := switchio.Request{WritesBlock: true, RecloseBlocked: isBlocked, Deadline: f.Now + time.Second}
	f.Plant.Request(f.Now, f.Model.SwitchByID[id], request)
}

func TestTemporaryFaultCostsNoMove(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddReclosing("a-cb"))
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a3", ClearsAfter: 2})
	f.AdvanceTime(1500 * time.Millisecond)
	leadertest.ExpectEqual(t, "the state of a-cb", describeSwitch(f, "a-cb").Reclosing,
		fenmarkv1.Reclosing_RECLOSING_IN_SEQUENCE)
	f.ExpectOutages("a1:reclosing a2:reclosing a3:reclosing a4:reclosing")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("")
	leadertest.ExpectEqual(t, "the number of moves", f.CountCause(trace.CauseCommand)+f.CountCause(trace.CauseGrant), 0)
}

func TestPermanentFaultIsRestoredAfterTheLockout(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddReclosing("a-cb"))
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a3"})
	f.WaitForLockout()
	leadertest.ExpectEqual(t, "the number of moves", f.CountCause(trace.CauseCommand)+f.CountCause(trace.CauseGrant), 0)
	f.AdvanceTime(time.Second / 4)
	leadertest.ExpectEqual(t, "the state of a-cb", describeSwitch(f, "a-cb").Reclosing,
		fenmarkv1.Reclosing_RECLOSING_LOCKED_OUT)
	f.AdvanceTime(3 * time.Second)
	f.ExpectDead("a3")
}

func TestGrantsIsolateAfterARelayedLockoutWithNoLeader(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddReclosing("a-cb"))
	f.IsReplicaBusy = true
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a3"})
	f.WaitForLockout()
	leadertest.ExpectEqual(t, "the number of opens at the lockout", f.CountCause(trace.CauseGrant), 0)
	f.AdvanceTime(time.Second)
	leadertest.ExpectEqual(t, "the number of opens", f.CountCause(trace.CauseGrant), 2)
}

func TestGrantsIsolateAfterATimeoutIfTheRelayIsSilent(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddReclosing("a-cb"))
	f.IsReplicaBusy = true
	f.CutRadio("a12")
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a3"})
	f.WaitForLockout()
	f.AdvanceTime(4 * time.Second)
	leadertest.ExpectEqual(t, "the number of early opens", f.CountCause(trace.CauseGrant), 0)
	f.AdvanceTime(4 * time.Second)
	leadertest.ExpectEqual(t, "the number of opens", f.CountCause(trace.CauseGrant), 2)
}

func TestNoCloseIsAdmittedAgainstAShotThatMayCome(t *testing.T) {
	for _, isSilent := range []bool{false, true} {
		t.Run(fmt.Sprint("silent ", isSilent), func(t *testing.T) {
			f := leadertest.StartFixture(t, leadertest.AddReclosing("a-cb"),
				leadertest.ChangeSwitch("a-cb", func(record *grid.SwitchRecord) {
					record.RecloseS = []float64{9}
				}))
			if isSilent {
				f.CutRadio("a-cb")
			}
			f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a3", ClearsAfter: 1})
			f.AdvanceTime(8 * time.Second)
			f.SendWrite(&fenmarkv1.OperateSwitchRequest{Switch: "ab", Position: fenmarkv1.Position_POSITION_CLOSED},
				"two supplies")
			f.AdvanceTime(leadertest.SettleTime)
			f.ExpectDead("")
		})
	}
}

func TestSilentRecloserCountsAsOpenOnceItsSequenceIsOver(t *testing.T) {
	for _, silentAfter := range []time.Duration{0, time.Second} {
		f := leadertest.StartFixture(t, leadertest.AddReclosing("a-cb"), leadertest.ShareSource)
		f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a3"})
		f.AdvanceTime(silentAfter)
		f.CutRadio("a-cb")
		f.AdvanceTime(2 * leadertest.SettleTime)
		leadertest.ExpectEqual(t, "whether a-cb may be closed", f.GetTerm().Draft.MayBeClosed(f.Model.SwitchByID["a-cb"]),
			false)
		leadertest.ExpectEqual(t, "whether a4 is dead", f.GetSegment("a4").Dead, false)
	}
}

func TestOperatorsOpenInADeadTimeLocksOutAndHolds(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddReclosing("a-cb"))
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a3", ClearsAfter: 1})
	f.AdvanceTime(time.Second / 2)
	f.SendWrite(&fenmarkv1.OperateSwitchRequest{Switch: "a-cb", Position: fenmarkv1.Position_POSITION_OPEN}, "")
	f.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "the number of moves of a-cb", f.CountMovesOf("a-cb"), 1)
	leadertest.ExpectEqual(t, "whether a-cb is held", f.GetSwitch("a-cb").Held, true)
	f.ExpectDead("a1 a2 a3 a4")
}

func TestTagIsConfirmedOnlyWithReclosingBlockedUpstream(t *testing.T) {
	for _, request := range []*fenmarkv1.PlaceTagRequest{leadertest.BuildLiveLineTag("a2"), {Bus: "a2"}} {
		f := leadertest.StartFixture(t, leadertest.AddReclosing("a-cb", "a12", "a23", "b-cb"))
		restoreRadio := f.CutRadio("a-cb")
		f.SendWrite(request, "")
		f.AdvanceTime(leadertest.SettleTime)
		tag := f.GetTerm().Draft.Tags()[0]
		leadertest.ExpectEqual(t, "whether the tag is confirmed", tag.Confirmed, false)
		leadertest.ExpectEqual(t, "the number of unblocked tags", len(describeSwitch(f, "a-cb").UnblockedTagIds), 1)
		restoreRadio()
		f.WaitUntil(func() bool { return f.GetTerm().Draft.Tag(tag.Id).Confirmed })
		f.ExpectBlocked("a-cb a12 a23 b-cb")
		leadertest.ExpectEqual(t, "whether a12 shows its block", describeSwitch(f, "a12").ReclosingBlocked, true)
		f.PlayFault("a4")
		f.PlayFault("a2")
		leadertest.ExpectEqual(t, "the number of moves of a12", f.CountMovesOf("a12"), 1)
	}
}

func TestBlockEndsWithItsLastTagAlsoAfterARestart(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddReclosing("a-cb", "a23"), leadertest.RemoveTieAC,
		leadertest.ChangeSwitch("ab", func(record *grid.SwitchRecord) { record.From = "a1" }))
	first, second := f.PlaceConfirmedTag(leadertest.BuildLiveLineTag("a4")),
		f.PlaceConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "a1"})
	f.RestartReplica()
	f.AdvanceTime(leadertest.SettleTime)
	f.SendWrite(&fenmarkv1.ReleaseTagRequest{Id: first}, "")
	f.AdvanceTime(time.Second)
	f.ExpectBlocked("a-cb")
	f.SendWrite(&fenmarkv1.ReleaseTagRequest{Id: second}, "")
	f.AdvanceTime(time.Second)
	f.ExpectBlocked("")
	leadertest.ExpectEqual(t, "whether a record is left", f.GetSwitch("a-cb").RecloseBlock != nil, false)
}

func TestBlockOfAPersonOutlastsATagAndAnUnblockIsUndone(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddReclosing("a-cb", "a23"))
	writeBlockByHand(f, "a-cb", true)
	f.AdvanceTime(time.Second)
	id := f.PlaceConfirmedTag(leadertest.BuildLiveLineTag("a4"))
	writeBlockByHand(f, "a23", false)
	f.AdvanceTime(time.Second)
	f.ExpectBlocked("a-cb a23")
	f.SendWrite(&fenmarkv1.ReleaseTagRequest{Id: id}, "")
	f.AdvanceTime(time.Second)
	f.ExpectBlocked("a-cb")
}

func TestOnlyAnOperatorEnergizesALiveLineTagAndTheBlocksMoveFirst(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddReclosing("a-cb", "b-cb", "ab"))
	f.PlaceConfirmedTag(leadertest.BuildLiveLineTag("a4"))
	f.PlayFault("a3")
	f.ExpectOutages("a3:faulted a4:tagged")
	f.ExpectBlocked("a-cb b-cb")
	f.ExpectEffects(&fenmarkv1.OperateSwitchRequest{Switch: "ab", Position: fenmarkv1.Position_POSITION_CLOSED},
		`\(true\) DANGER: it energizes segment a4 under live-line tag`)
	f.WaitUntil(func() bool { return f.GetSwitch("ab").Pending != nil })
	f.ExpectBlocked("a-cb ab b-cb")
	f.AdvanceTime(2 * time.Second)
	f.ExpectDead("a3")
	f.ExpectBlocked("ab b-cb")
}

func TestBlocksFollowACloseByHand(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.ChainFeeders, leadertest.AddReclosing("a-cb", "b-cb", "c-cb"))
	f.PlaceConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "a4"})
	f.ExpectBlocked("a-cb b-cb")
	f.MoveByHand("ab", "closed")
	f.ExpectBlocked("a-cb b-cb c-cb")
	f.MoveByHand("ab", "open")
	f.ExpectBlocked("a-cb b-cb")
}

func TestLiveLineTagNeverCallsItsSegmentDead(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.SendWrite(
		&fenmarkv1.PlaceTagRequest{Switch: "a12", Kind: fenmarkv1.PlaceTagRequest_KIND_LIVE_LINE},
		"needs a bus",
	)
	id := f.PlaceConfirmedTag(leadertest.BuildLiveLineTag("a3"))
	f.PlayFault("a3")
	isFalse, isTrue := func(grid.SegmentIndex) bool { return false }, func(grid.SegmentIndex) bool { return true }
	leadertest.ExpectEqual(t, "Live", supervisor.DescribeTag(f.Model, f.GetTerm().Draft.Tag(id), isFalse, isTrue).Live,
		true)
	leadertest.ExpectEqual(t, "the kind of the next action", f.GetNextAction("a3").Kind,
		fenmarkv1.NextAction_KIND_PLACE_TAG)
	f.ExpectMatch(f.GetNextAction("a3").Text, "^DANGER: a crew works there under live-line tag")
}

func TestRemainingBatteryTimeIsReported(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.ChangeSwitch("a23",
		func(record *grid.SwitchRecord) { record.BatteryS = 100 }))
	leadertest.ExpectEqual(t, "whether a23 is on battery", describeSwitch(f, "a23").OnBattery, false)
	f.SendWrite(&fenmarkv1.OperateSwitchRequest{Switch: "a12", Position: fenmarkv1.Position_POSITION_OPEN}, "")
	f.AdvanceTime(20 * time.Second)
	state := describeSwitch(f, "a23")
	if remaining := state.GetBatteryRemainingS(); !state.OnBattery || remaining < 79 || remaining > 81 {
		t.Errorf("OnBattery is %t with %g s remaining, expected true with 80 s", state.OnBattery, remaining)
	}
}

// A test with the cabinet time of one shot and the log time of an earlier one would let the estimator prove any order.
func TestEachFailedShotIsLoggedWithItsOwnTimes(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.ChangeSwitch("a-cb",
		func(record *grid.SwitchRecord) { record.RecloseS = []float64{1, 3} }))
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a3"})
	f.WaitForLockout()
	f.AdvanceTime(time.Second / 4)
	tests := f.GetTerm().Draft.FailedTestsOf(f.Model.GetSegmentOfBus("a3"))
	leadertest.ExpectEqual(t, "the number of logged tests", len(tests), 2)
	if interval := tests[1].SettledMs - tests[0].SettledMs; interval < 3000 {
		t.Errorf("the tests are logged %d ms apart, expected at least the dead time of 3000 ms", interval)
	}
}

func TestNoRecloseRepeatsAnUntestedCloseOntoAHiddenFault(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveLineTests, leadertest.AddReclosing("b-cb", "c-cb"))
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a3"})
	f.AdvanceTime(100 * time.Millisecond)
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a4"})
	f.AdvanceTime(2 * leadertest.SettleTime)
	f.ExpectTripsAndFailedTests(2, 0)
	leadertest.ExpectEqual(t, "the number of recloses", f.CountCause(trace.CauseReclose), 0)
	f.ExpectDead("a3 a4")
	f.ExpectBlocked("")
}

func TestUntestedCloseAvoidsABackupWhoseReclosingCannotBeBlocked(t *testing.T) {
	for silent, expected := range map[string]string{"b-cb": "a23 a34 ac", "c-cb": "a23 a34 ab"} {
		f := leadertest.StartFixture(t, leadertest.RemoveLineTests, leadertest.AddReclosing("b-cb", "c-cb"))
		f.CutRadio(silent)
		f.PlayFault("a3")
		f.ExpectOffNormal(expected)
	}
}

// A dead feeder proves no open breaker unless a switch measures the source, which may have been lost instead.
func TestLoadBeyondASilentRecloserOfAnUnmeasuredSourceIsRestored(t *testing.T) {
	for _, silentAfter := range []time.Duration{0, time.Second} {
		f := leadertest.StartFixture(t, leadertest.AddReclosing("a-cb"))
		f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a3"})
		f.AdvanceTime(silentAfter)
		f.CutRadio("a-cb")
		f.AdvanceTime(2 * leadertest.SettleTime)
		leadertest.ExpectEqual(t, "whether a-cb may be closed", f.GetTerm().Draft.MayBeClosed(f.Model.SwitchByID["a-cb"]),
			true)
		leadertest.ExpectEqual(t, "whether a4 is dead", f.GetSegment("a4").Dead, false)
	}
}

func TestDeadRecloserIsBlockedBeforeItsBatteryIsEmpty(t *testing.T) {
	addBattery := leadertest.ChangeSwitch("a34", func(record *grid.SwitchRecord) {
		record.BatteryS, record.RecloseS = 615, []float64{1, 1, 1}
	})
	f := leadertest.StartFixture(t, leadertest.RemoveLineTests, leadertest.AddReclosing("a34"), addBattery)
	f.SendWrite(&fenmarkv1.OperateSwitchRequest{Switch: "a12", Position: fenmarkv1.Position_POSITION_OPEN}, "")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectBlocked("")
	f.RestartReplica()
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectBlocked("a34")
	restoreRadio := f.CutRadio("a34")
	f.RestartReplica()
	f.AdvanceTime(leadertest.SettleTime)
	f.SendWrite(&fenmarkv1.OperateSwitchRequest{Switch: "a12", Position: fenmarkv1.Position_POSITION_CLOSED}, "")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("")
	restoreRadio()
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectBlocked("")
}

func TestDeadRecloserIsBlockedLongBeforeItsRadioFails(t *testing.T) {
	addBattery := leadertest.ChangeSwitch("a34", func(record *grid.SwitchRecord) { record.BatteryS = 8 * 3600 })
	f := leadertest.StartFixture(t, leadertest.RemoveLineTests, leadertest.AddReclosing("a34"), addBattery)
	f.SendWrite(&fenmarkv1.OperateSwitchRequest{Switch: "a12", Position: fenmarkv1.Position_POSITION_OPEN}, "")
	f.AdvanceTime(25 * time.Second)
	f.ExpectBlocked("")
	f.AdvanceTime(15 * time.Second)
	f.CutRadio("a34")
	f.AdvanceTime(leadertest.SettleTime)
	f.SendWrite(&fenmarkv1.OperateSwitchRequest{Switch: "a12", Position: fenmarkv1.Position_POSITION_CLOSED}, "")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("")
}

func TestUntestedClosesOntoOneBackupOverlapAfterASequence(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddLateral("a1", "x"), leadertest.AddReclosing("a-cb"),
		leadertest.RemoveLineTests,
		leadertest.ChangeSwitch("ac", func(record *grid.SwitchRecord) { record.From, record.To = "x", "b1" }))
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a1"})
	f.AdvanceTime(2 * leadertest.SettleTime)
	f.ExpectDead("a1")
	getCloseTime := func(id string) time.Duration {
		return f.Records[slices.IndexFunc(f.Records, func(record trace.Record) bool { return record.Switch == id })].T
	}
	if gap := (getCloseTime("ab") - getCloseTime("ac")).Abs(); gap > time.Second {
		t.Errorf("ab and ac closed %v apart, expected at most 1s", gap)
	}
}
