package controller

import (
	"fmt"
	"time"
)

// Pacing holds the constants of the transmission schedule; the leader announces the rest in a
// fieldlink.Schedule. They trade latency against bandwidth, and no safety property depends on them.
type Pacing struct {
	// Heartbeat and RoundTrip apply until a leader announces its own.
	Heartbeat, RoundTrip time.Duration
	// BootJitter bounds the delay of the first report.
	BootJitter time.Duration
	// The report of a move is repeated after a round trip plus a burst time, and any
	// other change after RoutineRetryFactor times that. Each further wait is twice as long.
	RoutineRetryFactor int
	// A return of voltage is reported after ReturnDelay plus up to ReturnJitter,
	// which is after the next round of a search for a hidden fault, unless a heartbeat comes first.
	ReturnDelay, ReturnJitter time.Duration
	// ReplyGap is the least time between two replies.
	ReplyGap time.Duration
	// The reply to a new command waits at least CommandReplyDelay, so that the result can serve as it.
	CommandReplyDelay time.Duration

	// PeerCopies reports, CopyGap apart, go to each peer at a loss of voltage.
	PeerCopies int
	CopyGap    time.Duration
	// PeerRetry is the first wait before asking a peer again.
	PeerRetry time.Duration
	// Peer reports and forwards wait while the radio, which sends RadioKbitS, has more than
	// RadioBacklog queued, so that an urgent report never queues behind them.
	RadioKbitS   float64
	RadioBacklog time.Duration
}

// defaultPacing is shared by the controllers of a process, and never modified.
var defaultPacing = DefaultPacing()

// DefaultPacing returns the product's constants.
func DefaultPacing() Pacing {
	return Pacing{
		Heartbeat:          4 * time.Second,
		RoundTrip:          150 * time.Millisecond,
		BootJitter:         500 * time.Millisecond,
		RoutineRetryFactor: 4,
		ReturnDelay:        1500 * time.Millisecond,
		ReturnJitter:       time.Second,
		ReplyGap:           20 * time.Millisecond,
		CommandReplyDelay:  150 * time.Millisecond,
		PeerCopies:         2,
		CopyGap:            110 * time.Millisecond,
		PeerRetry:          110 * time.Millisecond,
		RadioKbitS:         64,
		RadioBacklog:       20 * time.Millisecond,
	}
}

// Validate rejects a schedule that would never send or never wait.
func (p *Pacing) Validate() error {
	if min(p.Heartbeat, p.CopyGap, p.RoundTrip, p.PeerRetry, p.ReplyGap) < time.Millisecond {
		return fmt.Errorf("pacing fields Heartbeat, CopyGap, RoundTrip, PeerRetry and ReplyGap must be at least 1ms, got %+v", *p)
	}
	if min(p.PeerCopies, p.RoutineRetryFactor) < 1 || !(p.RadioKbitS > 0) || p.RadioBacklog < 0 {
		return fmt.Errorf("pacing fields PeerCopies and RoutineRetryFactor must be at least 1, RadioKbitS above 0 and RadioBacklog at least 0, got %+v", *p)
	}
	return nil
}
