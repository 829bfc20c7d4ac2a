package replica

import (
	"time"

	"fenmark.example/fenmark/internal/supervisor/telemetry"
)

func (r *Replica) advanceClock(lag time.Duration) {
	r.shared.stateMutex.Lock()
	defer r.shared.stateMutex.Unlock()
	r.now, r.clockLag = r.now+lag, r.clockLag+lag
	r.config.AdvanceClock(lag)
	// Log time may already have caught up by the cabinet clocks, and must never run ahead.
	r.supervisor.Committed.SkipLocalTime(lag)
	if leader := r.supervisor.Leader; leader != nil {
		leader.SkipLocalTime(lag)
	}
}

// discardMisdatedState follows a stop of the clock. Statuses that arrived between the stop and
// its correction have wrong arrival times, and so has whatever a leader derived from them.
func (r *Replica) discardMisdatedState() {
	if r.clockLag == 0 {
		return
	}
	r.config.Logger.Warn("the monotonic clock fell behind those of the other replicas, as in a suspend", "lag_ms", r.clockLag.Milliseconds())
	r.clockLag = 0
	r.discardStatuses()
}

// discardStatuses also ends this replica's leadership. The clock takes a new ID, since the peers' offsets to the old one may no longer hold.
func (r *Replica) discardStatuses() {
	r.node.StepDown()
	r.stepDown()
	r.supervisor.Links = telemetry.NewTable(r.Model(), max(1, r.random.Uint32()))
	r.relay = newRelay(r)
}

// checkClock tells the supervisor from when on the peers, the cabinets and the wall clock all show that the local clock has run.
func (r *Replica) checkClock() {
	links := r.supervisor.Links
	if links.DetectSuspend(r.now) {
		r.supervisor.Counters["suspend_shown_by_field"]++
	}
	links.Clocks.CheckedSince, links.Clocks.AllCheckedSince = r.status.ClockCheckedSince, max(links.Clocks.AllCheckedSince, r.status.ClockGapAt)
	links.Clocks.WallJumpedAt = r.requests.stalls.wallJumpedAt
	r.supervisor.ClockCheckedSince = max(r.status.ClockCheckedSince, r.requests.stalls.wallJumpedAt)
}
