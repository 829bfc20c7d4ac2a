package history

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor"
	"fenmark.example/fenmark/internal/supervisor/advice"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/util/enumname"
)

// derivation turns one log entry into events. It reads only the entry and the
// state before it, so every replica gets the same events, and so does a replay.
type derivation struct {
	before  *state.State
	model   *grid.Model
	version uint64
	entry   *statepb.Entry
	// incidents holds the incidents that the entry gives to segments.
	incidents map[grid.SegmentIndex]uint64
	// statedEnds holds the wall times at which people have stated that the supplies of the entry began.
	statedEnds map[int32]int64
	events     []*fenmarkv1.Event
}

func newDerivation(before *state.State, version uint64, entry *statepb.Entry) *derivation {
	d := &derivation{before: before, model: before.Model, version: version, entry: entry, incidents: map[grid.SegmentIndex]uint64{}}
	for _, record := range entry.Segments {
		if record.Dead {
			d.incidents[grid.SegmentIndex(record.Index)] = state.GetIncident(record)
		}
		if delete(d.statedEnds, record.Index); !record.Dead && record.LastInterruption.GetHasStatedEnd() {
			if d.statedEnds == nil {
				d.statedEnds = map[int32]int64{}
			}
			d.statedEnds[record.Index] = record.LastInterruption.EndWallMs
		}
	}
	return d
}

func deriveEvents(before *state.State, version uint64, entry *statepb.Entry) []*fenmarkv1.Event {
	d := newDerivation(before, version, entry)
	if entry.ClockStepMs != 0 {
		d.addClockStep(entry.ClockStepMs)
	}
	for _, receipt := range entry.Receipts {
		d.compareReceipt(receipt)
	}
	// An entry may hold several records of one element.
	switches := map[int32]*statepb.Switch{}
	for _, record := range entry.Switches {
		d.compareSwitch(cmp.Or(switches[record.Index], before.Switch(grid.SwitchIndex(record.Index))), record)
		switches[record.Index] = record
	}
	segments, corrections := map[int32]*statepb.Segment{}, entry.OutageCorrections
	for i, record := range entry.Segments {
		corrections = d.addCorrections(corrections, i)
		d.compareSegment(cmp.Or(segments[record.Index], before.Segment(grid.SegmentIndex(record.Index))), record)
		segments[record.Index] = record
	}
	d.addCorrections(corrections, len(entry.Segments))
	plans := map[uint64]*statepb.Plan{}
	for _, plan := range entry.Plans {
		d.comparePlan(cmp.Or(plans[plan.Id], before.ActivePlan(plan.Id)), plan)
		plans[plan.Id] = plan
	}
	d.compareTags()
	d.compareLateralIncidents()
	if policy := entry.Policy; policy != nil && policy.ClosingStopped != before.Policy().ClosingStopped {
		text := "automatic closing resumed"
		if policy.ClosingStopped {
			text = "automatic closing stopped"
		}
		d.addEvent(fenmarkv1.Event_KIND_POLICY, location{}, "%s", text).Reason = policy.StopReason
	}
	return d.events
}

// location is what an event is filed under.
type location struct {
	incident        uint64
	feeder, element string
}

func (d *derivation) addEvent(kind fenmarkv1.Event_Kind, at location, format string, arguments ...any) *fenmarkv1.Event {
	event := &fenmarkv1.Event{
		Version: d.version, Sequence: uint32(len(d.events)), UnixMs: d.entry.WallMs, Kind: kind,
		Incident: at.incident, Feeder: at.feeder, Element: at.element, Text: fmt.Sprintf(format, arguments...),
	}
	d.events = append(d.events, event)
	return event
}

// getIncident returns the incident of the last outage of segment that the entry begins, changes or ends.
func (d *derivation) getIncident(segment grid.SegmentIndex) uint64 {
	if incident, isChanged := d.incidents[segment]; isChanged {
		return incident
	}
	return state.GetIncident(d.before.Segment(segment))
}

func (d *derivation) locateSegment(segment grid.SegmentIndex) location {
	return location{
		incident: d.getIncident(segment),
		feeder:   supervisor.GetFeederID(d.model, d.model.Segments[segment].Feeder), element: d.model.SegmentID(segment),
	}
}

// locateSwitch files a tie under the feeder of its dead side.
func (d *derivation) locateSwitch(sw grid.SwitchIndex) location {
	device := &d.model.Switches[sw]
	at := location{feeder: supervisor.GetFeederID(d.model, device.Feeder), element: device.ID}
	for _, segment := range device.Segments {
		if side := d.locateSegment(segment); side.incident > at.incident {
			at.incident, at.feeder = side.incident, side.feeder
		}
	}
	return at
}

func (d *derivation) locatePlan(plan *statepb.Plan) location {
	if plan.FeederId != "" {
		return location{incident: plan.Incident, feeder: plan.FeederId}
	}
	var at location // Earlier releases logged neither.
	for _, step := range plan.Steps {
		if side := d.locateSwitch(grid.SwitchIndex(step.Switch)); at.feeder == "" || side.incident > at.incident {
			at = side
		}
	}
	for _, segment := range state.ConvertIndexes[grid.SegmentIndex](plan.Segments) {
		if served := d.locateSegment(segment); at.incident == 0 && served.incident != 0 {
			at = served
		}
	}
	return location{incident: at.incident, feeder: at.feeder}
}

func (d *derivation) locateTag(tag *statepb.Tag) location {
	if tag.Bus != grid.None {
		return d.locateSegment(d.model.Buses[tag.Bus].Segment)
	}
	return d.locateSwitch(grid.SwitchIndex(tag.Switch))
}

func (d *derivation) compareSwitch(previous, record *statepb.Switch) {
	at := d.locateSwitch(grid.SwitchIndex(record.Index))
	// A neighbour's report of the supply may have ended the incident of both segments already.
	if plan := d.before.ActivePlan(previous.Pending.GetPlan()); plan != nil && at.incident == 0 {
		at.incident = plan.Incident
	}
	if previous.InSequence && at.incident == 0 {
		for _, side := range d.model.Switches[record.Index].Segments {
			at.incident = max(at.incident, d.before.Segment(side).PreviousIncident)
		}
	}
	addChange := func(changed bool, text string) {
		if changed {
			d.addEvent(fenmarkv1.Event_KIND_SWITCH, at, "%s %s", at.element, text)
		}
	}
	addChange(record.Closed != previous.Closed, describeMove(previous, record))
	addChange(previous.InSequence && !record.InSequence && !record.Closed, "locked out")
	addChange(record.Stuck && !previous.Stuck, "is stuck")
	addChange(record.DiskFailed && !previous.DiskFailed, "cannot close, since its controller's disk has failed")
	addChange(record.Local && !previous.Local, "is in local mode")
	addChange(previous.Local && !record.Local, "is in remote mode")
}

func describeMove(previous, record *statepb.Switch) string {
	verb := "opened"
	if record.Closed {
		verb = "closed"
	}
	switch command := previous.Pending; {
	case record.Tripped:
		return "tripped"
	case command != nil && command.Close == record.Closed:
		return fmt.Sprintf("%s under plan %d", verb, command.Plan)
	case record.Closed && (previous.InSequence || record.MovedByAutomation && command == nil):
		return "reclosed"
	case record.Closed || record.Held || record.Inferred != nil:
		return verb + " without a command"
	default:
		return "opened without a command, to isolate a fault"
	}
}

var conditionTexts = map[statepb.Condition]string{
	statepb.Condition_CONDITION_SUSPECT:  "the indications locate a fault in %s",
	statepb.Condition_CONDITION_DOUBTFUL: "contradictory indications suggest a fault in %s",
	statepb.Condition_CONDITION_FAULTED:  "a line test found a fault in %s",
	statepb.Condition_CONDITION_REPAIRED: "%s was reported repaired",
}

func (d *derivation) compareSegment(previous, record *statepb.Segment) {
	index := grid.SegmentIndex(record.Index)
	at := d.locateSegment(index)
	at.incident = cmp.Or(state.GetIncident(record), state.GetIncident(previous))
	d.compareSource(previous, record)
	d.compareSupply(previous, record)
	d.compareIncident(previous, record)
	if previous.Dead && !record.Dead && d.isStillTagged(index, math.MaxInt64) {
		text := "DANGER: %s was energized under a do-not-energize tag"
		if !d.isStillTagged(index, d.dateSupply(index)+supplyDateToleranceMS) {
			text = "DANGER: %s is live under a do-not-energize tag, and has been since before that tag"
		}
		d.addEvent(fenmarkv1.Event_KIND_TAG, at, text, at.element)
	}
	if text, ok := conditionTexts[record.Condition]; ok && record.Condition != previous.Condition {
		d.addEvent(fenmarkv1.Event_KIND_CONDITION, at, text, at.element)
	}
	if record.Dead && record.Held && !previous.Held {
		d.addEvent(fenmarkv1.Event_KIND_CONDITION, at, "%s is held", at.element)
	}
}

// supplyDateToleranceMS exceeds the error of a supply's time that a late report gives.
const supplyDateToleranceMS = 2000

// dateSupply returns the wall time at which the supply of segment that the entry logs began.
func (d *derivation) dateSupply(segment grid.SegmentIndex) int64 {
	for _, correction := range slices.Backward(d.entry.OutageCorrections) {
		if grid.SegmentIndex(correction.Segment) == segment && !correction.Refutes {
			return correction.EndWallMs
		}
	}
	return d.entry.WallMs
}

// isStillTagged reports whether segment carries a do-not-energize tag from no later than the wall time placedByMS, that
// the entry does not release.
func (d *derivation) isStillTagged(segment grid.SegmentIndex, placedByMS int64) bool {
	return d.before.IsSegmentTagged(segment) && slices.ContainsFunc(d.before.Tags(), func(tag *statepb.Tag) bool {
		return tag.Bus != grid.None && !tag.LiveLine && d.model.Buses[tag.Bus].Segment == segment &&
			tag.PlacedWallMs <= placedByMS && !slices.Contains(d.entry.RemovedIds, tag.Id)
	})
}

func (d *derivation) comparePlan(previous, plan *statepb.Plan) {
	at := d.locatePlan(plan)
	for _, step := range plan.Steps {
		isSameFailure := func(other *statepb.Step) bool { return other.Switch == step.Switch && other.Failure == step.Failure }
		if step.Failure != "" && !slices.ContainsFunc(previous.GetSteps(), isSameFailure) {
			d.addEvent(fenmarkv1.Event_KIND_PLAN, at, "plan %d: %s failed: %s", plan.Id, advice.NameStep(d.model, step), step.Failure)
		}
	}
	name := fmt.Sprintf("%s plan %d", enumname.FormatKeyword(plan.Purpose.String()), plan.Id)
	stateName := enumname.FormatKeyword(strings.TrimPrefix(plan.State.String(), "PLAN_"))
	switch steps := d.describeSteps(plan); {
	case plan.State >= statepb.PlanState_PLAN_STATE_APPLIED:
		d.addEvent(fenmarkv1.Event_KIND_PLAN, at, "%s %s", name, stateName)
	case plan.State != previous.GetState():
		d.addEvent(fenmarkv1.Event_KIND_PLAN, at, "%s %s: %s", name, stateName, steps)
	case steps != "" && steps != d.describeSteps(previous):
		d.addEvent(fenmarkv1.Event_KIND_PLAN, at, "%s amended: %s", name, steps)
	}
}

func (d *derivation) describeSteps(plan *statepb.Plan) string {
	texts := make([]string, len(plan.Steps))
	for i, step := range plan.Steps {
		texts[i] = advice.NameStep(d.model, step)
	}
	return strings.Join(texts, ", ")
}

func (d *derivation) compareTags() {
	addChange := func(tag *statepb.Tag, change string) {
		at := d.locateTag(tag)
		d.addEvent(fenmarkv1.Event_KIND_TAG, at, "tag %d of %s on %s %s", tag.Id, tag.Holder, at.element, change)
	}
	for _, tag := range d.entry.Tags {
		switch previous := d.before.Tag(tag.Id); {
		case tag.Confirmed:
			addChange(tag, "confirmed")
		case previous == nil:
			addChange(tag, "placed")
		default:
			addChange(tag, "must be confirmed again")
		}
	}
	for _, id := range d.entry.RemovedIds {
		if tag := d.before.Tag(id); tag != nil {
			addChange(tag, "released")
		}
	}
}
