package execute_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/knownbug"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// startAfterCrewSteps returns the player of the case in text, after its steps.
func startAfterCrewSteps(t *testing.T, text string) *crewPlayer {
	c := parseCrewCase(text)
	p := startCrewPlayer(t, c)
	p.checkError(p.playSteps(c.steps...))
	return p
}

// checkListedCause returns an error unless bus, which must be listed, has expectedCause.
func (p *crewPlayer) checkListedCause(bus, expectedCause string) error {
	p.t.Helper()
	p.sendWrite(&fenmarkv1.ListOutagesRequest{Buses: []string{bus}}, "")
	segments := p.response.Message.(*fenmarkv1.ListOutagesResponse).Segments
	if len(segments) == 0 {
		p.t.Fatalf("%s is not listed", bus)
	}
	if cause := segments[0].Cause; cause != expectedCause {
		return fmt.Errorf("%s has the cause %q, expected %q", bus, cause, expectedCause)
	}
	return nil
}

func TestClosedMarkKeepsALocatedFault(t *testing.T) {
	p := startAfterCrewSteps(t, "a1-a2:remote a2-a3:manual | false | fault a3, open a2-a3, repair a2, wait - 5s")
	p.expectOutages("a3:faulted")
	p.markPosition("a2-a3", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	p.advanceTime(3 * time.Second)
	p.expectOutages("a3:faulted")
	p.openSwitch("a1-a2")
	p.moveByHand("a2-a3", scenario.PositionClosed)
	p.checkError(p.playSteps("release a2", "wait - 5s"))
}

func TestLateReportClearsAnUnsensedLateral(t *testing.T) {
	p := startAfterCrewSteps(t, "a1-a2:remote a2-a3:remote a3-a4:manual a3-b1:tie | true | wait - 1s")
	restoreRadio := p.beginEvent(scenario.Event{Type: scenario.RadioDown, Switches: []string{"a2-a3"}})
	p.playFault("a2")
	p.advanceTime(compactionTime)
	p.expectDead("a2 a3 a4")
	restoreRadio()
	p.advanceTime(time.Minute)
	knownbug.ExpectFailure(t, "late-report-strands-unsensed-lateral", func() error {
		if p.getSegment("a4").Dead {
			return errors.New("the healthy a4 is dead a minute after the radio's return")
		}
		return nil
	})
}

func TestPulledFuseIsHeldAndNotFaulted(t *testing.T) {
	p := startAfterCrewSteps(t, "a1-a2:remote a2-a3:fuse a3-b1:tie | true | open a2-a3 4s")
	p.checkError(p.checkListedCause("a3", "held"))
}

func TestFuseTripExcludesADisconnectedLateral(t *testing.T) {
	p := startAfterCrewSteps(t, "a1-a2:remote a2-a3:fuse a3-a4:manual | true | open a3-a4, wait - 8s, fault a3")
	knownbug.ExpectFailure(t, "fuse-trip-blames-disconnected-lateral", func() error { return p.checkListedCause("a4", "held") })
}

func TestLateOpenMarkReinstatesAFailedTest(t *testing.T) {
	p := startAfterCrewSteps(t, "a1-a2:remote a2-a3:manual | true | open a1-a2")
	p.playFault("a3")
	p.completeClose("a1-a2")
	p.expectOutages("a2:faulted a3:faulted")
	p.moveByHand("a2-a3", scenario.PositionOpen)
	p.moveByHand("a1-a2", scenario.PositionClosed)
	p.advanceTime(settleTime)
	p.markPosition("a2-a3", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	p.releaseHold("a3")
	knownbug.ExpectFailure(t, "late-open-mark-forgets-failed-test", func() error { return p.checkListedCause("a3", "faulted") })
}
