package judge_test

import (
	"testing"

	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/util/knownbug"
)

// openLateralSteps leave a3, which has no sensor, clear and released behind the open a2-a3.
const openLateralSteps = "a1-a2:remote a2-a3:manual | false | open a2-a3, repair a3, release a3, "

func TestFaultBesideAnOpenUnsensedLateralNeedsItsPatrol(t *testing.T) {
	p := leadertest.StartAfterCrewSteps(t, openLateralSteps+"move a2-a3, fault a3, move a2-a3, mark -, tag a2")
	p.ExpectMatch(p.GetNextAction("a2").Text, "check that a2-a3 is still open")
	p.CheckError(p.PlaySteps("untag a2", "repair a2", "restart -", "wait - 60s"))
	p.ExpectDead("a3")
	p.ExpectMatch(p.GetNextAction("a3").Text, "patrol a3")
}

// The sensor of a6 would have shown the supply of b2, but for the unmarked open of a6-b2.
func TestUnmarkedCloseBesideAnUnmarkedOpenHidesNoFault(t *testing.T) {
	const text = "a1-a5:remote a5-a6:recloser b1-b2:manual a6-b2:manual-tie | true | " +
		"fault a5, close a6-b2, move a6-b2, open b1-b2, move b1-b2, fault b2, move b1-b2"
	leadertest.CheckCrewCase(t, text)
}

// Promise 6 requires the close after the fault in a2, and the observations of the fault in a3 are the same.
func TestUnmarkedCloseOntoAnUnsensedLateralIsNotEnergized(t *testing.T) {
	ordinary := leadertest.StartAfterCrewSteps(t, openLateralSteps+"wait -, fault a2")
	unmarked := leadertest.StartAfterCrewSteps(t, openLateralSteps+"move a2-a3, fault a3")
	for _, device := range ordinary.Model.Switches {
		leadertest.ExpectEqual(t, "the readings of "+device.ID, unmarked.DescribeReadings(device.ID),
			ordinary.DescribeReadings(device.ID))
	}
	ordinary.CheckError(ordinary.PlaySteps("repair a2", "wait - 5s"))
	ordinary.ExpectDead("a3")
	unmarked.Unmarked = nil // The player otherwise excuses every close.
	knownbug.ExpectFailure(t, "unmarked-close-hides-unsensed-fault",
		func() error { return unmarked.PlaySteps("repair a2", "wait - 5s") })
}
