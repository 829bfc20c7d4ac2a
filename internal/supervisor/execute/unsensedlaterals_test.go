package execute_test

import (
	"fmt"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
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
	for name, c := range map[string]struct{ switches, faultBus, expectedOutages string }{
		"manual switch":   {"a3-a4:manual a3-b1:tie", "a2", "a2:faulted"},
		"fuse":            {"a3-a4:fuse a3-b1:tie", "a2", "a2:faulted"},
		"no tie":          {"a3-a4:manual", "a2", "a2:faulted a3:no_path a4:no_path"},
		"faulted lateral": {"a3-a4:manual a3-b1:tie", "a4", "a3:faulted a4:faulted"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := startAfterCrewSteps(t, "a1-a2:remote a2-a3:remote "+c.switches+" | true | wait - 1s")
			restoreRadio := p.cutRadio("a2-a3")
			p.playFault(c.faultBus)
			p.advanceTime(compactionTime)
			p.expectDead("a2 a3 a4")
			restoreRadio()
			p.advanceTime(time.Minute)
			p.expectOutages(c.expectedOutages)
		})
	}
}

func TestLateReportKeepsAnEarlierFaultOfAnUnsensedLateral(t *testing.T) {
	for _, text := range []string{
		"a3-a4:fuse a3-b1:tie | false | fault a4",
		"a3-a4:manual a3-b1:tie | false | fault a4, open a3-a4, repair a3, wait - 5s",
	} {
		p := startAfterCrewSteps(t, "a1-a2:remote a2-a3:remote "+text)
		restoreRadio := p.cutRadio("a2-a3")
		p.playFault("a2")
		p.moveByHand("a3-a4", scenario.PositionClosed)
		p.markPosition("a3-a4", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
		p.advanceTime(compactionTime)
		restoreRadio()
		p.checkError(p.playSteps("wait - 60s"))
		p.checkError(p.checkListedCause("a4", "faulted"))
	}
}

func TestPulledFuseIsHeldAndNotFaulted(t *testing.T) {
	p := startAfterCrewSteps(t, "a1-a2:remote a2-a3:fuse a3-b1:tie | true | open a2-a3 4s")
	p.checkError(p.checkListedCause("a3", "held"))
}

func TestFuseTripExcludesADisconnectedLateral(t *testing.T) {
	p := startAfterCrewSteps(t, "a1-a2:remote a2-a3:fuse a3-a4:manual | true | open a3-a4, wait - 8s, fault a3")
	p.checkError(p.checkListedCause("a4", "held"))
	p.checkError(p.playSteps("restart -", "wait - 60s"))
	p.expectOutages("a3:faulted a4:held")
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
	p.checkError(p.checkListedCause("a3", "faulted"))
}

func TestFuseTripIncludesALateralThatIsMarkedOpenJustAfterIt(t *testing.T) {
	for _, delay := range []time.Duration{90 * time.Millisecond, 300 * time.Millisecond, time.Second} {
		p := startAfterCrewSteps(t, "a1-a2:remote a2-a3:fuse a3-a4:manual | true | wait - 1s")
		p.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a4"})
		p.advanceTime(delay)
		p.moveInPlant(p.model.SwitchByID["a3-a4"], false)
		p.markPosition("a3-a4", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
		p.advanceTime(settleTime)
		p.markPosition("a2-a3", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
		p.expectOutages("a3:faulted a4:faulted")
	}
}

func TestLateOpenMarkReinstatesOneSuspectOfAWiderTest(t *testing.T) {
	p := startAfterCrewSteps(t, "a1-a2:remote a2-a3:manual a2-a4:remote | true | open a1-a2")
	p.playFault("a3")
	p.completeClose("a1-a2")
	p.moveByHand("a2-a3", scenario.PositionOpen)
	p.moveByHand("a1-a2", scenario.PositionClosed)
	p.moveByHand("a2-a4", scenario.PositionClosed)
	p.advanceTime(settleTime)
	p.markPosition("a2-a3", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	p.expectOutages("a3:faulted")
}

func TestEarlyClosedMarkKeepsAFailedTest(t *testing.T) {
	for faultBus, otherBus := range map[string]string{"a3": "a4", "a4": "a3"} {
		p := startAfterCrewSteps(t, "a1-a2:remote a2-a3:manual a3-a4:manual | true | open a1-a2")
		removeFault := p.playFault(faultBus)
		p.completeClose("a1-a2")
		p.checkError(p.playSteps("open a2-a3", "repair a2", "repair "+otherBus, "release a2", "release a3", "wait - 5s"))
		p.markPosition("a2-a3", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
		p.advanceTime(compactionTime)
		expectEqual(t, "whether the suspect is dead", p.getSegment(faultBus).Dead, true)
		p.openSwitch("a1-a2")
		p.moveByHand("a2-a3", scenario.PositionClosed)
		p.releaseHold("a2")
		p.advanceTime(settleTime)
		p.expectTripsAndFailedTests(0, 0)
		removeFault()
		p.checkError(p.playSteps("repair "+faultBus, "release a4", "wait - 5s"))
		p.expectOutages("")
	}
}

func TestCompactionKeepsAClosedMarkTowardASuspect(t *testing.T) {
	p := startAfterCrewSteps(t, "a1-a2:remote a2-a3:manual a3-a4:manual | false | fault a4, open a2-a3, repair a2, repair a3, wait - 5s")
	p.markPosition("a2-a3", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	p.advanceTime(2 * compactionTime)
	p.expectOutages("a4:faulted")
	p.openSwitch("a1-a2")
	p.moveByHand("a2-a3", scenario.PositionClosed)
	p.checkError(p.playSteps("release a2", "wait - 5s"))
}

func TestRenameOfASwitchThatEnclosesAFaultIsRefused(t *testing.T) {
	for name, text := range map[string]string{
		"open mark":     "a1-a2:remote a2-a3:manual | true | fault a3, open a2-a3, repair a2, wait - 30s",
		"closed mark":   "a1-a2:remote a2-a3:manual | true | fault a2, open a2-a3, repair a2, close a2-a3, wait - 30s",
		"blown fuse":    "a1-a2:remote a2-a3:fuse | true | fault a3, repair a3, wait - 30s",
		"possible trip": "a1-a2:remote a2-a3:fuse a2-a4:fuse | true | fault a3, wait - 30s",
	} {
		t.Run(name, func(t *testing.T) {
			p := startAfterCrewSteps(t, text)
			p.expectMatch(p.requestModelEdit(changeSwitch("a2-a3", func(record *grid.SwitchRecord) { record.ID = "spur" })), "would be removed or replaced")
		})
	}
}
