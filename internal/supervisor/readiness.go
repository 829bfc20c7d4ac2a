package supervisor

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/advice"
)

const (
	// Of thousands of links with a round trip of slowRoundTrip or more, a few are silent at every moment.
	slowRoundTrip = 500 * time.Millisecond
	// slowGrantTimeout is how long the last report over such a link still shows which grant its controller holds.
	slowGrantTimeout = 30 * time.Second
)

// isBrieflySilent reports whether the silence of the controller of sw is usual for its link.
func (s *Supervisor) isBrieflySilent(now time.Duration, sw grid.SwitchIndex) bool {
	uplinkAge, downlinkAge := s.GetLinkAges(now, sw)
	return s.Links.UsualRoundTrip(sw) >= slowRoundTrip &&
		advice.GetSilenceDuration(uplinkAge, downlinkAge, s.GetHeartbeat(sw)) < slowGrantTimeout
}
