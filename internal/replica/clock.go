package replica

import (
	"time"

	"fenmark.example/fenmark/internal/supervisor/telemetry"
)

// maxClockLag is the sum of clock corrections after which the stored statuses are discarded.
const maxClockLag = 250 * time.Millisecond

func (r *Replica) advanceClock(lag time.Duration) {
	r.now, r.clockLag = r.now+lag, r.clockLag+lag
	r.config.AdvanceClock(lag)
}

// discardMisdatedState follows a stop of the clock. Statuses that arrived between the stop and
// its correction have wrong arrival times, and so has whatever a leader derived from them.
func (r *Replica) discardMisdatedState() {
	if r.clockLag < maxClockLag {
		return
	}
	r.config.Logger.Warn("the monotonic clock fell behind those of the other replicas, as in a suspend", "lag_ms", r.clockLag.Milliseconds())
	r.clockLag = 0
	r.node.StepDown()
	r.stepDown()
	clocks := r.supervisor.Links.Clocks
	r.supervisor.Links = telemetry.NewTable(r.Model(), clocks.Local)
	r.supervisor.Links.Clocks = clocks
}
