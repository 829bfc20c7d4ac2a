package judge_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/estimate"
)

func TestTieMarkKeepsTheSuspectBesideAFuse(t *testing.T) {
	p := leadertest.StartAfterCrewSteps(t, "a1-a2:remote a2-a3:manual a3-a4:fuse a2-a5:fuse a4-b1:manual-tie | false | fault a4, wait - 8s, open a2-a3, release a4")
	p.CheckError(p.CloseMarkedTie(3 * time.Second))
}

func TestAgedTieMarkKeepsATripSuspect(t *testing.T) {
	const text = "a1-a2:remote a2-a3:fuse a3-a4:manual a2-a5:fuse a4-b1:manual-tie | false | fault a4, wait - 8s, open a3-a4, release a4"
	p := leadertest.StartAfterCrewSteps(t, text)
	p.CheckError(p.CloseMarkedTie(3 * time.Second))
	p = leadertest.StartAfterCrewSteps(t, text)
	p.CheckError(p.CloseMarkedTie(time.Minute))
}

// startAfterMarkSteps is StartAfterCrewSteps for a markPlayer.
func startAfterMarkSteps(t *testing.T, text string) markPlayer {
	c := leadertest.ParseCrewCase(text)
	p := startMarkPlayer(t, c)
	for _, step := range c.Steps {
		p.CheckError(p.playMarkStep(step))
	}
	return p
}

func TestTieMarkKeepsAVerdictBehindASilentIndicator(t *testing.T) {
	for _, markLead := range []time.Duration{3 * time.Second, time.Minute} {
		p := startAfterMarkSteps(t, "a1-a3:fuse a3-a4:fuse a4-b1:manual-tie | false | silence a0-a1, fault a4, open a1-a3, release a4")
		p.CheckError(p.CloseMarkedTie(markLead))
	}
	p := startAfterMarkSteps(t, "a1-a3:fuse a3-a4:fuse a3-b1:manual-tie | true | silence a0-a1, fault a4, open a1-a3, premark a3-b1")
	// Only its own fuse leads to a4, and that has blown if the fault lies there.
	leadertest.ExpectEqual(t, "the verdict of a3", p.GetVerdict("a3"), estimate.Unproved)
}

func TestEarlyTieMarkHidesNoLaterFault(t *testing.T) {
	p := startAfterMarkSteps(t, "a1-a2:manual a2-a3:manual a2-b1:manual-tie | true | premark a2-b1, fault a3")
	p.ExpectOutages("a1:faulted a2:faulted a3:faulted")
	p = startAfterMarkSteps(t, "a1-a3:remote a3-b1:manual-tie | false | silence a1-a3, premark a3-b1, fault a3, close a0-a1, wait - 60s")
	p.ExpectOutages("a3:faulted")
}

func TestTripSuspectStaysListedBehindATieMark(t *testing.T) {
	p := startAfterMarkSteps(t, "a1-a2:remote a2-a3:fuse a3-a4:manual a2-a5:fuse a4-b1:manual-tie | false | fault a4, open a3-a4, release a4, premark a4-b1, wait - 60s")
	p.ExpectOutages("a3:possible_trip a4:possible_trip a5:possible_trip")
	p.RepairBuses("a4")
	p.ExpectOutages("a3:possible_trip a5:possible_trip")
}

func TestDeadTripSuspectNamesItsPossibleFault(t *testing.T) {
	p := leadertest.StartAfterCrewSteps(t, "a1-a2:remote a2-a3:fuse a3-a4:fuse | false | fault a4, open a2-a3, repair a3, release a4")
	rows := p.SendRequest(&fenmarkv1.ListOutagesRequest{Buses: []string{"a4"}}).(*fenmarkv1.ListOutagesResponse).Segments
	p.ExpectMatch(rows[0].Detail, "it may hold a fault that opened a3-a4")
	// The advised close of a2-a3 is safe: a3-a4 is open if a4 holds the fault.
	p.CheckError(p.PlaySteps("follow a3", "wait - 15s"))
	p.ExpectOutages("a4:possible_trip")
}

func TestConfirmedTripKeepsASuspectBehindATieMark(t *testing.T) {
	for silentID, switches := range map[string]string{"a2-a3": "a2-a3:recloser", "a3-a6": "a2-a3:fuse a3-a6:remote"} {
		t.Run(silentID, func(t *testing.T) {
			t.Parallel()
			p := startAfterMarkSteps(t, "a1-a2:remote "+switches+" a3-a4:manual a2-a5:fuse a4-b1:manual-tie | false | wait - 1s")
			restoreRadio := p.CutRadio(silentID)
			for _, step := range []string{"fault a4", "premark a4-b1", "open a3-a4", "wait - 60s"} {
				p.CheckError(p.playMarkStep(step))
			}
			restoreRadio()
			p.AdvanceTime(leadertest.SettleTime)
			p.CheckError(p.CloseMarkedTie(time.Minute))
		})
	}
}

func TestTieMarkSuppliesALateralThatAFindingClears(t *testing.T) {
	leadertest.CheckCrewCase(t, "a1-a2:fuse a2-a3:manual b1-b2:remote a2-b1:manual-tie | false | fault a1, follow a1, open b0-b1, release b2, follow a3 45s, follow a1, close a2-b1")
}

func TestFaultLocatedAfterATieMarkOutlastsItsNeighboursSupply(t *testing.T) {
	p := startAfterMarkSteps(t, "a1-a2:remote a2-a3:recloser a3-a4:manual a2-a5:fuse a4-b1:manual-tie | false | wait - 1s")
	restoreRadio := p.CutRadio("a2-a3")
	for _, step := range []string{"fault a4", "premark a4-b1", "wait - 122s", "open a3-a4", "release a4"} {
		p.CheckError(p.playMarkStep(step))
	}
	restoreRadio()
	p.CheckError(p.PlaySteps("wait - 8s", "repair a3"))
	for range 20 {
		p.AdvanceTime(500 * time.Millisecond)
		leadertest.ExpectEqual(t, "whether a4 may have a line test", p.GetVerdict("a4").AllowsLineTest(), false)
	}
}

func TestClosedMarkExtendsAFaultAfterAnOpenMarkOfAnOpenTie(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveController("ab"), leadertest.RemoveController("a23"))
	f.MoveByHand("ab", scenario.PositionClosed)
	f.MoveByHand("a23", scenario.PositionOpen)
	f.PlayFault("a4")
	f.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "the verdict of a4 with no mark", f.GetVerdict("a4"), estimate.Clear)
	f.MarkPosition("ab", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.MarkPosition("ab", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	leadertest.ExpectEqual(t, "the verdict of a4", f.GetVerdict("a4"), estimate.InZone)
}
