package execute_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/supervisor/estimate"
)

const mainLineFuseNetwork = "a1-a2:remote a2-a3:fuse a3-a4:remote a4-a5:remote b1-b2:remote a4-b2:tie a5-a1:tie"

func TestLateReportBehindAMainLineFuseLeavesNoVerdictOnALiveLateral(t *testing.T) {
	for _, kind := range []string{"manual", "fuse"} {
		for _, hasLineTests := range []string{"true", "false"} {
			t.Run(kind+"/"+hasLineTests, func(t *testing.T) {
				t.Parallel()
				p := startAfterCrewSteps(t, mainLineFuseNetwork+" a4-a6:"+kind+" | "+hasLineTests+" | wait - 1s")
				restoreRadio := p.cutRadio("a3-a4")
				p.checkError(p.playSteps("fault a3", "wait - 10s"))
				restoreRadio()
				p.advanceTime(time.Minute)
				p.checkError(p.checkLoggedLive("a4"))
				p.checkError(p.checkRestoredAfterFault("b1", "a4"))
			})
		}
	}
}

func TestCandidateThatAnOperatorResuppliesKeepsNoHold(t *testing.T) {
	p := startAfterCrewSteps(t, "a1-a2:remote a2-a4:fuse a2-a5:fuse a2-b1:tie | true | fault a5, wait - 30s, open a1-a2")
	p.completeClose("a1-a2")
	p.advanceTime(time.Minute)
	p.checkError(p.checkRestoredAfterFault("a1", "a2"))
}

func TestReportAfterAnOpenMarkClearsTheSegmentBeyondItsSwitch(t *testing.T) {
	p := startAfterCrewSteps(t, mainLineFuseNetwork+" | false | wait - 1s")
	restoreRadio := p.cutRadio("a3-a4")
	p.playFault("a3")
	p.markPosition("a2-a3", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	p.advanceTime(time.Minute)
	expectEqual(t, "the verdict of a4 before the report", p.getVerdict("a4"), estimate.InZone)
	restoreRadio()
	p.advanceTime(time.Minute)
	p.expectOutages("a3:faulted")
}
