package modelchange

import (
	"cmp"
	"fmt"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/topology"
)

// Outcome is the state under the next model.
type Outcome struct {
	// Entry holds the model and every record. It may be logged only if there is no obstacle.
	Entry            *statepb.Entry
	Notes, Obstacles []string
}

type conversion struct {
	// gainingFeeders holds the ids of the feeders that gain reclosing, and walker is for base.
	// gainsReclosing sets both.
	gainingFeeders map[string]bool
	walker         *topology.Walker

	*Change
	Outcome
	base, next *grid.Model
	current    *state.State
	events     EventReader
	index      uint64
	// hasNewController is set by convertSwitches.
	hasNewController bool
	// mayGainController marks the switches of next that may newly be the device of a removed controller.
	mayGainController map[grid.SwitchIndex]bool
	// tests replaces the failed tests of current, by id.
	tests map[uint64]*statepb.FailedTest
	// isRecounted marks the dead segments of base whose counts may read a switch with changed equipment.
	// sensorVerdicts holds the least verdict that such a change leaves them.
	isRecounted    map[grid.SegmentIndex]bool
	sensorVerdicts map[grid.SegmentIndex]statepb.Restriction_Verdict
}

// EventReader answers from the events that a change of the model may drop. Its indexes are those of Base.
type EventReader interface {
	// ListTestExtents returns the failed tests around seeds, each with the extent that the events give it.
	ListTestExtents(seeds []grid.SegmentIndex) []*statepb.FailedTest
	// ListPendingPassages returns the switches whose events may yet show a lateral incident.
	ListPendingPassages() []grid.SwitchIndex
	// GetClearTime returns the present log time if no sign of a supply of the dead segment awaits its proof, or else 0.
	GetClearTime(segment grid.SegmentIndex) uint64
	// GetLogTimeMS returns the present log time, rounded up.
	GetLogTimeMS() uint64
}

// Convert translates current, whose model must be Base, for the log entry at index.
func (change *Change) Convert(current *state.State, index uint64, events EventReader) Outcome {
	snapshot := current.Snapshot()
	c := &conversion{Change: change, base: change.Base.Model, next: change.Next.Model, current: current, index: index,
		events: events}
	c.Entry = &statepb.Entry{
		Format: state.Format, LogTimeMs: snapshot.LogTimeMs, WallMs: snapshot.WallMs, LastId: snapshot.LastId,
		PrunedVersion: snapshot.PrunedVersion, SecuredVersion: snapshot.SecuredVersion, Receipts: slices.Clone(snapshot.Receipts), TimeAnchor: snapshot.TimeAnchor,
		Model: c.Next.Record, ModelDigest: c.Next.Record.Digest, ExpiredKeys: snapshot.ExpiredKeys,
	}
	c.mayGainController, c.Obstacles = map[grid.SwitchIndex]bool{}, slices.Clone(change.ambiguities)
	c.findChangedSensors()
	c.readEvents()
	c.convertSwitches()
	c.checkAllowances()
	if c.findObstacles(); len(c.Obstacles) > 0 {
		return Outcome{Obstacles: c.Obstacles}
	}
	for i := range c.next.Segments {
		c.Entry.Segments = append(c.Entry.Segments, c.mergeSegments(grid.SegmentIndex(i)))
	}
	c.convertModes()
	c.recordRemovedControllers()
	c.convertReturns()
	c.convertSources()
	c.convertOrders()
	for _, plan := range snapshot.Plans {
		c.convertPlan(plan)
	}
	for _, tag := range snapshot.Tags {
		c.convertTag(tag)
	}
	for _, incident := range snapshot.LateralIncidents {
		c.convertLateralIncident(incident)
	}
	for _, test := range snapshot.FailedTests {
		c.convertFailedTest(test)
	}
	return c.Outcome
}

func (c *conversion) addNote(format string, arguments ...any) {
	c.Notes = append(c.Notes, fmt.Sprintf(format, arguments...))
}

// readEvents reads the changed feeders, and the segments beyond their ties, since their events may mean something else
// in the next model.
func (c *conversion) readEvents() {
	var seeds []grid.SegmentIndex
	for segment := range grid.SegmentIndex(len(c.base.Segments)) {
		// The events around a restored segment still bear on the dead ones of the same trip.
		if slices.ContainsFunc(c.base.Segments[segment].Switches, func(sw grid.SwitchIndex) bool {
			return (c.current.IsDead(segment) || len(c.current.Observation(sw).Events) > 1) && c.isSwitchAffected(int32(sw))
		}) {
			seeds = append(seeds, segment)
		}
	}
	dropsEvents := slices.Contains(c.isReshaped, true)
	for _, sw := range c.events.ListPendingPassages() {
		if dropsEvents && c.isSwitchAffected(int32(sw)) {
			c.addObstacle("fault current has just passed switch %q, and its reports are still arriving; try again in a few seconds", c.base.Switches[sw].ID)
		}
	}
	c.tests = map[uint64]*statepb.FailedTest{}
	for _, test := range c.events.ListTestExtents(seeds) {
		c.tests[test.Id] = test
	}
}

func (c *conversion) convertSwitches() {
	for i := range c.next.Switches {
		device, record := &c.next.Switches[i], &statepb.Switch{}
		earlier := c.earlierSwitches[i]
		exists := earlier != grid.None
		if exists {
			record = c.current.Switch(earlier).CloneVT()
			record.Replaced = nil // Its outage numbers may shift.
			c.recordEarlierEquipment(&c.base.Switches[earlier], device, record)
		}
		c.convertReclosing(device, record)
		switch wasRemote := exists && c.base.Switches[earlier].Remote; {
		case device.Remote && wasRemote:
			if record.Pending != nil {
				record.Pending.Energizes = c.listSuccessors(record.Pending.Energizes)
			}
			c.convertEvents(earlier, grid.SwitchIndex(i), record)
		case device.Remote && exists:
			c.addController(device, record)
		case device.Remote:
			// If it turns out to be open against its normal position, a crew left it so.
			record.Unverified, record.Held, c.hasNewController = true, !device.NormallyOpen, true
			c.addNote("switch %q is in doubt until its controller reports; run `fenmark admin provision` for its key", device.ID)
		case !exists:
			record.Closed = !device.NormallyOpen
		case wasRemote:
			c.removeController(device, record)
		case record.Closed == device.NormallyOpen && c.base.Switches[earlier].NormallyOpen != device.NormallyOpen:
			c.addNote("switch %q keeps its recorded position, which is no longer its normal one; mark it once a crew has moved it", device.ID)
		}
		record.Index = int32(i)
		c.Entry.Switches = append(c.Entry.Switches, record)
	}
}

// addController keeps the recorded position of a switch as a sighting, which its first report replaces. An open one is in doubt until then.
func (c *conversion) addController(device *grid.Switch, record *statepb.Switch) {
	record.Inferred = cmp.Or(record.Inferred, &statepb.Sighting{ByPerson: true, LogTimeMs: c.Entry.LogTimeMs})
	record.Unverified, c.hasNewController = !record.Closed, true
	record.OpenMark = statepb.Switch_OPEN_MARK_UNSPECIFIED
	c.addNote("switch %q keeps its recorded position until its controller reports; run `fenmark admin provision` for its key", device.ID)
}

// removeController clears what only a controller reports. A switch whose position has never been recorded takes its normal one.
func (c *conversion) removeController(device *grid.Switch, record *statepb.Switch) {
	if record.Unverified && record.Inferred == nil {
		record.Closed = !device.NormallyOpen
		record.Held = record.Held && !record.Closed
		c.addNote("the position of switch %q is in doubt, and now counts as its normal one; mark it if that is wrong", device.ID)
	}
	record.Cabinet, record.Sequence, record.Boot, record.FromLossOffset, record.ToLossOffset = 0, 0, 0, 0, 0
	record.ClosedByOrder, record.Silent = false, false
	record.Unverified, record.UnverifiedUntilMs, record.WitnessInDoubt, record.Local, record.Stuck, record.DiskFailed = false, 0, false, false, false, false
}

// convertEvents keeps the events of a switch unless a segment beside it is reshaped. It then keeps the last, with that segment's new outage
// number, so that the record goes on. If that event is out of date, or the switch has moved to another segment, its record starts anew.
func (c *conversion) convertEvents(earlier, sw grid.SwitchIndex, record *statepb.Switch) {
	before, after := c.base.Switches[earlier].Segments, c.next.Switches[sw].Segments
	observation, offsets := *c.current.Observation(earlier), [2]*uint32{&record.FromLossOffset, &record.ToLossOffset}
	for side, segment := range after {
		switch {
		case len(observation.Events) == 0:
		case !slices.Contains(c.predecessors[segment], before[side]):
			observation.Events = nil
		case c.isReshaped[segment]:
			last, logged := observation.Events[len(observation.Events)-1], c.current.Segment(before[side])
			if observation.Events = nil; last.Live[side] != logged.Dead && last.LossCounts[side] == getLatestOutage(logged) {
				shift := getLatestOutage(c.current.Segment(c.predecessors[segment][0])) - last.LossCounts[side]
				last.LossCounts[side] += shift
				*offsets[side] += shift
				observation.Events = append(observation.Events, last)
			}
		}
	}
	if len(observation.Events) < len(c.current.Observation(earlier).Events) {
		record.ClosedSinceMs = 0
	}
	if len(observation.Events) == 0 {
		record.Cabinet = 0
		return
	}
	c.Entry.Observations = append(c.Entry.Observations, state.EncodeObservation(sw, &observation, true))
}

func (c *conversion) convertModes() {
	earlierPolicy := c.current.Policy()
	policy := earlierPolicy.CloneVT()
	policy.GrantVersion, policy.SubstationModes = c.index, make([]int32, len(c.next.Substations))
	for earlier, mode := range earlierPolicy.SubstationModes {
		if later, exists := c.next.SubstationByID[c.base.Substations[earlier].ID]; exists {
			policy.SubstationModes[later] = mode
		}
	}
	if c.hasNewController {
		policy.UnprovedFrom = 0 // Its switch is unverified whatever the log holds.
	}
	c.Entry.Policy = policy
	for i := range c.next.Feeders {
		feeder, record := &c.next.Feeders[i], &statepb.Feeder{}
		if earlier, exists := c.base.FeederByID[feeder.ID]; exists {
			if record = c.current.Feeder(earlier).CloneVT(); record.LastLoad != nil {
				// A measurement is of power, so a higher nominal load lowers its scale.
				if earlierKVA, laterKVA := c.base.SumNominalKVA(earlier), c.next.SumNominalKVA(grid.FeederIndex(i)); laterKVA > earlierKVA {
					record.LastLoad.Scale *= earlierKVA / laterKVA
				}
			}
		}
		record.Index = int32(i)
		if inherited := mergeModes(state.Mode(record.Mode), c.findStrictestMode(feeder)); inherited > max(state.Mode(record.Mode), state.Automatic) {
			record.Mode = int32(inherited)
			c.addNote("feeder %q takes the more restrictive mode of segments that it gains", feeder.ID)
		}
		c.Entry.Feeders = append(c.Entry.Feeders, record)
	}
}

// mergeModes returns the least restrictive single mode that allows no move which a or b forbids.
func mergeModes(a, b state.Mode) state.Mode {
	if min(a, b) == state.Advisory && max(a, b) == state.SupplyOnly {
		return state.Disabled
	}
	return max(a, b)
}

// findStrictestMode returns the most restrictive own mode of the feeders, and of the other substations, to which the segments
// of feeder belonged. The modes of the system and of its own substation still apply, and can be lifted separately.
func (c *conversion) findStrictestMode(feeder *grid.Feeder) (mode state.Mode) {
	substationID, substationModes := c.next.Substations[c.next.Sources[feeder.Source].Substation].ID, c.current.Policy().SubstationModes
	for _, segment := range feeder.Segments {
		for _, earlier := range c.predecessors[segment] {
			earlierFeeder := c.base.Segments[earlier].Feeder
			if earlierFeeder == grid.None {
				continue
			}
			mode = mergeModes(mode, state.Mode(c.current.Feeder(earlierFeeder).Mode))
			if substation := c.base.Sources[c.base.Feeders[earlierFeeder].Source].Substation; int(substation) < len(substationModes) && c.base.Substations[substation].ID != substationID {
				mode = mergeModes(mode, state.Mode(substationModes[substation]))
			}
		}
	}
	return mode
}

// convertPlan moves the steps of removed switches, which only a finished plan can have, to RemovedSteps.
func (c *conversion) convertPlan(plan *statepb.Plan) {
	plan = plan.CloneVT()
	if plan.State < statepb.PlanState_PLAN_STATE_APPLIED && slices.ContainsFunc(plan.Pickups, c.hasCustomerCountChanged) {
		plan.Version = c.index // An approval of the earlier version did not see this load.
	}
	plan.Segments, plan.Pickups, plan.ApprovedPickups = c.listSuccessors(plan.Segments), c.listSuccessors(plan.Pickups), c.listSuccessors(plan.ApprovedPickups)
	slices.Sort(plan.Pickups)
	slices.Sort(plan.ApprovedPickups)
	var kept []*statepb.Step
	for _, step := range plan.Steps {
		id := c.base.Switches[step.Switch].ID
		if step.Switch = int32(c.switches[step.Switch]); step.Switch != grid.None {
			kept = append(kept, step)
			continue
		}
		plan.RemovedSteps = append(plan.RemovedSteps,
			&statepb.RemovedStep{SwitchId: id, Index: uint32(len(kept)), Step: step})
		if step.State == statepb.StepState_STEP_STATE_FAILED {
			plan.FailedMs = 0 // The remaining steps must not make it applied.
		}
	}
	plan.Steps = kept
	c.Entry.Plans = append(c.Entry.Plans, plan)
}

// hasCustomerCountChanged reports that a successor of the earlier segment has another number of customers. A change of its load is an obstacle.
func (c *conversion) hasCustomerCountChanged(segment int32) bool {
	earlier := &c.base.Segments[segment]
	return slices.ContainsFunc(c.successors[segment], func(successor grid.SegmentIndex) bool {
		return c.next.Segments[successor].Customers != earlier.Customers
	})
}

// convertTag keeps a tag on its element, and copies it to the other successors of its segment.
func (c *conversion) convertTag(earlier *statepb.Tag) {
	tag := earlier.CloneVT()
	c.Entry.Tags = append(c.Entry.Tags, tag)
	if earlier.Bus == grid.None {
		if tag.Switch = int32(c.switches[earlier.Switch]); c.next.Switches[tag.Switch].Remote && !c.base.Switches[earlier.Switch].Remote {
			tag.Version, tag.Confirmed = c.index, false
			c.addNote("tag %d of %q must be confirmed again, since its switch gains a controller; keep its crew clear until then", tag.Id, tag.Holder)
		} else if c.mayGainController[grid.SwitchIndex(tag.Switch)] {
			tag.Version, tag.Confirmed = c.index, false
			c.addNote("tag %d of %q must be confirmed again, since a removed controller may be connected to its switch; "+
				"keep its crew clear until then", tag.Id, tag.Holder)
		}
		return
	}
	tag.Bus, tag.OpenFuses = int32(c.buses[earlier.Bus]), nil
	for _, fuse := range earlier.OpenFuses {
		if c.switches[fuse] != grid.None {
			tag.OpenFuses = append(tag.OpenFuses, int32(c.switches[fuse]))
		}
	}
	if c.gainsSwitch(c.base.Buses[earlier.Bus].Segment, c.next.Buses[tag.Bus].Segment) {
		tag.Version, tag.Confirmed = c.index, false
		c.addNote("tag %d of %q must be confirmed again, since its segment gains a switch; keep its crew clear until then", tag.Id, tag.Holder)
	} else if c.gainsReclosing(earlier, c.next.Buses[tag.Bus].Segment) {
		tag.Version, tag.Confirmed = c.index, false
		c.addNote("tag %d of %q must be confirmed again, since a feeder that could supply it gains reclosing; "+
			"keep its crew clear until then", tag.Id, tag.Holder)
	}
	for _, successor := range c.successors[c.base.Buses[earlier.Bus].Segment] {
		if successor == c.next.Buses[tag.Bus].Segment {
			continue
		}
		c.Entry.LastId++
		duplicate := tag.CloneVT()
		duplicate.Id, duplicate.Bus = c.Entry.LastId, int32(c.next.Segments[successor].Buses[0])
		duplicate.Version, duplicate.Confirmed = c.index, false
		c.Entry.Tags = append(c.Entry.Tags, duplicate)
		c.addNote("tag %d of %q is copied to segment %q", tag.Id, tag.Holder, c.next.SegmentID(successor))
	}
}

// gainsSwitch reports that later has a boundary switch, or a controller, which earlier lacked. That has witnessed no tag.
func (c *conversion) gainsSwitch(earlier, later grid.SegmentIndex) bool {
	return slices.ContainsFunc(c.next.Segments[later].Switches, func(sw grid.SwitchIndex) bool {
		return !slices.ContainsFunc(c.base.Segments[earlier].Switches, func(kept grid.SwitchIndex) bool {
			return c.switches[kept] == sw && (c.base.Switches[kept].Remote || !c.next.Switches[sw].Remote)
		})
	})
}

// convertFailedTest keeps a test on the successors of its segments.
func (c *conversion) convertFailedTest(logged *statepb.FailedTest) {
	earlier := cmp.Or(c.tests[logged.Id], logged)
	test := earlier.CloneVT()
	test.Segments, test.Certain = c.listSuccessors(test.Segments), c.listSuccessors(test.Certain)
	test.Passed = slices.DeleteFunc(c.listSuccessors(test.Passed), func(segment int32) bool {
		return slices.ContainsFunc(c.predecessors[segment], func(part grid.SegmentIndex) bool {
			return slices.Contains(earlier.Segments, int32(part)) && !slices.Contains(earlier.Passed, int32(part))
		})
	})
	if len(test.Segments) == 0 {
		return
	}
	if test.Switch != grid.None {
		test.Switch = int32(c.switches[test.Switch])
	}
	if test.Switch != grid.None { // The adjacent segment comes first.
		first := slices.IndexFunc(test.Segments, func(segment int32) bool {
			return slices.Contains(c.successors[earlier.Segments[0]], grid.SegmentIndex(segment)) && slices.Contains(c.next.Segments[segment].Switches, grid.SwitchIndex(test.Switch))
		})
		if first > 0 {
			test.Segments[0], test.Segments[first] = test.Segments[first], test.Segments[0]
		} else if first < 0 && slices.ContainsFunc(test.Segments, func(segment int32) bool { return c.isReshaped[segment] }) {
			test.Switch = grid.None
		}
	}
	if test.Switch == grid.None || c.Entry.Switches[test.Switch].Cabinet == 0 {
		test.CabinetMs = 0
	}
	c.Entry.FailedTests = append(c.Entry.FailedTests, test)
}
