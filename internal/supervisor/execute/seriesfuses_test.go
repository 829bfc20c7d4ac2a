package execute_test

import (
	"testing"
	"time"
)

func TestSegmentBeforeTwoPossibleTripsInSeriesHasAPath(t *testing.T) {
	p := startAfterCrewSteps(t, "a1-a2:remote a2-a3:fuse a3-a4:fuse a2-b1:tie | false | fault a4")
	p.expectOutages("a3:possible_trip a4:possible_trip")
	p.playFault("a1")
	p.advanceTime(time.Minute)
	p.checkError(p.checkLoggedLive("a2"))
	p.checkError(p.checkListedCause("a3", "possible_trip"))
	p.checkError(p.checkListedCause("a4", "possible_trip"))
	p.expectTripsAndFailedTests(1, 0)
}
