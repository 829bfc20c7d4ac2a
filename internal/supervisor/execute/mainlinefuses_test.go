package execute_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/knownbug"
)

const mainLineFuseNetwork = "a1-a2:remote a2-a3:fuse a3-a4:remote a4-a5:remote b1-b2:remote a4-b2:tie a5-a1:tie"

func TestLateReportBehindAMainLineFuseLeavesNoVerdictOnALiveSegment(t *testing.T) {
	p := startAfterCrewSteps(t, mainLineFuseNetwork+" | false | wait - 1s")
	restoreRadio := p.cutRadio("a3-a4")
	p.checkError(p.playSteps("fault a3", "wait - 10s"))
	restoreRadio()
	p.advanceTime(time.Minute)
	p.checkError(p.checkLoggedLive("a4"))
	p.checkError(p.checkRestoredAfterFault("b1", "a4"))
}

// markBehindSilentSwitches blows the fuse a2-a3 and marks it open while the controllers of silentIDs are silent.
func (p *crewPlayer) markBehindSilentSwitches(silentIDs ...string) (removeFault func()) {
	var restoreRadios []func()
	for _, id := range silentIDs {
		restoreRadios = append(restoreRadios, p.cutRadio(id))
	}
	removeFault = p.playFault("a3")
	p.markPosition("a2-a3", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	for _, restoreRadio := range restoreRadios {
		restoreRadio()
	}
	p.advanceTime(time.Minute)
	return removeFault
}

func TestCandidateThatAnOperatorResuppliesKeepsNoHold(t *testing.T) {
	p := startAfterCrewSteps(t, "a1-a2:remote a2-a3:fuse b1-b2:remote a3-b2:tie a3-a1:tie | false | wait - 1s")
	p.markBehindSilentSwitches("a3-b2", "a3-a1")()
	p.reportWithFinding(fenmarkv1.ReportRepairRequest_FINDING_FOUND, "a3")
	p.completeClose("a3-b2")
	p.advanceTime(time.Minute)
	expectEqual(t, "whether a3 is held", p.getSegment("a3").Held, false)
	p.checkError(p.checkRestoredAfterFault("b1", "a3"))
}

func TestReportAfterAnOpenMarkClearsTheSegmentBeyondItsSwitch(t *testing.T) {
	p := startAfterCrewSteps(t, mainLineFuseNetwork+" | false | wait - 1s")
	p.markBehindSilentSwitches("a3-a4")
	knownbug.ExpectFailure(t, "open-mark-before-late-report-leaves-suspect", func() error {
		return p.checkListedCause("a4", "held")
	})
}
