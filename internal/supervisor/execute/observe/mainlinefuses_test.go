package observe_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/supervisor/estimate"
)

const mainLineFuseNetwork = "a1-a2:remote a2-a3:fuse a3-a4:remote a4-a5:remote b1-b2:remote a4-b2:tie a5-a1:tie"

func TestLateReportBehindAMainLineFuseLeavesNoVerdictOnALiveLateral(t *testing.T) {
	for _, kind := range []string{"manual", "fuse"} {
		for _, hasLineTests := range []string{"true", "false"} {
			t.Run(kind+"/"+hasLineTests, func(t *testing.T) {
				t.Parallel()
				p := leadertest.StartAfterCrewSteps(t, mainLineFuseNetwork+" a4-a6:"+kind+" | "+hasLineTests+" | wait - 1s")
				restoreRadio := p.CutRadio("a3-a4")
				p.CheckError(p.PlaySteps("fault a3", "wait - 10s"))
				restoreRadio()
				p.AdvanceTime(time.Minute)
				p.CheckError(p.CheckLoggedLive("a4"))
				p.CheckError(p.CheckRestoredAfterFault("b1", "a4"))
			})
		}
	}
}

func TestCandidateThatAnOperatorResuppliesKeepsNoHold(t *testing.T) {
	p := leadertest.StartAfterCrewSteps(t, "a1-a2:remote a2-a4:fuse a2-a5:fuse a2-b1:tie | true | fault a5, wait - 30s, open a1-a2")
	p.CompleteClose("a1-a2")
	p.AdvanceTime(time.Minute)
	p.CheckError(p.CheckRestoredAfterFault("a1", "a2"))
}

func TestReportAfterAnOpenMarkClearsTheSegmentBeyondItsSwitch(t *testing.T) {
	p := leadertest.StartAfterCrewSteps(t, mainLineFuseNetwork+" | false | wait - 1s")
	restoreRadio := p.CutRadio("a3-a4")
	p.PlayFault("a3")
	p.MarkPosition("a2-a3", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	p.AdvanceTime(time.Minute)
	leadertest.ExpectEqual(t, "the verdict of a4 before the report", p.GetVerdict("a4"), estimate.InZone)
	restoreRadio()
	p.AdvanceTime(time.Minute)
	p.ExpectOutages("a3:faulted")
}
