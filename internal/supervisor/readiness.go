package supervisor

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
)

const (
	// Of thousands of links with a round trip of slowRoundTrip or more, a few are silent at every moment.
	slowRoundTrip = 500 * time.Millisecond
	// Of the faster links of a large fleet, up to one in usualSilenceDivisor is silent at every moment too.
	usualSilenceDivisor = 1000
	// briefSilenceTimeout is how long the last report over such a link still shows which grant its controller holds.
	briefSilenceTimeout = 30 * time.Second
)

// isBrieflySilent reports whether the silence of the controller of sw is shorter than briefSilenceTimeout.
func (s *Supervisor) isBrieflySilent(now time.Duration, sw grid.SwitchIndex) bool {
	uplinkAge, downlinkAge := s.GetLinkAges(now, sw)
	return max(uplinkAge, downlinkAge) < briefSilenceTimeout
}
