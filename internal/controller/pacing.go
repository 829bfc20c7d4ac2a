package controller

import (
	"fmt"
	"time"
)

// Pacing is the whole transmission schedule. It trades latency on a lossy link
// against collector bandwidth, and no safety property depends on it.
type Pacing struct {
	// Heartbeat is the period until a grant sets one.
	Heartbeat time.Duration
	// HeartbeatTimeout is the wait for an acknowledgement before one of at most
	// HeartbeatRetries retries in a period.
	HeartbeatTimeout time.Duration
	HeartbeatRetries int
	// BootJitter bounds the delay of the first status.
	BootJitter time.Duration

	// UrgentCopies statuses, CopyGap apart, report a move or a command's result.
	UrgentCopies int
	// RoutineCopies statuses report a completed close or a sectionalizing open instead.
	RoutineCopies int
	// EvidenceCopies statuses report a loss of voltage with fault passage, or at an open switch.
	EvidenceCopies int
	CopyGap        time.Duration
	// LossJitter bounds the delay of the report of any other loss of voltage.
	LossJitter time.Duration
	// A return of voltage is reported after ReturnDelay plus up to ReturnJitter,
	// which is after the next round of a search for a hidden fault, unless a heartbeat comes first.
	ReturnDelay  time.Duration
	ReturnJitter time.Duration
	// Retry is the wait after an event's last copy. Each further wait is
	// RetryBackoff times longer, until the heartbeats take over.
	Retry        time.Duration
	RetryBackoff float64
	// While the collector is busy, an event has one copy, and its first wait is at least BusyRetry.
	BusyRetry time.Duration
	// RoundTrip is the uplink round trip for which Retry and HeartbeatTimeout are
	// given. They grow in proportion when the leader announces a longer one.
	RoundTrip time.Duration
	// ReplyGap is the least time between two replies to polls or commands.
	ReplyGap time.Duration
	// CommandReplyGap is the least time between two replies to copies of one command.
	CommandReplyGap time.Duration

	// PeerCopies reports, CopyGap apart, go to each peer at a loss of voltage.
	PeerCopies int
	// PeerRetry is the first wait before asking a peer again.
	PeerRetry time.Duration
	// Peer reports wait while the radio, which sends RadioKbitS, has more than
	// RadioBacklog queued, so that an urgent status never queues behind them.
	RadioKbitS   float64
	RadioBacklog time.Duration
}

// defaultPacing is shared by the controllers of a process, and never modified.
var defaultPacing = DefaultPacing()

// DefaultPacing returns the schedule for the reference radio.
func DefaultPacing() Pacing {
	return Pacing{
		Heartbeat:        2 * time.Second,
		HeartbeatTimeout: 550 * time.Millisecond,
		HeartbeatRetries: 2,
		BootJitter:       500 * time.Millisecond,
		UrgentCopies:     3,
		RoutineCopies:    2,
		EvidenceCopies:   1,
		CopyGap:          10 * time.Millisecond,
		LossJitter:       30 * time.Millisecond,
		ReturnDelay:      1500 * time.Millisecond,
		ReturnJitter:     300 * time.Millisecond,
		Retry:            150 * time.Millisecond,
		RetryBackoff:     1.6,
		BusyRetry:        400 * time.Millisecond,
		RoundTrip:        170 * time.Millisecond,
		ReplyGap:         20 * time.Millisecond,
		CommandReplyGap:  80 * time.Millisecond,
		PeerCopies:       3,
		PeerRetry:        100 * time.Millisecond,
		RadioKbitS:       64,
		RadioBacklog:     20 * time.Millisecond,
	}
}

// Validate rejects a schedule that would never send or never wait.
func (p *Pacing) Validate() error {
	if min(p.Heartbeat, p.HeartbeatTimeout, p.CopyGap, p.Retry, p.RoundTrip, p.PeerRetry) < time.Millisecond {
		return fmt.Errorf("pacing fields Heartbeat, HeartbeatTimeout, CopyGap, Retry, RoundTrip and PeerRetry must be at least 1ms, got %+v", *p)
	}
	if min(p.UrgentCopies, p.RoutineCopies, p.EvidenceCopies, p.PeerCopies) < 1 || !(p.RetryBackoff > 1) || !(p.RadioKbitS > 0) || p.RadioBacklog < 0 {
		return fmt.Errorf("pacing copy counts must be at least 1, RetryBackoff above 1, RadioKbitS above 0 and RadioBacklog at least 0, got %+v", *p)
	}
	return nil
}
