package execute_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/estimate"
)

// closeMarkedTie marks a4-b1 closed, closes it by hand after markLead with b1 dead, and releases b1.
// It returns an error if automation then reaches the fault in a4.
func (p *crewPlayer) closeMarkedTie(markLead time.Duration) error {
	p.markPosition("a4-b1", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	p.advanceTime(markLead)
	p.openSwitch("b0-b1")
	p.moveByHand("a4-b1", scenario.PositionClosed)
	return p.playSteps("release b1", "wait - 5s")
}

func TestTieMarkKeepsTheSuspectBesideAFuse(t *testing.T) {
	p := startAfterCrewSteps(t, "a1-a2:remote a2-a3:manual a3-a4:fuse a2-a5:fuse a4-b1:manual-tie | false | fault a4, wait - 8s, open a2-a3, release a4")
	p.checkError(p.closeMarkedTie(3 * time.Second))
}

func TestAgedTieMarkKeepsATripSuspect(t *testing.T) {
	const text = "a1-a2:remote a2-a3:fuse a3-a4:manual a2-a5:fuse a4-b1:manual-tie | false | fault a4, wait - 8s, open a3-a4, release a4"
	p := startAfterCrewSteps(t, text)
	p.checkError(p.closeMarkedTie(3 * time.Second))
	p = startAfterCrewSteps(t, text)
	p.checkError(p.closeMarkedTie(time.Minute))
}

// startAfterMarkSteps is startAfterCrewSteps for a markPlayer.
func startAfterMarkSteps(t *testing.T, text string) markPlayer {
	c := parseCrewCase(text)
	p := startMarkPlayer(t, c)
	for _, step := range c.steps {
		p.checkError(p.playMarkStep(step))
	}
	return p
}

func TestTieMarkKeepsAVerdictBehindASilentIndicator(t *testing.T) {
	for _, markLead := range []time.Duration{3 * time.Second, time.Minute} {
		p := startAfterMarkSteps(t, "a1-a3:fuse a3-a4:fuse a4-b1:manual-tie | false | silence a0-a1, fault a4, open a1-a3, release a4")
		p.checkError(p.closeMarkedTie(markLead))
	}
	p := startAfterMarkSteps(t, "a1-a3:fuse a3-a4:fuse a3-b1:manual-tie | true | silence a0-a1, fault a4, open a1-a3, premark a3-b1")
	expectEqual(t, "the verdict of a4", p.getVerdict("a4"), estimate.Unproved)
}

func TestEarlyTieMarkHidesNoLaterFault(t *testing.T) {
	p := startAfterMarkSteps(t, "a1-a2:manual a2-a3:manual a2-b1:manual-tie | true | premark a2-b1, fault a3")
	p.expectOutages("a1:faulted a2:faulted a3:faulted")
	p = startAfterMarkSteps(t, "a1-a3:remote a3-b1:manual-tie | false | silence a1-a3, premark a3-b1, fault a3, close a0-a1, wait - 60s")
	p.expectOutages("a3:faulted")
}
