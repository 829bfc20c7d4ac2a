package audit

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

const (
	// inoperableDelayS is the uplink delay from which a switch is inoperable.
	inoperableDelayS = 0.5
	// maxEventLateness is how long after its schedule an event may start.
	maxEventLateness = 500 * time.Millisecond
	// contactTime is the unbroken contact between a controller and a majority
	// after which a grant or a report is taken to have arrived.
	contactTime = 5 * time.Second
)

// failure is one injected failure, as the trace recorded it.
type failure struct {
	interval
	event    *scenario.Event
	replicas []int
}

// switchConditions lists when each failure affects one switch.
type switchConditions struct {
	// inoperable is the union of failed; restricted, by a mode or a tag; and manualOpens, which the replay adds.
	inoperable, failed, restricted, manualOpens intervalSet
	noUplink                                    intervalSet
	// restarts holds the times at which the controller starts again after a kill.
	restarts []time.Duration
	// replacements holds the times at which the cabinet is replaced.
	replacements []time.Duration
	// noStatus is the part of noUplink in which none of the controller's datagrams reaches a replica.
	noStatus intervalSet
	// noRadio is the part of noStatus in which no peer can relay for the controller either.
	noRadio intervalSet
	// noLocalIsolation: the controller lacks its grant, its peers or its mechanism.
	noLocalIsolation intervalSet
	indicatorMiss    intervalSet
	indicatorFalse   intervalSet
	protectionFailed intervalSet
	stuck            []interval
	batteryEmpty     intervalSet
	// grantLosses are the periods at whose end the controller has no grant yet.
	grantLosses []interval
	// diskLosses are the kills after which the controller starts empty.
	diskLosses []interval
}

// timeline holds the conditions that do not depend on switch positions.
type timeline struct {
	// eventStarts is the scheduled time of each event, or forever if it never happens.
	eventStarts   []time.Duration
	failures      []failure
	sourceLosses  []sourceLoss
	tags          []*tag
	tagsBySegment map[grid.SegmentIndex][]*tag
	// The switches that editSwitch has not returned share noConditions, or noController if they have none.
	switches                   []*switchConditions
	noConditions, noController *switchConditions
	majority                   majority
	unsecured                  intervalSet
	operations                 operations
}

func buildTimeline(d *runData) *timeline {
	t := &timeline{eventStarts: resolveEventStarts(d), failures: collectFailures(d), noConditions: &switchConditions{}}
	t.sourceLosses = collectSourceLosses(d)
	t.switches = slices.Repeat([]*switchConditions{t.noConditions}, len(d.model.Switches))
	t.noController = newConditionsWithoutController()
	for index := range t.switches {
		if !d.model.Switches[index].Remote {
			t.switches[index] = t.noController
		}
	}
	for _, f := range t.failures {
		for _, index := range f.event.ResolveSwitches(d.model) {
			t.editSwitch(index).addFailure(f)
		}
	}
	t.addBatteries(d)
	silenceForWrite, silenceForRecovery := t.findWitnessSilence(d)
	t.majority = computeMajority(d.scenario.Replicas, t.failures, t.findFieldSilence(), silenceForRecovery)
	t.unsecured = t.majority.findUnsecured(silenceForWrite)
	t.addOperations(d)
	t.addTags(d)
	for index := range grid.SwitchIndex(len(t.switches)) {
		c := t.switches[index]
		if c == t.noConditions || c == t.noController {
			continue
		}
		c.failed, c.noUplink, c.noStatus, c.noRadio = unite(c.failed), unite(c.noUplink), unite(c.noStatus), unite(c.noRadio)
		c.inoperable, c.indicatorMiss, c.indicatorFalse = unite(c.failed, c.restricted), unite(c.indicatorMiss), unite(c.indicatorFalse)
		c.protectionFailed = unite(c.protectionFailed)
		for _, loss := range c.grantLosses {
			c.noLocalIsolation = append(c.noLocalIsolation, interval{loss.start, t.findContactEnd(index, loss.end)})
		}
		c.noLocalIsolation = unite(c.noLocalIsolation)
	}
	t.addGridLosses(d)
	return t
}

// addBatteries adds the periods in which a battery is empty. Each ends with a new cabinet that keeps its disk.
func (t *timeline) addBatteries(d *runData) {
	for index, periods := range d.collectPeriods(trace.TypeBattery, func(r *trace.Record) bool { return r.Empty }) {
		c := t.editSwitch(index)
		for _, period := range periods {
			c.addControllerLoss(period)
			c.restarts, c.replacements = append(c.restarts, period.end), append(c.replacements, period.end)
		}
		c.batteryEmpty = periods
	}
}

// collectPeriods returns, by switch, the periods from a record of recordType that isStart accepts
// until one that it does not.
func (d *runData) collectPeriods(
	recordType trace.Type, isStart func(*trace.Record) bool,
) map[grid.SwitchIndex]intervalSet {
	periods := map[grid.SwitchIndex]intervalSet{}
	for i := range d.records {
		record := &d.records[i]
		if record.Type != recordType {
			continue
		}
		index := d.model.SwitchByID[record.Switch]
		list := periods[index]
		if isActive := len(list) > 0 && list[len(list)-1].end == forever; isActive && !isStart(record) {
			list[len(list)-1].end = record.T
		} else if !isActive && isStart(record) {
			periods[index] = append(list, interval{record.T, forever})
		}
	}
	return periods
}

// findFieldSilence returns when no controller has an uplink.
func (t *timeline) findFieldSilence() intervalSet {
	silence := intervalSet{{-forever, forever}}
	for i := 0; i < len(t.switches) && len(silence) > 0; i++ {
		silence = silence.intersect(unite(t.switches[i].noUplink))
	}
	return silence
}

// editSwitch returns the switch's own conditions, for modification.
func (t *timeline) editSwitch(index grid.SwitchIndex) *switchConditions {
	switch t.switches[index] {
	case t.noConditions:
		t.switches[index] = &switchConditions{}
	case t.noController:
		t.switches[index] = newConditionsWithoutController()
	}
	return t.switches[index]
}

func newConditionsWithoutController() *switchConditions {
	c := &switchConditions{inoperable: intervalSet{{-forever, forever}}}
	c.addControllerLoss(interval{-forever, forever})
	return c
}

// findContactEnd returns when the controller has first had contactTime of
// unbroken contact with a majority since start.
func (t *timeline) findContactEnd(index grid.SwitchIndex, start time.Duration) time.Duration {
	return unite(t.switches[index].noUplink, t.majority.unreachable).findGapEnd(start, contactTime)
}

func resolveEventStarts(d *runData) []time.Duration {
	starts := make([]time.Duration, len(d.scenario.Events))
	for i := range starts {
		event := &d.scenario.Events[i]
		if after := event.After; after != nil {
			starts[i] = d.history.findFirstMove(d.model.SwitchByID[after.Switch], trace.Position(after.Position))
		}
		if starts[i] += scenario.Seconds(event.AtS); starts[i] > d.end {
			starts[i] = forever
		}
	}
	return starts
}

// getScheduledInterval returns when an event is in force by its schedule.
func (t *timeline) getScheduledInterval(index int, event *scenario.Event) interval {
	if event.ForS == 0 {
		return interval{t.eventStarts[index], forever}
	}
	return interval{t.eventStarts[index], t.eventStarts[index] + scenario.Seconds(event.ForS)}
}

func collectFailures(d *runData) []failure {
	var failures []failure
	indexByEvent := map[int]int{}
	for i := range d.records {
		switch record := &d.records[i]; record.Type {
		case trace.TypeFailureStart:
			switch event := &d.scenario.Events[record.Event]; event.Type {
			case scenario.Fault, scenario.Repair, scenario.Tag, scenario.Operator, scenario.ManualSwitch:
			default:
				indexByEvent[record.Event] = len(failures)
				failures = append(failures, failure{interval{record.T, forever}, event, record.Replicas})
			}
		case trace.TypeFailureEnd:
			if index, started := indexByEvent[record.Event]; started {
				failures[index].end = record.T
			}
		}
	}
	return failures
}

// addFailure appends to the sets; buildTimeline sorts and merges them afterwards.
func (c *switchConditions) addFailure(f failure) {
	switch f.event.Type {
	case scenario.ControllerKill:
		c.restarts = append(c.restarts, f.end)
		c.addControllerLoss(f.interval)
		if f.event.Disk == scenario.DiskEmpty || f.event.Disk == scenario.DiskCorrupt {
			c.grantLosses, c.diskLosses = append(c.grantLosses, f.interval), append(c.diskLosses, f.interval)
		}
	case scenario.CabinetReplace:
		c.replacements = append(c.replacements, f.start)
	case scenario.RadioDown, scenario.ControllerPause:
		c.addControllerLoss(f.interval)
	case scenario.UplinkDown:
		c.addUplinkLoss(f.interval)
		if f.event.Direction != scenario.DirectionDown {
			c.noStatus = append(c.noStatus, f.interval)
		}
	case scenario.RadioDelay:
		if f.event.DelayS >= inoperableDelayS {
			c.addUplinkLoss(f.interval)
		}
	case scenario.SwitchStuck:
		c.stuck = append(c.stuck, f.interval)
		fallthrough
	case scenario.SwitchLocal:
		c.failed = append(c.failed, f.interval)
		c.noLocalIsolation = append(c.noLocalIsolation, f.interval)
	case scenario.ProtectionFail:
		c.protectionFailed = append(c.protectionFailed, f.interval)
	case scenario.IndicatorFail:
		if f.event.Mode == scenario.ModeMiss {
			c.indicatorMiss = append(c.indicatorMiss, f.interval)
		} else {
			c.indicatorFalse = append(c.indicatorFalse, f.interval)
		}
	}
}

func (c *switchConditions) addUplinkLoss(period interval) {
	c.failed = append(c.failed, period)
	c.noUplink = append(c.noUplink, period)
}

func (c *switchConditions) addControllerLoss(period interval) {
	c.addUplinkLoss(period)
	c.noStatus, c.noRadio = append(c.noStatus, period), append(c.noRadio, period)
	c.noLocalIsolation = append(c.noLocalIsolation, period)
}

// addRestriction records an operator's tag or mode, which also revokes the grant.
func (c *switchConditions) addRestriction(periods ...interval) {
	c.restricted = append(c.restricted, periods...)
	c.grantLosses = append(c.grantLosses, periods...)
}

func (c *switchConditions) beginManualOpen(t time.Duration) {
	c.manualOpens = append(c.manualOpens, interval{t, forever})
	c.inoperable = unite(c.failed, c.restricted, c.manualOpens)
}

func (c *switchConditions) endManualOpen(t time.Duration) {
	c.manualOpens[len(c.manualOpens)-1].end = t
	c.inoperable = unite(c.failed, c.restricted, c.manualOpens)
}
