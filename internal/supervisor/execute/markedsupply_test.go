package execute_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/knownbug"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func TestClosedMarkEndsAnUnsensedOutageInItsOwnEntry(t *testing.T) {
	p := startAfterCrewSteps(t, "a1-a2:recloser a2-a3:remote a3-a4:manual a4-a5:manual a5-a6:manual a6-b1:manual-tie | false | "+
		"fault a6, tag a5, repair a3, repair a4, repair a5, repair a6, open a5-a6, open a3-a4, "+
		"fault a1, repair a1, wait - 5s, release a4, release a6, untag a5, repair a4, repair a5")
	p.expectDead("a4 a5 a6")
	p.moveByHand("a3-a4", scenario.PositionClosed)
	p.advanceTime(500 * time.Millisecond)
	p.sendWrite(&fenmarkv1.MarkSwitchRequest{Switch: "a3-a4", Mark: fenmarkv1.MarkSwitchRequest_MARK_CLOSED}, "")
	p.expectDead("a6")
}

func TestClearedSegmentBehindASuppliedSuspectIsLoggedAsLive(t *testing.T) {
	checkCrewCase(t, "a1-a2:fuse b1-b2:manual b2-b3:fuse a1-b1:tie | false | fault b1, repair b1, follow b1, close b1-b2")
}

func TestSegmentBehindASuppliedSuspectIsLoggedAsLive(t *testing.T) {
	knownbug.ExpectFailure(t, "listed-segment-is-live", func() error {
		return playCrewCase(t, parseCrewCase("a1-a2:fuse a1-a3:remote a3-a4:recloser b1-b2:manual b2-b3:fuse a4-b1:tie | false | fault b1, repair b1, follow b1, close b1-b2"))
	})
}
