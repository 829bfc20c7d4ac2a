package blocking_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// startWithSilentBackup returns a fixture with no line tests, in which b-cb has shotCount recloses and no radio.
func startWithSilentBackup(t *testing.T, shotCount int, changes ...func(*grid.Network)) *leadertest.Fixture {
	f := leadertest.StartFixture(t, append(changes, leadertest.RemoveLineTests,
		leadertest.ChangeSwitch("b-cb", func(record *grid.SwitchRecord) {
			record.RecloseS = slices.Repeat([]float64{1}, shotCount)
		}))...)
	f.CutRadio("b-cb")
	f.AdvanceTime(10 * time.Second)
	return f
}

func TestCloseBesideASilentRecloserKeepsTheLimitOfThreeEnergizations(t *testing.T) {
	for _, c := range []struct {
		shotCount, earlierSupplyCount int
		expectedDead                  string
	}{{1, 0, "a3"}, {2, 0, "a3"}, {3, 0, "a3 a4"}, {1, 1, "a3"}, {2, 1, "a3 a4"}, {1, 2, "a3 a4"}} {
		t.Run(fmt.Sprint(c.shotCount, "-shots-after-", c.earlierSupplyCount), func(t *testing.T) {
			f := startWithSilentBackup(t, c.shotCount, leadertest.RemoveTieAC)
			f.SetClosingStopped(true)
			f.PlayFault("a3")
			f.GetTerm().Draft.UpdateSegment(f.Model.GetSegmentOfBus("a4"), func(record *statepb.Segment) {
				record.UntestedSupplyCount = uint32(c.earlierSupplyCount)
			})
			f.SetClosingStopped(false)
			f.AdvanceTime(leadertest.SettleTime)
			f.ExpectDead(c.expectedDead)
		})
	}
}

// The indicator of ab misses the fault, so only the count of energizations keeps the tie ac from closing onto it.
func TestUnblockedShotsCountAsEnergizations(t *testing.T) {
	f := startWithSilentBackup(t, 2)
	f.BeginEvent(scenario.Event{Type: scenario.IndicatorFail, Switches: []string{"ab"}, Mode: scenario.ModeMiss})
	endLocalMode := f.BeginEvent(scenario.Event{Type: scenario.SwitchLocal, Switches: []string{"ac"}})
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a3"})
	f.WaitUntil(func() bool { return f.GetSegment("a4").Dead })
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a4"})
	f.AdvanceTime(30 * time.Second)
	leadertest.ExpectEqual(t, "the number of recloses", f.CountCause(trace.CauseReclose), 2)
	leadertest.ExpectEqual(t, "the supply count of a4", f.GetSegment("a4").UntestedSupplyCount, 3)
	endLocalMode()
	f.AdvanceTime(time.Minute)
	leadertest.ExpectEqual(t, "the number of moves of ac", f.CountMovesOf("ac"), 0)
}

func TestTieThatLeavesNoRecloserUnblockedIsPreferred(t *testing.T) {
	// The rating makes feeder b the better backup in every other respect.
	f := startWithSilentBackup(t, 2, func(network *grid.Network) { network.Feeders[2].RatingKVA = 2500 })
	f.PlayFault("a3")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a3")
	leadertest.ExpectEqual(t, "whether ac is closed", f.GetSwitch("ac").Closed, true)
}

// The indicator of ab misses the fault. Its report arrives only after the last shot or, with new cabinets, never.
func TestUnblockedShotsCountIfTheCloseIsNotReportedInTime(t *testing.T) {
	for _, replacedIDs := range [][]string{nil, {"ab"}, {"ab", "ac", "a34"}} {
		t.Run(fmt.Sprint(replacedIDs), func(t *testing.T) {
			f := startWithSilentBackup(t, 2)
			f.BeginEvent(scenario.Event{Type: scenario.IndicatorFail, Switches: []string{"ab"}, Mode: scenario.ModeMiss})
			endLocalMode := f.BeginEvent(scenario.Event{Type: scenario.SwitchLocal, Switches: []string{"ac"}})
			f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a3"})
			f.WaitUntil(func() bool { return f.GetSegment("a4").Dead })
			f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a4"})
			f.WaitUntil(func() bool { return f.GetSwitch("ab").Pending != nil })
			f.AdvanceTime(200 * time.Millisecond)
			restoreRadio := f.CutRadio(append(replacedIDs, "ab")...)
			f.AdvanceTime(15 * time.Second)
			leadertest.ExpectEqual(t, "the number of recloses", f.CountCause(trace.CauseReclose), 2)
			f.ReplaceCabinets(replacedIDs...)
			restoreRadio()
			endLocalMode()
			f.AdvanceTime(time.Minute)
			leadertest.ExpectEqual(t, "whether a4 has had 3 supplies", f.GetSegment("a4").UntestedSupplyCount >= 3, true)
			leadertest.ExpectEqual(t, "the number of moves of ac", f.CountMovesOf("ac"), 0)
		})
	}
}

func TestUnreportedCloseWithALastingSupplyLeavesNoRestriction(t *testing.T) {
	f := startWithSilentBackup(t, 2, leadertest.ChangeSwitch("ac", func(record *grid.SwitchRecord) { record.To = "b1" }))
	f.BeginEvent(scenario.Event{Type: scenario.SwitchLocal, Switches: []string{"ac"}})
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a3"})
	f.WaitUntil(func() bool { return f.GetSwitch("ab").Pending != nil })
	f.AdvanceTime(200 * time.Millisecond)
	restoreRadio := f.CutRadio("ab")
	f.AdvanceTime(15 * time.Second)
	restoreRadio()
	f.AdvanceTime(leadertest.CompactionTime)
	f.ExpectDead("a3")
	leadertest.ExpectEqual(t, "the supply count of a4", f.GetSegment("a4").UntestedSupplyCount, 0)
}

func TestUnblockedShotsOntoAHiddenFaultRestrictNoOtherZone(t *testing.T) {
	for bus, expectedDead := range map[string]string{"a2": "a1 a2", "a3": "a1 a2 a3"} {
		t.Run(bus, func(t *testing.T) {
			f := leadertest.StartFixture(t, leadertest.RemoveTieAC, leadertest.RemoveLineTests,
				leadertest.AddReclosing("b-cb"))
			restoreRadio := f.CutRadio("b-cb")
			f.AdvanceTime(12 * time.Second)
			f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a1"})
			f.WaitUntil(func() bool { return f.GetSegment("a4").Dead })
			f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: bus})
			f.AdvanceTime(15 * time.Second)
			leadertest.ExpectEqual(t, "the number of recloses", f.CountCause(trace.CauseReclose), 2)
			restoreRadio()
			f.AdvanceTime(30 * time.Second)
			f.ExpectDead(expectedDead)
		})
	}
}

func TestCloseThatNeverArrivedUsesNoSupply(t *testing.T) {
	f := startWithSilentBackup(t, 2, leadertest.RemoveTieAC)
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a3"})
	f.WaitUntil(func() bool { return f.GetSwitch("ab").Pending != nil })
	restoreRadio := f.CutRadio("ab")
	f.AdvanceTime(10 * time.Second)
	leadertest.ExpectEqual(t, "the number of moves of ab", f.CountMovesOf("ab"), 0)
	restoreRadio()
	f.AdvanceTime(30 * time.Second)
	f.ExpectDead("a3")
}
