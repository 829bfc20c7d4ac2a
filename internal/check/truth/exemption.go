package truth

import (
	"fmt"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// sampleInterval is the least time between two stored occurrences of one difference that may be exempt.
const sampleInterval = 500 * time.Millisecond

// exemption reports whether the trace of the finished run excuses a difference at time at. The leader's
// state may decide that no exemption is needed, but never grants one.
type exemption func(evidence audit.Evidence, at time.Duration) bool

// difference is a disagreement between the leader and the plant. It is a failure unless one of its exemptions applies.
type difference struct {
	at         time.Duration
	message    string
	exemptions []exemption
}

func (d difference) isExempt(evidence audit.Evidence) bool {
	return slices.ContainsFunc(d.exemptions, func(applies exemption) bool { return applies(evidence, d.at) })
}

// fail records a difference that nothing excuses.
func (m *Monitor) fail(format string, arguments ...any) {
	m.failUnlessExempt(nil, format, arguments...)
}

func (m *Monitor) failUnlessExempt(exemptions []exemption, format string, arguments ...any) {
	d := difference{m.now, fmt.Sprintf(format, arguments...), exemptions}
	if last, isRepeat := m.lastByMessage[d.message]; !isRepeat || d.at >= last.at+sampleInterval || len(exemptions) < len(last.exemptions) {
		m.differences, m.lastByMessage[d.message] = append(m.differences, d), d
	}
}

// exemptUntilMoveReported lasts until the report or the mark of the latest move of sw by hand is due.
func (m *Monitor) exemptUntilMoveReported(sw grid.SwitchIndex) exemption {
	movedAt := m.switches[sw].movedByHandAt
	return func(evidence audit.Evidence, at time.Duration) bool {
		return !evidence.IsReportDue(sw, movedAt, at) && !evidence.IsMarkDue(sw, movedAt, at)
	}
}

// exemptUntilReportDue lasts until the controller of sw must have reported a change at time changedAt.
func exemptUntilReportDue(sw grid.SwitchIndex, changedAt time.Duration) exemption {
	return func(evidence audit.Evidence, at time.Duration) bool { return !evidence.IsReportDue(sw, changedAt, at) }
}

// exemptUntilSupplyReported lasts until a report of the latest change of segment's supply is due from one of its controllers. Only contact after since counts.
func (c comparison) exemptUntilSupplyReported(segment grid.SegmentIndex, since time.Duration) exemption {
	changedAt, sensors := max(since, c.segments[segment].lostAt, c.segments[segment].restoredAt), c.listSensors(segment)
	return func(evidence audit.Evidence, at time.Duration) bool {
		return !slices.ContainsFunc(sensors, func(sw grid.SwitchIndex) bool { return evidence.IsReportDue(sw, changedAt, at) })
	}
}

// listSensors returns the switches with a controller around the part of segment that is compared. The leader's model may divide it, or lack a tie.
func (c comparison) listSensors(segment grid.SegmentIndex) []grid.SwitchIndex {
	return slices.DeleteFunc(slices.Clone(c.model.Segments[segment].Switches), func(sw grid.SwitchIndex) bool {
		return !c.model.Switches[sw].Remote || !slices.Contains(c.leader.Model.Segments[c.convertSegment(segment)].Switches, c.convertSwitch(sw))
	})
}

// exemptContraryMark applies if, at time markedBy, sw had a mark that contradicts the plant.
func exemptContraryMark(sw grid.SwitchIndex, markedBy time.Duration) exemption {
	return func(evidence audit.Evidence, _ time.Duration) bool { return evidence.HasContraryMark(sw, markedBy) }
}

// exemptBorderingMoves returns an exemption for each move by hand on the boundary of segments that has been made or announced by time now.
func (m *Monitor) exemptBorderingMoves(segments []grid.SegmentIndex, now time.Duration) (exemptions []exemption) {
	for _, segment := range segments {
		for _, sw := range m.model.Segments[segment].Switches {
			if m.switches[sw].isMovedByHand {
				exemptions = append(exemptions, m.exemptUntilMoveReported(sw))
			}
			if !m.model.Switches[sw].Remote {
				exemptions = append(exemptions, exemptContraryMark(sw, now))
			}
		}
	}
	return exemptions
}

// exemptJoinedCloses returns an exemption for each switch that a person has closed, and that closed switches join to the closed switch sw.
func (m *Monitor) exemptJoinedCloses(sw grid.SwitchIndex) (exemptions []exemption) {
	sides := slices.DeleteFunc(slices.Clone(m.model.Switches[sw].Segments[:]), func(side grid.SegmentIndex) bool { return m.model.Segments[side].Source != grid.None })
	for _, segment := range m.listJoined(sides...) {
		for _, other := range m.model.Segments[segment].Switches {
			if s := &m.switches[other]; s.isClosed && s.cause == trace.CauseManual {
				exemptions = append(exemptions, m.exemptUntilMoveReported(other))
			}
		}
	}
	return exemptions
}

// exemptCutOffSegments returns exemptions for each segment that a test of reached missed only because grants had opened switches after the
// trip of a close by hand. Until that close is reported, the estimate assumes no such trip, and so counts those switches as closed.
func (m *Monitor) exemptCutOffSegments(reached []grid.SegmentIndex) map[grid.SegmentIndex][]exemption {
	cutOff, segments := map[grid.SegmentIndex][]exemption{}, slices.Clone(reached)
	for next := 0; next < len(segments); next++ {
		for _, sw := range m.model.Segments[segments[next]].Switches {
			s, far := &m.switches[sw], m.model.Switches[sw].Across(segments[next])
			if (s.isClosed || len(s.tripCloses) > 0) && m.segments[far].isDead && !slices.Contains(segments, far) {
				segments, cutOff[far] = append(segments, far), slices.Concat(cutOff[segments[next]], s.tripCloses)
			}
		}
	}
	return cutOff
}
