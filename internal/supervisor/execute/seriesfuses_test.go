package execute_test

import (
	"errors"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/knownbug"
)

func TestSegmentBeforeTwoPossibleTripsInSeriesHasAPath(t *testing.T) {
	p := startAfterCrewSteps(t, "a1-a2:remote a2-a3:fuse a3-a4:fuse a2-b1:tie | false | fault a4")
	p.expectOutages("a3:possible_trip a4:possible_trip")
	p.playFault("a1")
	p.advanceTime(time.Minute)
	knownbug.ExpectFailure(t, "series-fuses-strand-their-supply", func() error {
		if p.getSegment("a2").Dead && p.checkListedCause("a2", "no_path") == nil {
			return errors.New("a2 has the cause no_path, although the operable a2-b1 leads to the live b1")
		}
		return nil
	})
}
