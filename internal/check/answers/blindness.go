package answers

import (
	"cmp"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/virtual"
	"fenmark.example/fenmark/internal/switchio"
)

// This file decides, from the scenario and the trace alone, when no report can tell the supply of a segment.

// reportTimeout is the contact with a majority after which audit.Evidence counts a report as due.
const reportTimeout = 15 * time.Second

// ambiguityTime is how long a second fault, a move by hand or a failed indicator may confuse fault location.
const ambiguityTime = 10 * time.Minute

// blindness holds the gaps in the supervisor's inputs.
type blindness struct {
	// recordGaps holds, by switch, the periods for which its controller may have no record.
	recordGaps []periods
	// uncertainPositions holds, by switch with no controller, when only people's reports give its position.
	uncertainPositions []periods
	// ambiguities holds, by feeder, the periods in which the indications may place a fault where there is none.
	ambiguities []periods
	// marks holds the times from which a person's report of a position stands against the readings.
	marks periods
	// undated holds the periods in which the clocks cannot date a report: a suspend of a replica, a pause of a controller,
	// and a run in which a step of the wall clock is brief, or may meet an election or a change of the model.
	undated periods
	// hasFailedIndicator holds the feeders on which a shown fault may be only doubtful.
	hasFailedIndicator map[grid.FeederIndex]bool
	// isEdited holds the segments that a model edit changes.
	isEdited map[grid.SegmentIndex]bool
	zones    map[grid.SegmentIndex]*manualZone
}

// manualZone lists the switches that can decide the supply of a segment.
type manualZone struct {
	// sensors have a controller. They are the segment's own if it has any, and only then is manual empty.
	sensors, manual []grid.SwitchIndex
}

func (p *plant) findBlindness() {
	model := p.Model
	p.recordGaps, p.uncertainPositions = make([]periods, len(model.Switches)), make([]periods, len(model.Switches))
	p.isEdited, p.zones = map[grid.SegmentIndex]bool{}, map[grid.SegmentIndex]*manualZone{}
	emptyBatteries := make([]periods, len(model.Switches))
	p.ambiguities, p.hasFailedIndicator = make([]periods, len(model.Feeders)), map[grid.FeederIndex]bool{}
	lastFaults := map[grid.FeederIndex]time.Duration{}
	for i := range p.Records {
		switch record := &p.Records[i]; record.Type {
		case trace.TypeBattery:
			emptyBatteries[model.SwitchByID[record.Switch]].setActive(record.T, record.Empty)
		case trace.TypeFault:
			feeder := model.Segments[model.GetSegmentOfBus(record.Bus)].Feeder
			for _, near := range p.listNearFeeders(feeder) {
				if lastAt, exists := lastFaults[near]; exists && record.T-lastAt < reportTimeout {
					p.addAmbiguity(lastAt, feeder)
					p.addAmbiguity(lastAt, near)
				}
			}
			lastFaults[feeder] = record.T
		case trace.TypeSwitch:
			if device := &model.Switches[model.SwitchByID[record.Switch]]; record.Cause == trace.CauseManual &&
				!p.laterals.ContainsSwitch(device) {
				p.addAmbiguity(record.T, device.Feeder)
			}
		case trace.TypeFailureStart:
			p.addFailure(record.T, &p.Scenario.Events[record.Event])
		case trace.TypeOperator:
			p.addWrite(record.SentT, record.T, &p.Scenario.Events[record.Event])
		default:
		}
	}
	for sw := range grid.SwitchIndex(len(model.Switches)) {
		p.recordGaps[sw] = append(p.recordGaps[sw], emptyBatteries[sw]...)
		for _, moved := range p.offNormal[sw] {
			if !model.Switches[sw].Remote {
				p.uncertainPositions[sw] = append(p.uncertainPositions[sw], period{moved.start, forever})
			}
		}
	}
}

func (p *plant) addFailure(at time.Duration, event *scenario.Event) {
	switch event.Type {
	case scenario.CabinetReplace:
		for _, sw := range event.ResolveSwitches(p.Model) {
			p.recordGaps[sw] = append(p.recordGaps[sw], period{p.findLastReported(sw, at), at})
		}
	case scenario.UplinkDown, scenario.RadioDown, scenario.ControllerKill:
		silence := period{at, at + cmp.Or(scenario.Seconds(event.ForS), forever)}
		for _, sw := range event.ResolveSwitches(p.Model) {
			if p.mayOverflow(sw, silence) {
				p.recordGaps[sw] = append(p.recordGaps[sw], silence)
			}
		}
	case scenario.IndicatorFail, scenario.ProtectionFail:
		for _, sw := range event.ResolveSwitches(p.Model) {
			for _, near := range p.listNearFeeders(p.Model.Switches[sw].Feeder) {
				p.hasFailedIndicator[near] = p.hasFailedIndicator[near] || event.Type == scenario.IndicatorFail
			}
			p.addAmbiguity(at, p.Model.Switches[sw].Feeder)
		}
	case scenario.ReplicaPause, scenario.ControllerPause:
		if event.ClockStopped || event.Type == scenario.ControllerPause {
			p.undated = append(p.undated, period{at, at + scenario.Seconds(event.ForS)})
		}
	case scenario.ClockSkew:
		beginsTerm := func(entry virtual.CommittedEntry) bool {
			return len(entry.Data) == 0 && entry.AppliedAt > 0 || entry.Model != p.Model
		}
		isBrief := event.ForS != 0 && scenario.Seconds(event.ForS) < settlingTime
		if event.JumpS != 0 && (isBrief || slices.ContainsFunc(p.Log.Entries, beginsTerm)) {
			p.undated = append(p.undated, period{-forever, forever})
		}
	case scenario.ModelEdit:
		if event.Bus != "" {
			p.isEdited[p.Model.GetSegmentOfBus(event.Bus)] = true
		}
		for _, sw := range event.ResolveSwitches(p.Model) {
			p.recordGaps[sw] = append(p.recordGaps[sw], period{p.findLastReported(sw, at), forever})
		}
	}
}

// mayOverflow reports that a side of sw has had so many outages in silence that sw may have dropped events.
func (p *plant) mayOverflow(sw grid.SwitchIndex, silence period) bool {
	const eventsPerOutage = 3 // Its loss, its return, and a move or a passage.
	return slices.ContainsFunc(p.Model.Switches[sw].Segments[:], func(side grid.SegmentIndex) bool {
		outages := slices.DeleteFunc(slices.Clone(p.outages[side]), func(own period) bool { return !own.overlaps(silence) })
		return eventsPerOutage*len(outages) > switchio.RetainedEventCount
	})
}

func (p *plant) addWrite(sentAt, answeredAt time.Duration, event *scenario.Event) {
	isMark := event.Action == scenario.ActionMarkSwitch &&
		(event.Mode == scenario.PositionOpen || event.Mode == scenario.PositionClosed)
	if isMark || event.Action == scenario.ActionOpenOrder {
		for _, sw := range event.ResolveSwitches(p.Model) {
			p.uncertainPositions[sw] = append(p.uncertainPositions[sw], period{sentAt, forever})
			p.addAmbiguity(sentAt, p.Model.Switches[sw].Feeder)
		}
		p.marks = append(p.marks, period{sentAt, answeredAt + scenario.Seconds(event.ForS)})
	}
	if event.Action == scenario.ActionReportRepair { // It needs no fault.
		p.addAmbiguity(sentAt, p.Model.Segments[p.Model.GetSegmentOfBus(event.Bus)].Feeder)
	}
}

// listNearFeeders returns feeder, and those that share a tie with it. It returns nil for grid.None.
func (p *plant) listNearFeeders(feeder grid.FeederIndex) (feeders []grid.FeederIndex) {
	if feeder == grid.None {
		return nil
	}
	for _, segment := range p.Model.Feeders[feeder].Segments {
		for _, sw := range p.Model.Segments[segment].Switches {
			for _, side := range p.Model.Switches[sw].Segments {
				if near := p.Model.Segments[side].Feeder; near != grid.None && !slices.Contains(feeders, near) {
					feeders = append(feeders, near)
				}
			}
		}
	}
	return feeders
}

// addAmbiguity covers the outages on and beside feeder that begin within ambiguityTime of the time at.
func (p *plant) addAmbiguity(at time.Duration, feeder grid.FeederIndex) {
	for _, near := range p.listNearFeeders(feeder) {
		p.ambiguities[near] = append(p.ambiguities[near], period{at, at + ambiguityTime})
	}
}

// isUnambiguous reports that the indications on the feeder of segment had one explanation throughout window.
func (p *plant) isUnambiguous(segment grid.SegmentIndex, window period) bool {
	feeder := p.Model.Segments[segment].Feeder
	return feeder != grid.None && !p.ambiguities[feeder].overlaps(window)
}

// findLastReported returns a time up to which the events of sw had been reported by the time at.
func (p *plant) findLastReported(sw grid.SwitchIndex, at time.Duration) time.Duration {
	reportedAt := at - reportTimeout
	for reportedAt > 0 && !p.Evidence.IsReportDue(sw, reportedAt, at) {
		reportedAt -= reportTimeout
	}
	return reportedAt
}

func (p *plant) getZone(segment grid.SegmentIndex) *manualZone {
	if p.zones[segment] != nil {
		return p.zones[segment]
	}
	model, z, members := p.Model, &manualZone{}, []grid.SegmentIndex{segment}
	for next := 0; next < len(members) && (next != 1 || len(z.sensors) == 0); next++ {
		for _, sw := range model.Segments[members[next]].Switches {
			switch far := model.Switches[sw].Across(members[next]); {
			case model.Switches[sw].Remote:
				z.sensors = append(z.sensors, sw)
			case p.laterals.Contains(far) && p.laterals.GetSupplySwitch(far) == sw: // It supplies no other member.
			case !slices.Contains(z.manual, sw):
				if z.manual = append(z.manual, sw); !slices.Contains(members, far) {
					members = append(members, far)
				}
			}
		}
		if next == 0 && len(z.sensors) > 0 {
			z.manual = nil
		}
	}
	p.zones[segment] = z
	return z
}

// isKnown reports that the reports which are due at the time now give the supply of segment throughout window.
func (p *plant) isKnown(segment grid.SegmentIndex, window period, now time.Duration) bool {
	z := p.getZone(segment)
	return !p.isEdited[segment] && !p.Evidence.MayLoseEntries(window.start-reportTimeout, now) &&
		!slices.ContainsFunc(z.manual, func(sw grid.SwitchIndex) bool { return p.uncertainPositions[sw].overlaps(window) }) &&
		!slices.ContainsFunc(z.sensors, func(sw grid.SwitchIndex) bool {
			return p.recordGaps[sw].overlaps(window) || !p.Evidence.IsReportDue(sw, min(window.end, now-reportTimeout), now)
		})
}
