package virtual

import (
	"cmp"
	"time"
)

// tuning describes the machines that host the replicas.
type tuning struct {
	// batchWindow is how long a replica collects inputs before it flushes.
	batchWindow time.Duration
	// A message between replicas takes peerDelay plus up to peerJitter.
	peerDelay, peerJitter time.Duration
	// apiDelay is the one-way delay between the API client and a replica.
	apiDelay time.Duration
	// snapshotEntries is 0 for the product's default.
	snapshotEntries int
}

func (s *simulation) drawTuning() {
	s.tuning = tuning{
		batchWindow: cmp.Or(s.BatchWindow, 500*time.Microsecond),
		peerDelay:   100 * time.Microsecond,
		peerJitter:  100 * time.Microsecond,
		apiDelay:    200 * time.Microsecond,
	}
	if !s.Perturb {
		return
	}
	limits := []time.Duration{0, time.Millisecond, 4 * time.Millisecond, 10 * time.Millisecond}
	s.tuning.batchWindow = s.drawDelay(limits[s.random.IntN(len(limits))])
	s.tuning.peerDelay += s.drawDelay(limits[s.random.IntN(len(limits))])
	s.tuning.peerJitter += s.drawDelay(limits[s.random.IntN(len(limits))])
	if s.random.IntN(2) == 0 {
		s.tuning.snapshotEntries = 5 + s.random.IntN(60)
	}
	if s.random.IntN(4) == 0 {
		s.injector = &injector{simulation: s}
	}
}
