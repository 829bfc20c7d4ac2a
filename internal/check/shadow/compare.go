package shadow

import (
	"fmt"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/evidence"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
)

const (
	counterPrefix = "shadow."
	// lastingTime is how long a pair of verdicts must hold to be counted. It exceeds a heartbeat's interval.
	lastingTime = 3 * time.Second
)

// delayLimits divide the delay of the count rule's Clear after the estimator's.
var delayLimits = []time.Duration{
	-judgementInterval, judgementInterval, 250 * time.Millisecond, time.Second, lastingTime, time.Hour,
}

// plant follows the trace.
type plant struct {
	isClosed, isLive []bool
	isSourceLost     map[string]bool
	faults           []fault
	// handMoves holds the moves by hand, and blows the trips of switches with no controller.
	handMoves, blows []trace.Record
}

type fault struct {
	bus     string
	segment grid.SegmentIndex
	start   time.Duration
	isGone  bool
	// clearTimes lists when the count rule called its segment Clear, and no other restriction applied.
	clearTimes []time.Duration
}

func newPlant(model *grid.Model) plant {
	p := plant{isSourceLost: map[string]bool{}}
	for index := range model.Switches {
		p.isClosed = append(p.isClosed, !model.Switches[index].NormallyOpen)
	}
	p.isLive = findSupplied(model, p.isClosed, nil)
	return p
}

// ObserveRecord implements virtual.Monitor.
func (m *Monitor) ObserveRecord(record trace.Record) {
	switch record.Type {
	case trace.TypeFault:
		m.faults = append(
			m.faults,
			fault{bus: record.Bus, segment: m.model.GetSegmentOfBus(record.Bus), start: record.T},
		)
	case trace.TypeFaultCleared:
		for index := range m.faults {
			m.faults[index].isGone = m.faults[index].isGone || m.faults[index].bus == record.Bus
		}
	case trace.TypeSource:
		m.isSourceLost[record.Source] = !record.Live
		m.isLive = findSupplied(m.model, m.isClosed, m.isSourceLost)
	case trace.TypeSwitch:
		m.isClosed[m.model.SwitchByID[record.Switch]] = record.Position == trace.Closed
		if m.isLive = findSupplied(m.model, m.isClosed, m.isSourceLost); record.Cause == trace.CauseManual {
			m.handMoves = append(m.handMoves, record)
		} else if !m.model.Switches[m.model.SwitchByID[record.Switch]].Remote {
			m.blows = append(m.blows, record)
		}
	default:
	}
}

// comparison covers one time in which a segment is dead, both in the plant and in the log.
type comparison struct {
	isCompared bool
	startedAt  time.Duration
	// label describes the two verdicts, which have held since labelledAt. counted lists the labels that have lasted.
	label      string
	labelledAt time.Duration
	counted    []string
	// The two are the first times at which each said Clear, or 0.
	oldClearAt, newClearAt time.Duration
	// delayReason is the count rule's last reason between those two times.
	delayReason evidence.Reason
}

// convertVerdict returns the count rule's verdict that allows the same closes.
func convertVerdict(verdict estimate.Verdict) evidence.Verdict {
	switch {
	case verdict == estimate.Clear:
		return evidence.Clear
	case verdict.AllowsLineTest():
		return evidence.Suspect
	case verdict == estimate.Pending:
		return evidence.Incomplete
	}
	return evidence.Located
}

func (m *Monitor) compareVerdicts(
	leader *term.Term,
	segment grid.SegmentIndex,
	reason evidence.Reason,
	hasSilence bool,
) {
	c, old := &m.segments[segment].comparison, convertVerdict(leader.NewEstimate().GetVerdict(segment))
	if !c.isCompared {
		c.isCompared, c.startedAt = true, m.now
	}
	if old == evidence.Clear && c.oldClearAt == 0 {
		c.oldClearAt = m.now
	}
	if reason == evidence.NoReason && c.newClearAt == 0 {
		c.newClearAt = m.now
	} else if c.oldClearAt != 0 && c.newClearAt == 0 {
		c.delayReason = reason
	}
	for index := range m.faults {
		if f := &m.faults[index]; f.segment == segment && !f.isGone && reason == evidence.NoReason {
			f.clearTimes = append(f.clearTimes, m.now)
		}
	}
	label := "agrees." + old.String()
	if old != reason.GetVerdict() {
		label = fmt.Sprintf("differs.%v.%v.%v.%s", old, reason.GetVerdict(), reason, m.describeZone(leader, segment))
		if hasSilence {
			label += ".silent"
		}
	}
	if label != c.label {
		c.label, c.labelledAt = label, m.now
	}
	if m.now-c.labelledAt >= lastingTime && !slices.Contains(c.counted, label) {
		c.counted = append(c.counted, label)
		m.counters[counterPrefix+label]++
	}
}

// describeZone tells whether the zone of segment holds a fault, has held one, or never has. Normally closed switches
// with no indicator join zones.
func (m *Monitor) describeZone(leader *term.Term, segment grid.SegmentIndex) string {
	description, members := "healthy", listJoined(m.model, segment, func(sw grid.SwitchIndex) bool {
		device := &m.model.Switches[sw]
		return device.Indicator == grid.IndicatorNone && !device.NormallyOpen ||
			!device.Remote && leader.Draft.IsClosed(sw)
	})
	for _, f := range m.faults {
		if slices.Contains(members, f.segment) && !f.isGone {
			return "faulted"
		} else if slices.Contains(members, f.segment) {
			description = "fault_gone"
		}
	}
	return description
}

func (m *Monitor) endComparison(c *comparison) {
	if !c.isCompared {
		return
	}
	m.counters[counterPrefix+"outages"]++
	name := "not_before_supply"
	if c.newClearAt != 0 {
		index, _ := slices.BinarySearch(delayLimits, c.newClearAt-c.oldClearAt)
		name = fmt.Sprintf("%d_at_most_%v", index, delayLimits[min(index, len(delayLimits)-1)])
	}
	if c.oldClearAt != 0 {
		m.counters[counterPrefix+"clear_delay."+name]++
	}
	if c.delayReason != evidence.NoReason {
		m.counters[counterPrefix+"clear_delay_reason."+c.delayReason.String()]++
	}
	*c = comparison{}
}

// Finish adds the comparisons to counters. Its error describes a shown fault that the count rule called Clear.
// summary and known are those of the same run.
func (m *Monitor) Finish(summary *audit.Summary, known audit.Evidence, counters map[string]uint64) (err error) {
	for index := range m.segments {
		m.endComparison(&m.segments[index].comparison)
	}
	if m.isStopped {
		m.counters[counterPrefix+"cases_stopped_by_model_change"]++
	}
	for _, shown := range summary.ShownFaults {
		m.counters[counterPrefix+"shown_faults"]++
		index := slices.IndexFunc(m.faults, func(f fault) bool { return f.bus == shown.Bus && f.start == shown.Start })
		if index < 0 {
			continue
		}
		times := slices.DeleteFunc(
			m.faults[index].clearTimes,
			func(at time.Duration) bool { return at <= shown.ShownAt },
		)
		if late := slices.IndexFunc(times, func(at time.Duration) bool { return !m.isExempt(known, at) }); late >= 0 {
			m.counters[counterPrefix+"shown_faults_cleared"]++
			err = fmt.Errorf("at %.3f s: the count rule clears the fault on bus %q, which was shown at %.3f s",
				times[late].Seconds(), shown.Bus, shown.ShownAt.Seconds())
		} else if len(times) > 0 {
			m.counters[counterPrefix+"shown_faults_cleared_before_a_report"]++
		}
	}
	for name, count := range m.counters {
		counters[name] += count
	}
	return err
}

// isExempt reports that the leader need not know, at time at, of some close by hand.
func (m *Monitor) isExempt(known audit.Evidence, at time.Duration) bool {
	return slices.ContainsFunc(m.handMoves, func(move trace.Record) bool {
		sw := m.model.SwitchByID[move.Switch]
		return move.Position == trace.Closed && move.T < at &&
			!known.IsReportDue(sw, move.T, at) && !known.IsMarkDue(sw, move.T, at)
	})
}
