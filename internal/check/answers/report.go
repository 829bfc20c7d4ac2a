package answers

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/report"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// baseTolerance is the error of a time in the report with prompt sensors, and no step of a clock.
const baseTolerance = 2 * time.Second

// maxLateError is added to the tolerance of a time whose report was late.
const maxLateError = 5 * time.Second

// maxUnloggedStep is the largest difference between two leaders' wall clocks that the history does not log.
const maxUnloggedStep = 2 * time.Second

// getTolerance returns the greatest error of a time in the report.
func (c *checker) getTolerance() time.Duration {
	tolerance := baseTolerance + scenario.Milliseconds(c.Scenario.Switching.SenseMS)
	for i := range c.Scenario.Events {
		tolerance += min(scenario.Seconds(c.Scenario.Events[i].JumpS).Abs(), maxUnloggedStep)
	}
	return tolerance
}

// groupRows returns the rows of built by the plant's segment.
func (c *checker) groupRows(built *report.Report) [][]*report.Row {
	rows := make([][]*report.Row, len(c.Model.Segments))
	for i := range built.Rows {
		if segment := c.findSegment(built.Rows[i].Segment); segment != grid.None {
			rows[segment] = append(rows[segment], &built.Rows[i])
		}
	}
	return rows
}

func (c *checker) checkReport() {
	rows, tolerance := c.groupRows(c.Report), c.getTolerance()
	for segment := range grid.SegmentIndex(len(rows)) {
		c.checkInterruptions(segment, rows[segment], tolerance)
	}
	c.checkListedFaults()
	c.checkShownFaults(rows, tolerance)
	c.checkIncidents(rows, tolerance)
}

// isFinal reports that the reports of all that happened to segment in window have arrived by the end.
func (c *checker) isFinal(segment grid.SegmentIndex, window period) bool {
	return window.start < c.end-reportTimeout && c.isKnown(segment, window, c.end) && !c.undated.overlaps(window)
}

// checkInterruptions compares the times at which segment was dead.
func (c *checker) checkInterruptions(segment grid.SegmentIndex, rows []*report.Row, tolerance time.Duration) {
	var listed periods
	for _, row := range rows {
		listed = append(listed, c.getPeriod(row.Interruption))
	}
	actual, isSensed := c.outages[segment], len(c.getZone(segment).manual) == 0
	if !isSensed {
		tolerance += settlingTime // It counts as dead until the last controller of its zone has reported.
	}
	for _, outage := range actual {
		if c.isFinal(segment, outage) {
			c.ComparedCounts["interruptions"]++
		}
	}
	checkParts := func(wholes, others periods, format string) {
		for _, whole := range wholes {
			margin := tolerance
			if !c.isPrompt(segment, whole.start) { // A new leader cannot tell the age of a report from its delay.
				margin += maxLateError
			}
			for _, part := range (periods{whole}).subtract(others, margin) {
				window := whole.widen(tolerance)
				if part.start < c.end-reportTimeout && c.isFinal(segment, window) &&
					(isSensed || c.isUnambiguous(segment, window)) && !c.hasUnknownPart(segment, others, window) {
					c.addFalsehood(part.start, format+"\n  listed %v, expected %v", c.Model.SegmentID(segment), listed, actual)
				}
			}
		}
	}
	// A DNP3 device senses the collapse of the voltage before a trip, which the trace omits.
	lasting := slices.DeleteFunc(slices.Clone(listed), func(p period) bool {
		return c.Scenario.Switching.Devices == scenario.DevicesDNP3 && p.end-p.start < baseTolerance
	})
	checkParts(lasting, actual, "the report lists an interruption of %s while it had supply")
	checkParts(actual, listed, "the report omits time in which %s had no supply")
}

// hasUnknownPart reports that one of outages, which are those of segment, is not final and may be the same as the one in
// window: a report that comes late is dated late.
func (c *checker) hasUnknownPart(segment grid.SegmentIndex, outages periods, window period) bool {
	return slices.ContainsFunc(outages, func(outage period) bool {
		return outage.overlaps(window.widen(2*reportTimeout)) && !c.isFinal(segment, outage)
	})
}

// hadFault reports that one of segments, or a lateral of one, held a fault at some time in window.
func (c *checker) hadFault(segments []grid.SegmentIndex, window period) bool {
	isFaulted := func(segment grid.SegmentIndex) bool { return c.faults[segment].overlaps(window) }
	return slices.ContainsFunc(segments, func(segment grid.SegmentIndex) bool {
		return isFaulted(segment) || slices.ContainsFunc(c.laterals.ListSegments(segment), isFaulted)
	})
}

// canLocateFaults reports that the reports which are due at the time now locate a fault in segments within window.
func (c *checker) canLocateFaults(segments []grid.SegmentIndex, window period, now time.Duration) bool {
	return !slices.ContainsFunc(segments, func(segment grid.SegmentIndex) bool {
		return !c.isUnambiguous(segment, window) || !c.isKnown(segment, window, now)
	})
}

// checkListedFaults requires a fault in one of the faulted segments of each incident.
func (c *checker) checkListedFaults() {
	for _, incident := range c.Report.Incidents {
		var segments []grid.SegmentIndex
		for _, id := range incident.FaultedSegments {
			segments = append(segments, c.findSegment(id))
		}
		window := period{incident.Start - reportTimeout, incident.End}
		for _, other := range c.Report.Incidents { // A second trip can divide the suspects of one fault.
			if len(segments) > 0 && other.Feeder == incident.Feeder && window.overlaps(period{other.Start, other.End}) {
				for _, id := range other.FaultedSegments {
					segments = append(segments, c.findSegment(id))
				}
			}
		}
		if len(segments) == 0 || slices.Contains(segments, grid.None) || !c.canLocateFaults(segments, window, c.end) {
			continue
		}
		if c.ComparedCounts["faulted_segments"]++; !c.hadFault(segments, window) {
			c.addFalsehood(incident.Start, "the report lists the faulted segments %v, none of which had a fault",
				incident.FaultedSegments)
		}
	}
}

// checkShownFaults requires each lasting fault on a trunk that the indications have shown to be a faulted segment.
func (c *checker) checkShownFaults(rows [][]*report.Row, tolerance time.Duration) {
	isListed := func(segment grid.SegmentIndex, window period) bool {
		return slices.ContainsFunc(rows[segment], func(row *report.Row) bool {
			return row.HeldFault && c.getPeriod(row.Interruption).overlaps(window.widen(tolerance))
		})
	}
	for _, shown := range c.Summary.ShownFaults {
		segment := c.Model.GetSegmentOfBus(shown.Bus)
		window := period{shown.ShownAt, shown.ShownAt + reportTimeout}
		if c.laterals.Contains(segment) || !c.faults[segment].covers(window) ||
			!c.isKnown(segment, window, window.end) || c.marks.overlaps(period{0, window.end}) ||
			c.hasFailedIndicator[c.Model.Segments[segment].Feeder] || c.undated.covers(period{0, c.end}) ||
			c.mayCollapseHideFault(segment, window) {
			continue
		}
		if c.ComparedCounts["shown_faults"]++; !isListed(segment, period{shown.ShownAt, c.end}) {
			c.addFalsehood(shown.ShownAt, "the report does not list the shown fault in %s", c.Model.SegmentID(segment))
		}
	}
	for segment := range grid.SegmentIndex(len(c.faults)) {
		for _, fault := range c.faults[segment] {
			if c.isRepaired(segment, fault) && !c.laterals.Contains(segment) && !isListed(segment, fault) {
				c.UnlistedRepairCount++
			}
		}
	}
}

// mayCollapseHideFault reports that DNP3 devices may take the fault in segment for an earlier loss of voltage.
func (c *checker) mayCollapseHideFault(segment grid.SegmentIndex, window period) bool {
	beforeTrip := period{window.start - baseTolerance, window.start - time.Second/2}
	return c.Scenario.Switching.Devices == scenario.DevicesDNP3 &&
		(!c.isUnambiguous(segment, window) || c.wasDead(segment, beforeTrip))
}

// isRepaired reports that a crew's repair has ended fault, in segment.
func (c *checker) isRepaired(segment grid.SegmentIndex, fault period) bool {
	return slices.ContainsFunc(c.repairs[segment],
		func(at time.Duration) bool { return (at - fault.end).Abs() < time.Second })
}

// checkIncidents requires one incident in the report for each one of the trace that is alone on its feeders.
func (c *checker) checkIncidents(rows [][]*report.Row, tolerance time.Duration) {
	byIncident := map[uint64][]*report.Row{}
	for i := range c.TraceReport.Rows {
		row := &c.TraceReport.Rows[i]
		byIncident[row.Incident] = append(byIncident[row.Incident], row)
	}
	expectedRows := c.groupRows(c.TraceReport)
	for _, incident := range c.TraceReport.Incidents {
		var ids []uint64
		isComparable, faultCount := true, 0
		for _, expected := range byIncident[incident.ID] {
			segment, window := c.findSegment(expected.Segment), c.getPeriod(expected.Interruption).widen(tolerance)
			isNear := func(row *report.Row) bool { return c.getPeriod(row.Interruption).overlaps(window) }
			for _, fault := range c.faults[segment] {
				if fault.overlaps(window) {
					faultCount++
				}
			}
			isComparable = isComparable && c.isFinal(segment, window) && c.isPrompt(segment, expected.Start) &&
				(expected.Start-incident.Start).Abs() < tolerance &&
				!slices.ContainsFunc(expectedRows[segment], func(row *report.Row) bool { return row != expected && isNear(row) })
			for _, row := range rows[segment] {
				if isNear(row) && row.Start > window.start && !slices.Contains(ids, row.Incident) {
					ids = append(ids, row.Incident)
				}
			}
		}
		isTransfer := slices.ContainsFunc(c.listChanges(period{incident.Start, incident.Start}),
			func(change *trace.Record) bool { return change.Cause == trace.CauseCommand })
		if !isComparable || isTransfer || faultCount > 1 || !c.isAlone(incident, tolerance) {
			continue
		}
		if c.ComparedCounts["incidents"]++; len(ids) != 1 || ids[0] == 0 {
			c.addFalsehood(incident.Start, "the report files one incident on feeder %s under the incidents %v",
				incident.Feeder, ids)
		}
	}
}

// isPrompt reports that the controllers which sense segment were in contact for reportTimeout from the time at.
func (c *checker) isPrompt(segment grid.SegmentIndex, at time.Duration) bool {
	return c.isKnown(segment, period{at, at}, at+reportTimeout)
}

// isAlone reports that the trace has no other incident and no transfer on or beside the feeder of incident, within
// tolerance of its start, and no close by hand that may have given its fault a second supply.
func (c *checker) isAlone(incident *report.Incident, tolerance time.Duration) bool {
	if slices.ContainsFunc(c.listChanges(period{0, incident.End}), func(change *trace.Record) bool {
		return change.Cause == trace.CauseManual && change.Position == trace.Closed &&
			change.T > incident.Start-ambiguityTime &&
			!c.laterals.ContainsSwitch(&c.Model.Switches[c.Model.SwitchByID[change.Switch]])
	}) {
		return false
	}
	near := c.listNearFeeders(c.Model.FeederByID[incident.Feeder])
	return !slices.ContainsFunc(c.TraceReport.Rows, func(row report.Row) bool {
		return row.Incident != incident.ID && (row.Start-incident.Start).Abs() < tolerance &&
			slices.Contains(near, c.Model.FeederByID[row.Feeder])
	})
}
