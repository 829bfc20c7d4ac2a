package judge_test

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/supervisor/estimate"
)

func (p markPlayer) playMarkSteps(steps ...string) {
	for _, step := range steps {
		p.CheckError(p.playMarkStep(step))
	}
}

func TestSilenceAfterAnOpenMarkLeavesNoVerdict(t *testing.T) {
	p := startAfterMarkSteps(t, "a1-a2:remote a2-a3:manual a2-b1:tie | false | open a2-a3, wait - 15s")
	restoreRadio := p.CutRadio("a1-a2")
	p.playMarkSteps("wait - 15s", "close a2-a3")
	restoreRadio()
	p.playMarkSteps("wait - 85s", "fault a1", "wait - 30s")
	p.ExpectOutages("a1:faulted")
}

func TestLatePassageBehindAnOpenMarkLocatesItsFault(t *testing.T) {
	p := startAfterMarkSteps(t, "a1-a4:fuse a4-b1:manual-tie | false | wait - 1s")
	restoreRadio := p.CutRadio("a0-a1")
	p.playMarkSteps("fault a4", "open a1-a4", "release a4")
	restoreRadio()
	p.AdvanceTime(20 * time.Second)
	p.ExpectOutages("a4:faulted")
	p.CheckError(p.CloseMarkedTie(20 * time.Second))
}

func TestReturningSensorKeepsATripSuspect(t *testing.T) {
	p := startAfterMarkSteps(t, "a1-a3:manual a3-a4:fuse a1-a5:fuse a4-a6:remote a4-b1:manual-tie | false | wait - 1s")
	restoreRadio := p.CutRadio("a4-a6")
	p.playMarkSteps("fault a4", "open a1-a3", "release a4", "wait - 20s")
	p.CheckError(p.CloseMarkedTie(20 * time.Second))
	restoreRadio()
	p.CheckError(p.PlaySteps("wait - 30s"))
}

func TestOpenMarkAfterATieMarkKeepsAVerdictBehindASilentIndicator(t *testing.T) {
	for _, earlierSteps := range []string{"wait - 1s", "open a1-a2, close a1-a2, wait - 30s"} {
		p := startAfterMarkSteps(t, "a1-a2:fuse a2-a4:fuse a2-a3:remote a4-b1:manual-tie | false | silence a0-a1, fault a4, "+earlierSteps)
		p.playMarkSteps("premark a4-b1", "open a2-a4")
		p.CheckError(p.CloseMarkedTie(20 * time.Second))
	}
}

func TestStaleLiveRecordConfirmsNoTieMark(t *testing.T) {
	p := startAfterMarkSteps(t, "a1-a4:fuse a4-a6:remote a4-b1:manual-tie | false | silence a0-a1, silence a4-a6, fault a4, open a1-a4, release a4")
	p.CheckError(p.CloseMarkedTie(20 * time.Second))
}

func TestLatePassageListsAPossibleTripAfterMarks(t *testing.T) {
	for name, steps := range map[string]struct{ before, silent []string }{
		"upstream open":         {silent: []string{"fault a4", "open a1-a2", "release a4"}},
		"fuse that blows again": {[]string{"open a2-a4", "wait - 15s"}, []string{"move a2-a4", "fault a4", "premark a2-a4"}},
	} {
		t.Run(name, func(t *testing.T) {
			p := startAfterMarkSteps(t, "a1-a2:manual a2-a4:fuse a1-a5:fuse | false | wait - 1s")
			p.playMarkSteps(steps.before...)
			restoreRadio := p.CutRadio("a0-a1")
			p.playMarkSteps(steps.silent...)
			restoreRadio()
			p.AdvanceTime(20 * time.Second)
			leadertest.ExpectEqual(t, "whether a4 is in a trip zone", p.isInTripZone(p.Model.GetSegmentOfBus("a4")), true)
		})
	}
}

func TestLateReportWithNoPassageClearsAMarkedLateral(t *testing.T) {
	p := startAfterMarkSteps(t, "a1-a2:remote a2-a3:fuse | false | wait - 1s")
	restoreRadio := p.CutRadio("a1-a2")
	p.playMarkSteps("wait - 15s", "open a2-a3", "close a2-a3", "wait - 60s")
	leadertest.ExpectEqual(t, "the verdict of a3 during the silence", p.GetVerdict("a3"), estimate.Unproved)
	restoreRadio()
	p.AdvanceTime(time.Minute)
	leadertest.ExpectEqual(t, "the verdict of a3", p.GetVerdict("a3"), estimate.Clear)
}
