package shadow

import (
	"time"

	"fenmark.example/fenmark/internal/evidence"
	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/switchio"
)

// eventID identifies one event of a switch.
type eventID struct {
	cabinet  uint32
	sequence uint64
}

// snapshot is what a status with that event would carry.
type snapshot struct {
	event    switchio.Event
	counters evidence.Counters
	reclose  switchio.RecloseState
}

// controller stands in for the counters that a status does not carry yet. The leader gets those of the event that its
// newest status names, and no later ones.
type controller struct {
	tracker   *evidence.Tracker
	snapshots map[eventID]snapshot
	// report is nil until the first status. It outlasts a leader, as a logged record would.
	report *evidence.Report
	latest eventID
	// hasClosed means that a close has been reported since the last update of the positions.
	hasClosed bool
	// conductedAt is the latest time at which the switch was closed, or may have been and has not denied it.
	conductedAt time.Duration
	// lateralBaselines is indexed by side.
	lateralBaselines [2]evidence.LateralBaseline
	// test is the latest close that the leader released with a line test.
	test lineTest
}

type lineTest struct {
	epoch      uint64
	segment    grid.SegmentIndex
	releasedAt time.Duration
}

// ObserveReading implements virtual.ReadingMonitor.
func (m *Monitor) ObserveReading(_ time.Duration, index grid.SwitchIndex, reading switchio.Reading) {
	if c := &m.controllers[index]; !reading.IsReplay {
		c.tracker.AddEvent(reading.Cabinet, reading.Event)
		c.snapshots[eventID{reading.Cabinet, reading.Event.Sequence}] = snapshot{
			reading.Event, c.tracker.GetCounters(), reading.Reclose,
		}
	}
}

// receiveReport takes the leader's newest status of sw, with its times converted to those of the simulation.
func (m *Monitor) receiveReport(leader *term.Term, sw grid.SwitchIndex) {
	c, link := &m.controllers[sw], leader.Links.Link(sw)
	if pending := leader.Draft.Switch(
		sw,
	).Pending; pending.GetClose() && !pending.Dead &&
		pending.Epoch != c.test.epoch &&
		leader.Links.HasLineTest(sw) {
		c.test = lineTest{
			pending.Epoch,
			grid.SegmentIndex(pending.Energizes[0]),
			m.convertLogTime(leader, pending.ReleasedMs),
		}
	}
	id := eventID{link.Status.Cabinet, link.Status.Sequence}
	newest, isKnown := c.snapshots[id]
	if !link.IsHeard() || !isKnown || !m.isNewer(leader, sw, id) {
		return
	}
	for next := id; next != c.latest; next.sequence-- {
		sensed, exists := c.snapshots[next]
		if !exists {
			break
		}
		previous, hasPrevious := c.snapshots[eventID{next.cabinet, next.sequence - 1}]
		c.hasClosed = c.hasClosed || hasPrevious && sensed.event.Closed && !previous.event.Closed
		if sensed.event.Closed && sensed.event.Epoch == c.test.epoch && c.test.epoch != 0 {
			m.segments[c.test.segment].provedAt = max(m.segments[c.test.segment].provedAt, c.test.releasedAt)
		}
	}
	report := &evidence.Report{
		Counters:     newest.counters,
		SampledAt:    link.Status.Time,
		FlagResetAt:  evidence.Never,
		SampledAfter: evidence.Never,
		ReceivedAt:   min(m.now, m.now-(leader.Now-link.ReceivedAt)+fieldlink.GetMaxDrift(leader.Now-link.ReceivedAt)),
	}
	if age := leader.Now - link.SampledAfter; leader.IsStatusDated(sw) {
		report.SampledAfter = m.now - age - fieldlink.GetMaxDrift(age)
	}
	// The link truncates a status's time, so it can precede that of its event.
	report.SampledAt = max(report.SampledAt, newest.event.Time)
	c.report, c.latest = report, id
}

// isNewer reports that the leader's status of sw, whose last event is id, adds to the stored report.
func (m *Monitor) isNewer(leader *term.Term, sw grid.SwitchIndex, id eventID) bool {
	c, sampledAt := &m.controllers[sw], leader.Links.Link(sw).Status.Time
	if c.report == nil || id.cabinet != c.latest.cabinet {
		return true
	}
	return id.sequence > c.latest.sequence || id.sequence == c.latest.sequence &&
		(sampledAt > c.report.SampledAt || c.report.SampledAfter == evidence.Never && leader.IsStatusDated(sw))
}

// convertLogTime returns the time of the simulation for a recent log time.
func (m *Monitor) convertLogTime(leader *term.Term, logTimeMS uint64) time.Duration {
	return m.now - (leader.Draft.LogTime(leader.Now) - term.FromMS(logTimeMS))
}
