package blocking_test

import (
	"fmt"
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/util/knownbug"
)

// closeUnreportedTie closes ab by hand while no report of that can arrive, and returns the number of recloses.
func closeUnreportedTie(f *leadertest.Fixture) int {
	f.CutRadio("ab", "a34", "ac")
	f.MoveByHand("ab", scenario.PositionClosed)
	f.AdvanceTime(leadertest.SettleTime)
	return f.CountCause(trace.CauseReclose)
}

func TestBlocksBeyondATieOutlastATripOfTheTag(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddReclosing("a-cb", "b-cb"))
	f.SetFeederMode("a", fenmarkv1.Mode_MODE_DISABLED)
	f.PlaceConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "a4"})
	f.PlayFault("a4")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectBlocked("a-cb b-cb")
	leadertest.ExpectEqual(t, "the number of recloses", closeUnreportedTie(f), 0)
}

func TestBlocksBeyondATieEndOnceTheTagIsIsolated(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddReclosing("a-cb", "b-cb"))
	f.PlaceConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "a4"})
	f.ExpectBlocked("a-cb b-cb")
	f.OpenSwitch("a34")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectBlocked("a-cb")
}

// The fault stands for the crew's protective grounds.
func TestNoRecloseRepeatsACloseByHandOntoAnIsolatedTag(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddReclosing("a-cb", "b-cb"))
	f.OpenSwitch("a34")
	f.PlaceConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "a4"})
	f.PlayFault("a4")
	recloseCount := closeUnreportedTie(f)
	knownbug.ExpectFailure(t, "hand-close-onto-dead-tag-is-reclosed", func() error {
		if recloseCount > 0 {
			return fmt.Errorf("b-cb reclosed %d times onto the tag, expected 0", recloseCount)
		}
		return nil
	})
}

func TestBlocksBeyondATieOutlastTheIsolationOfAFault(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddReclosing("a-cb", "b-cb"))
	f.PlaceConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "a4"})
	f.PlayFault("a3")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a3 a4")
	f.ExpectBlocked("a-cb b-cb")
}
