package observe

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// The transmission grid is lost if more than gridLossCount sources, and more than one in gridLossDivisor, are lost
// within 60 s. gridLossWindow adds a margin for the delay of the reports that date those losses.
const (
	gridLossCount   = 10
	gridLossDivisor = 10
	gridLossWindow  = 61 * time.Second
)

// recordSourceLoss dates the latest loss of its source that the breaker sw has logged, and stops automatic closing
// if that completes a loss of the transmission grid.
func (o *Observer) recordSourceLoss(sw grid.SwitchIndex) {
	feeder, link, events := o.Model.Switches[sw].Heads, o.Links.Link(sw), o.Draft.Observation(sw).Events
	if feeder == grid.None || link.Status.Cabinet != o.Draft.Switch(sw).Cabinet {
		return
	}
	index := findLastLoss(events, o.GetSourceSide(sw))
	if index == 0 {
		return
	}
	source := o.Model.Feeders[feeder].Source
	lostAt := o.Draft.LogTime(o.Now) - (link.GetClockBound(o.Now) - events[index].Time)
	bus, resumedMS := o.Model.Sources[source].Segment, o.Draft.Policy().ResumedMs
	if earlierMS := o.Draft.Segment(bus).SourceLostMs; earlierMS != 0 && lostAt < term.FromMS(earlierMS)+time.Second ||
		resumedMS != 0 && lostAt <= term.FromMS(resumedMS) {
		return
	}
	o.StampLogTime()
	o.Draft.UpdateSegment(bus, func(record *statepb.Segment) {
		record.SourceLostMs = term.RoundUpMS(max(lostAt, time.Millisecond))
	})
	if last := &events[len(events)-1]; last.Live[o.GetSourceSide(sw)] { // It ended before it could be logged.
		o.addSourceColdLoad(source, last.Time-events[index].Time)
	}
	if !o.isStoppedForGridLoss() && o.isGridLost() {
		o.Logger.Warn("automatic closing stopped", "reason", state.GridLossReason)
		o.Draft.UpdatePolicy(func(policy *statepb.Policy) {
			policy.ClosingStopped, policy.StopReason = true, state.AppendStopReason(policy, state.GridLossReason)
		})
		o.WakeAllAreas()
	}
}

func (o *Observer) isStoppedForGridLoss() bool {
	return o.Draft.Policy().ClosingStopped && strings.Contains(o.Draft.Policy().StopReason, state.GridLossReason)
}

// listSourceLossTimes returns the log time of each source's latest loss since the last resume, in ascending order.
func (o *Observer) listSourceLossTimes() (times []time.Duration) {
	for index := range o.Model.Sources {
		record := o.Draft.Segment(o.Model.Sources[index].Segment)
		// Format 5 has no SourceLostMs.
		if lostMS := cmp.Or(record.SourceLostMs, record.SourceLoss.GetBeforeMs()); lostMS > o.Draft.Policy().ResumedMs {
			times = append(times, term.FromMS(lostMS))
		}
	}
	slices.Sort(times)
	return times
}

func (o *Observer) isGridLost() bool {
	limit, times := max(gridLossCount, len(o.Model.Sources)/gridLossDivisor), o.listSourceLossTimes()
	for last := limit; last < len(times); last++ {
		if times[last]-times[last-limit] <= gridLossWindow {
			return true
		}
	}
	return false
}

// AcknowledgeGridLoss precedes a resume of closing. After a loss of the transmission grid, only new losses count.
func (o *Observer) AcknowledgeGridLoss() {
	if o.isGridLost() || o.isStoppedForGridLoss() {
		resumedMS := term.RoundUpMS(o.StampLogTime())
		o.Draft.UpdatePolicy(func(policy *statepb.Policy) { policy.ResumedMs = resumedMS })
	}
}
