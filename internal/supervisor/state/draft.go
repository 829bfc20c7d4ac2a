package state

import (
	"cmp"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/util/memory"
)

// Draft is the leader's view: the committed state plus everything it has
// proposed or is about to propose. Each change takes effect at once and is
// added to the next entry.
type Draft struct {
	*State
	// OnRefusedLowering, unless nil, is told of each update that LowerVerdict refuses.
	OnRefusedLowering func(grid.SegmentIndex)

	now   time.Duration
	entry *statepb.Entry
	// segmentLog adds the segments' records to entry.
	segmentLog segmentLog
	// unloggedReference and unloggedStepMS are the arguments of PutWallReference and SetUnloggedClockStep.
	unloggedReference *statepb.TimeAnchor
	unloggedStepMS    int64
	// planIndexes holds the index in entry.Plans of each plan there. Its earlier versions are nil.
	planIndexes map[uint64]int
	// writes holds the changes since the last of readEpochCount calls of StartReads. It is nil before the first.
	writes         *accessSet
	readEpochCount uint64
}

// NewDraft starts from committed, which must hold the leader's whole log. tables may be nil.
func NewDraft(committed *State, tables *memory.Recycler) *Draft {
	return &Draft{
		State: committed.clone(tables), entry: &statepb.Entry{}, planIndexes: map[uint64]int{},
		segmentLog: newSegmentLog(committed.Model, tables),
	}
}

// Begin sets the clocks and the log index for the changes that follow.
func (d *Draft) Begin(now time.Duration, wall time.Time, index uint64) {
	d.now, d.wallMS, d.Version = now, wall.UnixMilli(), index
	d.writes.addAll()
}

// WallMS returns the wall time given to Begin, in Unix milliseconds.
func (d *Draft) WallMS() int64 { return d.wallMS }

// GetOutageAge returns the wall time since a dead segment was logged as dead.
func (d *Draft) GetOutageAge(record *statepb.Segment) time.Duration {
	return time.Duration(d.wallMS-record.DeadSinceWallMs) * time.Millisecond
}

// AdvanceLogTime makes the present log time at least logTime.
func (d *Draft) AdvanceLogTime(logTime time.Duration) {
	d.logTime, d.logTimeAt = max(logTime, d.LogTime(d.now)), d.now
	d.writes.addAll()
}

// PutTimeAnchor ties the present log time to the result of readClocks, once for each entry.
func (d *Draft) PutTimeAnchor(readClocks func() []*statepb.ClockReading) {
	if d.entry.TimeAnchor == nil {
		d.timeAnchor = &statepb.TimeAnchor{LogTimeMs: uint64(d.LogTime(d.now).Milliseconds()), WallMs: d.wallMS, Clocks: readClocks()}
		d.entry.TimeAnchor = d.timeAnchor
	}
}

// HasChanges reports whether the next entry holds a record.
func (d *Draft) HasChanges() bool {
	e := d.entry // Its size is a sum over every record, and these are the frequent ones.
	return len(e.Switches)+len(e.Observations)+len(e.Segments)+len(e.Plans) > 0 || e.SizeVT() > 0
}

// editEntry returns the next entry for a change that no ReadSet tracks.
func (d *Draft) editEntry() *statepb.Entry {
	d.writes.addAll()
	return d.entry
}

// Propose passes the encoded next entry to propose. If that fails, the changes
// stay in the next entry.
func (d *Draft) Propose(propose func(data []byte) error) error {
	entry := *d.entry
	entry.Plans = slices.DeleteFunc(slices.Clone(entry.Plans), func(plan *statepb.Plan) bool { return plan == nil })
	entry.Format, entry.WallMs, entry.LastId = Format, d.wallMS-d.unloggedStepMS, d.lastID
	entry.WallReference = d.unloggedReference
	entry.ModelDigest = d.ModelDigest()
	entry.LogTimeMs = uint64(d.LogTime(d.now).Milliseconds())
	data, err := entry.MarshalVT()
	if err != nil {
		return err
	}
	if err := propose(data); err != nil {
		return err
	}
	d.entry, d.unloggedReference = &statepb.Entry{}, nil
	clear(d.planIndexes)
	return nil
}

// AllocateID returns a new id for an incident, plan, tag or failed test.
func (d *Draft) AllocateID() uint64 {
	d.lastID++
	return d.lastID
}

// SkipIDs leaves the next count ids unused.
func (d *Draft) SkipIDs(count uint64) { d.lastID += count }

// UpdateSwitch changes the record of sw. update may replace, but not mutate, nested messages.
func (d *Draft) UpdateSwitch(sw grid.SwitchIndex, update func(*statepb.Switch)) {
	record := d.switches.copyRecord(sw)
	update(&record)
	d.putSwitch(&record)
	d.writes.addSwitch(sw)
	// History lists every move and command, so only other changes are merged.
	if count := len(d.entry.Switches); count > 0 {
		if last := d.entry.Switches[count-1]; last.Index == record.Index && last.Closed == record.Closed && last.Pending == record.Pending {
			d.entry.Switches = d.entry.Switches[:count-1]
		}
	}
	d.entry.Switches = append(d.entry.Switches, &record)
}

// UpdateSegment changes the record of segment, under the same rule as UpdateSwitch. It lowers no verdict.
func (d *Draft) UpdateSegment(segment grid.SegmentIndex, update func(*statepb.Segment)) {
	d.LowerVerdict(segment, nil, update)
}

// UpdateFeeder changes the record of feeder.
func (d *Draft) UpdateFeeder(feeder grid.FeederIndex, update func(*statepb.Feeder)) {
	record := d.feeders[feeder]
	update(&record)
	d.putFeeder(&record)
	d.editEntry().Feeders = append(d.entry.Feeders, &record)
}

// UpdatePolicy changes the system-wide settings.
func (d *Draft) UpdatePolicy(update func(*statepb.Policy)) {
	d.policy = d.policy.CloneVT()
	update(d.policy)
	d.editEntry().Policy = d.policy
}

// PutPlan stores plan, which the caller must not change afterwards, and sets its version.
func (d *Draft) PutPlan(plan *statepb.Plan) {
	plan.Version = d.Version
	d.setPlanLocation(plan)
	if d.writes != nil {
		d.writes.addPlanWrite(d.activePlans[plan.Id], plan)
	}
	d.putPlan(plan)
	if index, exists := d.planIndexes[plan.Id]; exists {
		d.entry.Plans[index] = nil
	}
	d.planIndexes[plan.Id] = len(d.entry.Plans)
	d.entry.Plans = append(d.entry.Plans, plan)
}

// setPlanLocation gives plan a feeder and an incident, unless it has them. By the time that it ends, its segments are live and show neither.
func (d *Draft) setPlanLocation(plan *statepb.Plan) {
	if plan.Incident != 0 {
		return
	}
	segments := ConvertIndexes[grid.SegmentIndex](plan.Segments)
	var tieSides []grid.SegmentIndex
	for _, step := range plan.Steps {
		if device := &d.Model.Switches[step.Switch]; device.NormallyOpen {
			tieSides = append(tieSides, device.Segments[:]...)
		} else {
			segments = append(segments, device.Segments[:]...)
		}
	}
	segments = slices.DeleteFunc(append(segments, tieSides...), func(segment grid.SegmentIndex) bool { return d.Model.Segments[segment].Feeder == grid.None })
	if len(segments) > 0 {
		segment := segments[max(0, slices.IndexFunc(segments, d.IsDead))]
		plan.Incident = GetIncident(d.Segment(segment))
		plan.FeederId = cmp.Or(plan.FeederId, d.Model.Feeders[d.Model.Segments[segment].Feeder].ID)
	}
}

// AddOutageCorrection logs correction for the history.
func (d *Draft) AddOutageCorrection(correction statepb.OutageCorrection) {
	correction.RecordCount = uint32(len(d.entry.Segments))
	d.entry.OutageCorrections = append(d.entry.OutageCorrections, &correction)
}

// GetOutageStartMS returns the wall time from which the history counts the outage of a dead segment.
func GetOutageStartMS(record *statepb.Segment) int64 {
	return record.DeadSinceWallMs + record.OutageOffsetMs
}

// PutTag stores tag.
func (d *Draft) PutTag(tag *statepb.Tag) {
	d.putTag(tag)
	d.editEntry().Tags = append(d.entry.Tags, tag)
}

// PutFailedTest stores test.
func (d *Draft) PutFailedTest(test *statepb.FailedTest) {
	d.putFailedTest(test)
	d.editEntry().FailedTests = append(d.entry.FailedTests, test)
}

// Remove deletes the tag or failed test with that id for good.
func (d *Draft) Remove(id uint64) {
	d.remove(id)
	d.editEntry().RemovedIds = append(d.entry.RemovedIds, id)
}

// PutReceipt stores the receipt of an operator write.
func (d *Draft) PutReceipt(receipt *statepb.Receipt) {
	d.putReceipt(receipt)
	d.editEntry().Receipts = append(d.entry.Receipts, receipt)
}
