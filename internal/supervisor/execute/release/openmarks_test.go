package release_test

import (
	"fmt"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// useStartInterlock gives the switch id a start interlock, and an open that outlasts a dead time.
func useStartInterlock(id string) func(*grid.Network) {
	return leadertest.ChangeSwitch(id, func(record *grid.SwitchRecord) {
		record.Interlock, record.OpenMS, record.LineTest = "start", new(3000.0), new(false)
	})
}

func TestStartSwitchAwaitsTheLockoutBeyondOpenMarksInSeries(t *testing.T) {
	for _, isMarkedBeforeFault := range []bool{false, true} {
		t.Run(fmt.Sprintf("isMarkedBeforeFault=%v", isMarkedBeforeFault), func(t *testing.T) {
			f := leadertest.StartFixture(t, leadertest.AddReclosing("a-cb"), useStartInterlock("a34"),
				leadertest.RemoveController("a12"), leadertest.RemoveController("a23"))
			markSwitches := func() {
				f.MarkPosition("a12", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
				f.MarkPosition("a23", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
			}
			if isMarkedBeforeFault {
				markSwitches()
				f.AdvanceTime(5 * time.Second)
			}
			f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a4"})
			f.WaitUntil(func() bool { return f.GetSwitch("a-cb").InSequence })
			if !isMarkedBeforeFault {
				markSwitches()
			}
			for f.GetSwitch("a-cb").InSequence {
				if f.GetSwitch("a34").Pending != nil {
					t.Fatalf("the open of a34 was released at %v, expected it after the lockout of a-cb", f.Now)
				}
				f.RunTick()
			}
			f.WaitUntil(func() bool { return !f.GetSwitch("a34").Closed })
		})
	}
}

func TestCloseAndOpenOfStartSwitchDoNotOverlapAcrossAnOpenMark(t *testing.T) {
	for _, isOpenFirst := range []bool{false, true} {
		t.Run(fmt.Sprintf("isOpenFirst=%v", isOpenFirst), func(t *testing.T) {
			f := leadertest.StartFixture(t, useStartInterlock("a23"), leadertest.RemoveController("a34"),
				leadertest.ChangeSwitch("ab", func(record *grid.SwitchRecord) { record.CloseMS = new(1500.0) }))
			f.OpenSwitch("a12")
			f.AdvanceTime(leadertest.SettleTime)
			f.MarkPosition("a34", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
			open := &fenmarkv1.OperateSwitchRequest{Switch: "a23", Position: fenmarkv1.Position_POSITION_OPEN}
			if isOpenFirst {
				f.SendWrite(open, "")
				f.WaitUntil(func() bool { return f.GetSwitch("a23").Pending != nil })
				f.CloseSwitch("ab", "")
			} else {
				f.CloseSwitch("ab", "")
				f.WaitUntil(func() bool { return f.GetSwitch("ab").Pending != nil })
				f.SendWrite(open, "")
			}
			for end := f.Now + leadertest.SettleTime; f.Now < end; f.RunTick() {
				if f.GetSwitch("a23").Pending != nil && f.GetSwitch("ab").Pending != nil {
					t.Fatalf("commands to a23 and ab are both pending at %v, expected one at a time", f.Now)
				}
			}
			leadertest.ExpectEqual(t, "the position of ab", f.GetSwitch("ab").Closed, true)
			// An open that was requested of a dead switch ends when the close brings it voltage.
			leadertest.ExpectEqual(t, "the position of a23", f.GetSwitch("a23").Closed, !isOpenFirst)
		})
	}
}

func TestStartSwitchAwaitsTheReportOfADeadRecloserBeyondAnOpenMark(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddReclosing("a12"), useStartInterlock("a34"),
		leadertest.RemoveController("a23"))
	f.MarkPosition("a23", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.AdvanceTime(5 * time.Second)
	resumeLogging := f.PostponeLogging("a12")
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a4"})
	f.AdvanceTime(200 * time.Millisecond)
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a1"})
	for end := f.Now + 1500*time.Millisecond; f.Now < end; f.RunTick() {
		if f.GetSwitch("a34").Pending != nil {
			t.Fatalf("the open of a34 was released at %v, expected it after the report of a12", f.Now)
		}
	}
	resumeLogging()
	f.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "the position of a34", f.GetSwitch("a34").Closed, false)
}

func TestCloseAwaitsTheGrantOfASilentStartSwitchBeyondAnOpenMark(t *testing.T) {
	f := leadertest.StartFixture(t, useStartInterlock("a23"), leadertest.RemoveController("a34"))
	f.CutRadio("a23")
	f.AdvanceTime(leadertest.CompactionTime)
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a1"})
	f.WaitUntil(func() bool { return f.GetSegment("a4").Dead })
	f.MarkPosition("a34", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.AdvanceTime(time.Second)
	f.CloseSwitch("ab", "")
	for end := f.Now + 3*time.Second; f.Now < end; f.RunTick() {
		if f.GetSwitch("ab").Pending != nil || f.GetSwitch("ac").Pending != nil {
			t.Fatalf("a close was released at %v, expected it after a grant could have opened a23", f.Now)
		}
	}
	f.AdvanceTime(leadertest.SettleTime)
	f.CloseSwitch("ab", "")
	f.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "the outage of a4", f.GetSegment("a4").Dead, false)
}
