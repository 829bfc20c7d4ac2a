package observe_test

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/leadertest"
)

func TestSegmentBeforeTwoPossibleTripsInSeriesHasAPath(t *testing.T) {
	p := leadertest.StartAfterCrewSteps(t, "a1-a2:remote a2-a3:fuse a3-a4:fuse a2-b1:tie | false | fault a4")
	p.ExpectOutages("a3:possible_trip a4:possible_trip")
	p.PlayFault("a1")
	p.AdvanceTime(time.Minute)
	p.CheckError(p.CheckLoggedLive("a2"))
	p.CheckError(p.CheckListedCause("a3", "possible_trip"))
	p.CheckError(p.CheckListedCause("a4", "possible_trip"))
	p.ExpectTripsAndFailedTests(1, 0)
}
