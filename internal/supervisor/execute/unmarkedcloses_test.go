package execute_test

import (
	"fmt"
	"testing"

	"fenmark.example/fenmark/internal/switchio"
	"fenmark.example/fenmark/internal/util/knownbug"
)

// openLateralSteps leave a3, which has no sensor, clear and released behind the open a2-a3.
const openLateralSteps = "a1-a2:remote a2-a3:manual | false | open a2-a3, repair a3, release a3, "

func TestFaultBesideAnOpenUnsensedLateralNeedsItsPatrol(t *testing.T) {
	p := startAfterCrewSteps(t, openLateralSteps+"move a2-a3, fault a3, move a2-a3, mark -, tag a2")
	p.expectMatch(p.getNextAction("a2").Text, "check that a2-a3 is still open")
	p.checkError(p.playSteps("untag a2", "repair a2", "restart -", "wait - 60s"))
	p.expectDead("a3")
	p.expectMatch(p.getNextAction("a3").Text, "patrol a3")
}

// describeReadings returns what the switch id has sensed, without the order that its sensors' random delays give it.
func (f *fixture) describeReadings(id string) (description string) {
	var passages []switchio.Direction
	for _, event := range f.listEvents(id) {
		if event.Passage != switchio.NoPassage {
			passages = append(passages, event.Passage)
		}
		description = fmt.Sprintf("%v %v %v %v %d", event.Closed, event.Cause, event.Live, event.LossCounts, passages)
	}
	return description
}

// The sensor of a6 would have shown the supply of b2, but for the unmarked open of a6-b2.
func TestUnmarkedCloseBesideAnUnmarkedOpenHidesNoFault(t *testing.T) {
	const text = "a1-a5:remote a5-a6:recloser b1-b2:manual a6-b2:manual-tie | true | " +
		"fault a5, close a6-b2, move a6-b2, open b1-b2, move b1-b2, fault b2, move b1-b2"
	knownbug.ExpectFailure(t, "unmarked-close-hides-unsensed-fault", func() error {
		return playCrewCase(t, parseCrewCase(text))
	})
}

// Promise 6 requires the close after the fault in a2, and the observations of the fault in a3 are the same.
func TestUnmarkedCloseOntoAnUnsensedLateralIsNotEnergized(t *testing.T) {
	ordinary := startAfterCrewSteps(t, openLateralSteps+"wait -, fault a2")
	unmarked := startAfterCrewSteps(t, openLateralSteps+"move a2-a3, fault a3")
	for _, device := range ordinary.model.Switches {
		expectEqual(t, "the readings of "+device.ID, unmarked.describeReadings(device.ID), ordinary.describeReadings(device.ID))
	}
	ordinary.checkError(ordinary.playSteps("repair a2", "wait - 5s"))
	ordinary.expectDead("a3")
	unmarked.unmarked = nil // The player otherwise excuses every close.
	knownbug.ExpectFailure(t, "unmarked-close-hides-unsensed-fault", func() error { return unmarked.playSteps("repair a2", "wait - 5s") })
}
