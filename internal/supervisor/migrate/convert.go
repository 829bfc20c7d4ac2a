package migrate

import (
	"fmt"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// Outcome is the state under the next model.
type Outcome struct {
	// Entry holds the model and every record. It may be logged only if there is no obstacle.
	Entry            *statepb.Entry
	Notes, Obstacles []string
}

type conversion struct {
	*Change
	Outcome
	base, next *grid.Model
	current    *state.State
	index      uint64
	// hasNewController is set by convertSwitches.
	hasNewController bool
}

// Convert translates current, whose model must be Base, for the log entry at index.
func (change *Change) Convert(current *state.State, index uint64) Outcome {
	snapshot := current.Snapshot()
	c := &conversion{Change: change, base: change.Base.Model, next: change.Next.Model, current: current, index: index}
	c.Entry = &statepb.Entry{
		Format: state.Format, LogTimeMs: snapshot.LogTimeMs, WallMs: snapshot.WallMs, LastId: snapshot.LastId,
		PrunedVersion: snapshot.PrunedVersion, SecuredVersion: snapshot.SecuredVersion, Receipts: slices.Clone(snapshot.Receipts), TimeAnchor: snapshot.TimeAnchor,
		Model: c.Next.Record, ModelDigest: c.Next.Record.Digest,
	}
	c.convertSwitches()
	if c.findObstacles(); len(c.Obstacles) > 0 {
		return Outcome{Obstacles: c.Obstacles}
	}
	for i := range c.next.Segments {
		c.Entry.Segments = append(c.Entry.Segments, c.mergeSegments(grid.SegmentIndex(i)))
	}
	c.convertModes()
	for _, plan := range snapshot.Plans {
		c.convertPlan(plan)
	}
	for _, tag := range snapshot.Tags {
		c.convertTag(tag)
	}
	for _, test := range snapshot.FailedTests {
		c.convertFailedTest(test)
	}
	return c.Outcome
}

func (c *conversion) addNote(format string, arguments ...any) {
	c.Notes = append(c.Notes, fmt.Sprintf(format, arguments...))
}

func (c *conversion) convertSwitches() {
	for i := range c.next.Switches {
		device, record := &c.next.Switches[i], &statepb.Switch{}
		earlier, exists := c.base.SwitchByID[device.ID]
		switch {
		case !device.Remote && exists && !c.base.Switches[earlier].Remote && c.base.Switches[earlier].NormallyOpen == device.NormallyOpen:
			record = c.current.Switch(earlier).CloneVT() // It may have tripped, or been moved by hand.
		case !device.Remote:
			record.Closed = !device.NormallyOpen
		case exists && c.base.Switches[earlier].Remote:
			record = c.current.Switch(earlier).CloneVT()
			if record.Pending != nil {
				record.Pending.Energizes = c.listSuccessors(record.Pending.Energizes)
			}
			c.convertEvents(earlier, grid.SwitchIndex(i), record)
		default:
			// If it turns out to be open against its normal position, a crew left it so.
			record.Unverified, record.Held, c.hasNewController = true, !device.NormallyOpen, true
			c.addNote("switch %q is in doubt until its controller reports; run `fenmark admin provision` for its key", device.ID)
		}
		record.Index = int32(i)
		c.Entry.Switches = append(c.Entry.Switches, record)
	}
}

// convertEvents keeps the events of a switch unless a segment beside it is reshaped, whose outages are then numbered anew.
func (c *conversion) convertEvents(earlier, sw grid.SwitchIndex, record *statepb.Switch) {
	before, after := c.base.Switches[earlier].Segments, c.next.Switches[sw].Segments
	for side, segment := range after {
		if c.isReshaped[segment] || !slices.Contains(c.predecessors[segment], before[side]) {
			record.Cabinet, record.Sequence = 0, 0
		}
	}
	if record.Cabinet != 0 {
		c.Entry.Observations = append(c.Entry.Observations, state.EncodeObservation(sw, c.current.Observation(earlier), true))
	}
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
			record = c.current.Feeder(earlier).CloneVT()
		}
		record.Index = int32(i)
		mode := max(c.current.SystemMode(), state.Mode(record.Mode), state.Mode(policy.SubstationModes[c.next.Sources[feeder.Source].Substation]))
		if inherited := c.findStrictestMode(feeder); inherited > mode {
			record.Mode = int32(inherited)
			c.addNote("feeder %q takes the more restrictive mode of segments that it gains", feeder.ID)
		}
		c.Entry.Feeders = append(c.Entry.Feeders, record)
	}
}

func (c *conversion) findStrictestMode(feeder *grid.Feeder) (mode state.Mode) {
	for _, segment := range feeder.Segments {
		for _, earlier := range c.predecessors[segment] {
			mode = max(mode, c.current.SegmentMode(earlier))
		}
	}
	return mode
}

// convertPlan drops the steps of removed switches, which only a finished plan can have.
func (c *conversion) convertPlan(plan *statepb.Plan) {
	plan = plan.CloneVT()
	plan.Segments = c.listSuccessors(plan.Segments)
	for _, step := range plan.Steps {
		step.Switch = int32(c.switches[step.Switch])
	}
	plan.Steps = slices.DeleteFunc(plan.Steps, func(step *statepb.Step) bool { return step.Switch == grid.None })
	c.Entry.Plans = append(c.Entry.Plans, plan)
}

// convertTag keeps a tag on its element, and copies it to the other successors of its segment.
func (c *conversion) convertTag(earlier *statepb.Tag) {
	tag := earlier.CloneVT()
	c.Entry.Tags = append(c.Entry.Tags, tag)
	if earlier.Bus == grid.None {
		tag.Switch = int32(c.switches[earlier.Switch])
		return
	}
	tag.Bus = int32(c.buses[earlier.Bus])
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

// convertFailedTest keeps a test on the successors of its segments. If the events that would
// narrow it are lost, or its switch is, it counts as having reached them all.
func (c *conversion) convertFailedTest(test *statepb.FailedTest) {
	test = test.CloneVT()
	test.Segments, test.Certain = c.listSuccessors(test.Segments), c.listSuccessors(test.Certain)
	if test.Switch = int32(c.switches[test.Switch]); slices.ContainsFunc(state.ConvertIndexes[grid.SegmentIndex](test.Segments), c.losesEvents) {
		test.Certain, test.CabinetMs = test.Segments, 0
	}
	c.Entry.FailedTests = append(c.Entry.FailedTests, test)
}

// losesEvents reports that segment, or one beside it, is reshaped.
func (c *conversion) losesEvents(segment grid.SegmentIndex) bool {
	return c.isReshaped[segment] || slices.ContainsFunc(c.next.Segments[segment].Switches, func(sw grid.SwitchIndex) bool {
		return c.isReshaped[c.next.Switches[sw].Across(segment)]
	})
}
