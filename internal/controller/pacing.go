package controller

import (
	"fmt"
	"time"
)

// Pacing holds the constants of the transmission schedule. It trades latency on a
// lossy link against collector bandwidth, and no safety property depends on it.
type Pacing struct {
	// Heartbeat and RoundTrip apply until a leader announces its own.
	Heartbeat, RoundTrip time.Duration
	// A heartbeat asks for an answer after HeartbeatsPerAnswer periods with none.
	HeartbeatsPerAnswer int
	// BootJitter bounds the delay of the first report.
	BootJitter time.Duration

	// UrgentCopies reports, CopyGap apart, follow a move or a command's result.
	// The retries then start after one round trip, and each waits twice as long.
	UrgentCopies int
	CopyGap      time.Duration
	// The first retry of any other change waits RoutineRoundTrips, plus RoutineBursts.
	RoutineRoundTrips, RoutineBursts int
	// A return of voltage is reported after ReturnDelay plus up to ReturnJitter,
	// which is after the next round of a search for a hidden fault, unless a heartbeat comes first.
	ReturnDelay, ReturnJitter time.Duration
	// ReplyGap is the least time between two replies to polls or commands.
	ReplyGap time.Duration
	// The reply to a new command waits CommandReplyDelay, plus the air time of CommandReplySize reports, so that the result can serve as it.
	CommandReplyDelay time.Duration
	CommandReplySize  int
	// The report of a loss of voltage that is no evidence waits up to the air time of DeferSize reports, and that of a return ReturnSize.
	DeferSize, ReturnSize int
	MinDeferBurst         time.Duration
	// These limit the detours of a report that tells of no move.
	EvidenceDetours, RoutineDetours, RetryDetours, ReplyDetours int
	// A heartbeat waits until SagBursts after a sag. With PathDefer, a passage that a peer has seen leave is no evidence.
	SagBursts, PathDefer int
	CloseUrgency         int
	// GatherTime is how long a controller collects its peers' routine reports, or 0.
	GatherTime time.Duration

	// PeerCopies reports, CopyGap apart, go to each peer at a loss of voltage.
	PeerCopies int
	// PeerRetry is the first wait before asking a peer again.
	PeerRetry time.Duration
	// Peer reports wait while the radio, which sends RadioKbitS, has more than
	// RadioBacklog queued, so that an urgent report never queues behind them.
	RadioKbitS   float64
	RadioBacklog time.Duration
}

// defaultPacing is shared by the controllers of a process, and never modified.
var defaultPacing = DefaultPacing()

// DefaultPacing returns the product's constants.
func DefaultPacing() Pacing {
	return Pacing{
		Heartbeat:           4 * time.Second,
		RoundTrip:           150 * time.Millisecond,
		HeartbeatsPerAnswer: 5,
		BootJitter:          500 * time.Millisecond,
		UrgentCopies:        1,
		CopyGap:             110 * time.Millisecond,
		RoutineRoundTrips:   3,
		RoutineBursts:       4,
		ReturnDelay:         1500 * time.Millisecond,
		ReturnJitter:        300 * time.Millisecond,
		ReplyGap:            20 * time.Millisecond,
		EvidenceDetours:     1,
		RetryDetours:        1,
		ReplyDetours:        1,
		CommandReplyDelay:   150 * time.Millisecond,
		CommandReplySize:    50,
		MinDeferBurst:       100 * time.Millisecond,
		DeferSize:           1000,
		ReturnSize:          1000,
		CloseUrgency:        1,
		PathDefer:           1,
		SagBursts:           3,
		PeerCopies:          2,
		PeerRetry:           110 * time.Millisecond,
		RadioKbitS:          64,
		RadioBacklog:        20 * time.Millisecond,
	}
}

// Validate rejects a schedule that would never send or never wait.
func (p *Pacing) Validate() error {
	if min(p.Heartbeat, p.CopyGap, p.RoundTrip, p.PeerRetry, p.ReplyGap) < time.Millisecond {
		return fmt.Errorf("pacing fields Heartbeat, CopyGap, RoundTrip, PeerRetry and ReplyGap must be at least 1ms, got %+v", *p)
	}
	if min(p.UrgentCopies, p.PeerCopies, p.RoutineRoundTrips, p.RoutineBursts, p.HeartbeatsPerAnswer) < 1 || !(p.RadioKbitS > 0) || p.RadioBacklog < 0 {
		return fmt.Errorf("pacing counts must be at least 1, RadioKbitS above 0 and RadioBacklog at least 0, got %+v", *p)
	}
	return nil
}
