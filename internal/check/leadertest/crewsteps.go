package leadertest

import (
	"fmt"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// RepairAndReturn removes the fault in bus, and reports that with a request for the normal configuration.
func (p *CrewPlayer) RepairAndReturn(bus string) {
	p.RemoveFaults[p.Model.GetSegmentOfBus(bus)]()
	p.SendWrite(&fenmarkv1.ReportRepairRequest{Bus: bus, ReturnToNormal: true}, "")
}

func (p *CrewPlayer) CheckRestoredAfterFault(faultBus, bus string) error {
	p.PlayFault(faultBus)
	if p.AdvanceTime(time.Minute); p.GetSegment(bus).Dead {
		return fmt.Errorf("%s is dead after the fault in %s, expected restored", bus, faultBus)
	}
	return nil
}

// CloseMarkedTie marks a4-b1 closed, closes it by hand after markLead with b1 dead, and releases b1.
// It returns an error if automation then reaches the fault in a4.
func (p *CrewPlayer) CloseMarkedTie(markLead time.Duration) error {
	p.MarkPosition("a4-b1", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	p.AdvanceTime(markLead)
	p.OpenSwitch("b0-b1")
	p.MoveByHand("a4-b1", scenario.PositionClosed)
	return p.PlaySteps("release b1", "wait - 5s")
}

// StartAfterCrewSteps returns the player of the case in text, after its steps.
func StartAfterCrewSteps(t *testing.T, text string) *CrewPlayer {
	c := ParseCrewCase(text)
	p := StartCrewPlayer(t, c)
	p.CheckError(p.PlaySteps(c.Steps...))
	return p
}

// CheckListedCause returns an error unless bus, which must be listed, has expectedCause.
func (p *CrewPlayer) CheckListedCause(bus, expectedCause string) error {
	p.T.Helper()
	p.SendWrite(&fenmarkv1.ListOutagesRequest{Buses: []string{bus}}, "")
	segments := p.Response.Message.(*fenmarkv1.ListOutagesResponse).Segments
	if len(segments) == 0 {
		p.T.Fatalf("%s is not listed", bus)
	}
	if cause := segments[0].Cause; cause != expectedCause {
		return fmt.Errorf("%s has the cause %q, expected %q", bus, cause, expectedCause)
	}
	return nil
}
