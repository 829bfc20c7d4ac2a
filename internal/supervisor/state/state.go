// Package state holds the supervisor's replicated state: switch positions,
// unresolved commands, outages, plans, tags and modes.
//
// Every replica applies committed entries to one State. The leader also keeps a
// Draft: a copy that includes its uncommitted proposals. Records returned by
// accessors are read-only.
package state

import (
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/util/memory"
	"fenmark.example/fenmark/internal/zone"
)

// Never is a local time before every event.
const Never = time.Duration(math.MinInt64 / 4)

// Retention limits, which bound the snapshot.
const (
	maxFinishedPlans = 10_000
	maxReceipts      = 10_000
)

type receiptKey struct{ caller, key string }

// State is the result of a prefix of the log.
type State struct {
	Model *grid.Model
	// Version is the index of the last entry applied.
	Version uint64
	// Laterals indexes the ordinary laterals of Model.
	Laterals zone.LateralIndex

	modelRecord *statepb.Model
	partial     *partialSnapshot
	// snapshotBytes is the length of the last result of EncodeSnapshot.
	snapshotBytes int
	// reads is nil, except in the view of a ReadTracker.
	reads *accessSet

	logTime                   time.Duration
	logTimeAt                 time.Duration // the local time at which logTime was recorded
	timeAnchor, wallReference *statepb.TimeAnchor
	wallMS                    int64
	lastID                    uint64
	// reliedVersion is the last entry with a receipt, a tag or an applied plan.
	reliedVersion uint64

	switches     switchTable
	observations []*estimate.Observation
	segments     []statepb.Segment
	feeders      []statepb.Feeder
	policy       *statepb.Policy

	activePlans   map[uint64]*statepb.Plan
	finishedPlans []*statepb.Plan // ascending by version
	orders        orderTable
	prunedVersion uint64
	tags          map[uint64]*statepb.Tag
	failedTests   map[uint64]*statepb.FailedTest
	receipts      []*statepb.Receipt
	expiredKeys   keyFilter

	lateralIncidents map[uint64]*statepb.LateralIncident

	// Indexes derived from the records above.
	maxFeederGrantVersion uint64
	lostSourceCount       int
	unprovedOpenCount     int
	restrictedFeederCount int // with an own mode other than Automatic
	deadSegments          segmentSet
	planBySwitch          []uint64
	plansBySegment        idIndex[grid.SegmentIndex]
	testsBySegment        idIndex[grid.SegmentIndex]
	incidentsBySegment    idIndex[grid.SegmentIndex]
	incidentsBySwitch     idIndex[grid.SwitchIndex]
	segmentTags           map[grid.SegmentIndex]tagList
	switchTags            map[grid.SwitchIndex]tagList
	sortedTags            tagList
	tagReasonBytes        int
	receiptByKey          map[receiptKey]*statepb.Receipt
}

// New returns the state of an empty log: the normal configuration.
func New(model *grid.Model, now time.Duration) *State {
	s := &State{
		Model:        model,
		logTimeAt:    now,
		observations: slices.Repeat([]*estimate.Observation{{}}, len(model.Switches)),
		segments:     make([]statepb.Segment, len(model.Segments)),
		feeders:      make([]statepb.Feeder, len(model.Feeders)),
		policy:       &statepb.Policy{},
		orders:       newOrderTable(),
		activePlans:  map[uint64]*statepb.Plan{},
		tags:         map[uint64]*statepb.Tag{},
		failedTests:  map[uint64]*statepb.FailedTest{},
		deadSegments: newSegmentSet(len(model.Segments)),
		planBySwitch: make([]uint64, len(model.Switches)),
		segmentTags:  map[grid.SegmentIndex]tagList{},
		switchTags:   map[grid.SwitchIndex]tagList{},
		receiptByKey: map[receiptKey]*statepb.Receipt{},
	}
	s.Laterals, s.lateralIncidents = zone.IndexLaterals(model), map[uint64]*statepb.LateralIncident{}
	s.switches = newSwitchTable(model, s.Laterals)
	for i := range s.segments {
		s.segments[i].Index = int32(i)
	}
	for i := range s.feeders {
		s.feeders[i].Index = int32(i)
	}
	return s
}

// clone copies the containers. Records behind pointers are never mutated, so they are shared.
func (s *State) clone(tables *memory.Recycler) *State {
	c := *s
	c.partial, c.observations = nil, memory.CloneSlice(tables, s.observations)
	c.switches, c.segments = s.switches.clone(tables), memory.CloneSlice(tables, s.segments)
	c.feeders, c.orders = slices.Clone(s.feeders), s.orders.clone()
	c.finishedPlans, c.receipts = slices.Clone(s.finishedPlans), slices.Clone(s.receipts)
	c.activePlans, c.tags, c.failedTests = maps.Clone(s.activePlans), maps.Clone(s.tags), maps.Clone(s.failedTests)
	c.deadSegments, c.planBySwitch = s.deadSegments.clone(), memory.CloneSlice(tables, s.planBySwitch)
	c.lateralIncidents = maps.Clone(s.lateralIncidents)
	pool := tables.GetPool()
	c.plansBySegment, c.testsBySegment = s.plansBySegment.clone(pool), s.testsBySegment.clone(pool)
	c.incidentsBySegment, c.incidentsBySwitch = s.incidentsBySegment.clone(pool), s.incidentsBySwitch.clone(pool)
	c.receiptByKey, c.expiredKeys = maps.Clone(s.receiptByKey), slices.Clone(s.expiredKeys)
	c.sortedTags, c.segmentTags, c.switchTags = slices.Clone(s.sortedTags), cloneTagLists(s.segmentTags), cloneTagLists(s.switchTags)
	return &c
}

// LogTime returns the log time at local time now.
func (s *State) LogTime(now time.Duration) time.Duration { return s.logTime + now - s.logTimeAt }

// GetEntryTimeMS returns the log time of the last applied entry.
func (s *State) GetEntryTimeMS() uint64 { return uint64(s.logTime.Milliseconds()) }

// SkipLocalTime keeps log time from following a jump of the local clock.
func (s *State) SkipLocalTime(jump time.Duration) { s.logTimeAt += jump }

// TimeAnchor returns the anchor of the latest log time that a record holds, or nil.
func (s *State) TimeAnchor() *statepb.TimeAnchor {
	s.reads.addAll()
	return s.timeAnchor
}

// Switch returns the record of sw. That of an ordinary lateral's switch is shared until its first change: it has no
// Index then, and does not show that change.
func (s *State) Switch(sw grid.SwitchIndex) *statepb.Switch {
	s.reads.addSwitch(sw)
	return s.switches.records[sw]
}

// Segment returns the record of segment.
func (s *State) Segment(segment grid.SegmentIndex) *statepb.Segment {
	s.reads.addSegment(segment)
	return &s.segments[segment]
}

// Feeder returns the record of feeder.
func (s *State) Feeder(feeder grid.FeederIndex) *statepb.Feeder { return &s.feeders[feeder] }

// GetMaxGrantVersion returns the highest version of any grant. It rises whenever any does.
func (s *State) GetMaxGrantVersion() uint64 {
	return max(1, s.policy.GrantVersion, s.maxFeederGrantVersion)
}

// Policy returns the system-wide settings.
func (s *State) Policy() *statepb.Policy { return s.policy }

// ListForecastSteps returns the forecast step in force at logTime, and all later ones.
func (s *State) ListForecastSteps(logTime time.Duration) []*statepb.ForecastStep {
	steps := s.policy.Forecast
	startedCount := sort.Search(len(steps), func(i int) bool { return fieldlink.FromMilliseconds(steps[i].FromMs) > logTime })
	return steps[max(0, startedCount-1):]
}

// IsClosed reports the last position read back.
func (s *State) IsClosed(sw grid.SwitchIndex) bool { return s.Switch(sw).Closed }

// IsInDoubt reports whether a close or a reclose may move, or may have moved, the switch unseen.
func (s *State) IsInDoubt(sw grid.SwitchIndex) bool {
	record := s.Switch(sw)
	return record.Pending.GetClose() || record.Unverified || s.MayReclose(sw)
}

// MayBeClosed reports whether the switch is closed or in doubt.
func (s *State) MayBeClosed(sw grid.SwitchIndex) bool { return s.IsClosed(sw) || s.IsInDoubt(sw) }

// IsDead reports whether segment is logged as without supply.
func (s *State) IsDead(segment grid.SegmentIndex) bool {
	s.reads.addSegment(segment)
	return s.deadSegments.contains(segment)
}

// HoldsKnownFault reports that segment is logged as holding a fault, or as lying in the zone of one.
func (s *State) HoldsKnownFault(segment grid.SegmentIndex) bool {
	condition := s.Segment(segment).Condition
	return condition == statepb.Condition_CONDITION_SUSPECT || condition == statepb.Condition_CONDITION_FAULTED
}

// DeadSegments returns the dead segments in ascending order.
func (s *State) DeadSegments() []grid.SegmentIndex {
	s.reads.addAll()
	return s.deadSegments.listSegments()
}

// CountDeadSegments returns the number of dead segments.
func (s *State) CountDeadSegments() int {
	s.reads.addAll()
	return s.deadSegments.count
}

// IsSegmentTagged reports whether a do-not-energize or live-line tag covers segment.
func (s *State) IsSegmentTagged(segment grid.SegmentIndex) bool {
	return len(s.segmentTags[segment]) > 0
}

// IsSwitchTagged reports whether sw carries a do-not-operate tag.
func (s *State) IsSwitchTagged(sw grid.SwitchIndex) bool { return len(s.switchTags[sw]) > 0 }

// Tag returns the tag with that id, or nil.
func (s *State) Tag(id uint64) *statepb.Tag { return s.tags[id] }

// TagCount returns the number of tags.
func (s *State) TagCount() int { return len(s.tags) }

// Tags returns all tags in order of id.
func (s *State) Tags() []*statepb.Tag { return append([]*statepb.Tag{}, s.sortedTags...) }

// ActivePlan returns the unfinished plan with that id, or nil.
func (s *State) ActivePlan(id uint64) *statepb.Plan {
	plan := s.activePlans[id]
	if s.reads != nil {
		s.reads.addPlanRead(plan)
	}
	return plan
}

// ActivePlans returns the unfinished plans in order of id.
func (s *State) ActivePlans() []*statepb.Plan {
	s.reads.addAll()
	return sortValues(s.activePlans)
}

// CountActivePlans returns the number of unfinished plans.
func (s *State) CountActivePlans() int {
	s.reads.addAll()
	return len(s.activePlans)
}

// FinishedPlans returns the retained finished plans whose version exceeds afterVersion.
func (s *State) FinishedPlans(afterVersion uint64) []*statepb.Plan {
	s.reads.addAll()
	first := len(s.finishedPlans)
	for first > 0 && s.finishedPlans[first-1].Version > afterVersion {
		first--
	}
	return s.finishedPlans[first:]
}

// PrunedVersion returns the highest version among the plans no longer retained.
func (s *State) PrunedVersion() uint64 {
	s.reads.addAll()
	return s.prunedVersion
}

// IsReserved reports whether an unfinished step moves sw.
func (s *State) IsReserved(sw grid.SwitchIndex) bool {
	s.reads.addSwitch(sw)
	return s.planBySwitch[sw] != 0
}

// FindStep returns the unfinished step that moves sw, with its plan, or nil and nil.
func (s *State) FindStep(sw grid.SwitchIndex) (*statepb.Plan, *statepb.Step) {
	if !s.IsReserved(sw) {
		return nil, nil
	}
	plan := s.activePlans[s.planBySwitch[sw]]
	for _, step := range plan.GetSteps() {
		if grid.SwitchIndex(step.Switch) == sw && IsUnfinished(step) {
			return plan, step
		}
	}
	return nil, nil
}

// PlansServing returns the ids of the unfinished plans that serve segment.
func (s *State) PlansServing(segment grid.SegmentIndex) []uint64 {
	s.reads.addSegment(segment)
	return s.plansBySegment.listIDs(segment)
}

// FailedTestsOf returns the failed tests that include segment.
func (s *State) FailedTestsOf(segment grid.SegmentIndex) []*statepb.FailedTest {
	var tests []*statepb.FailedTest
	for _, id := range s.testsBySegment.listIDs(segment) {
		tests = append(tests, s.failedTests[id])
	}
	return tests
}

// FindReceipt returns the receipt of an earlier write, or nil.
func (s *State) FindReceipt(caller, idempotencyKey string) *statepb.Receipt {
	return s.receiptByKey[receiptKey{caller, idempotencyKey}]
}

// IsUnfinished reports whether step is waiting or released.
func IsUnfinished(step *statepb.Step) bool { return step.State < statepb.StepState_STEP_STATE_DONE }

// ConvertIndexes converts between the index types of records and of the model.
func ConvertIndexes[To, From ~int32](indexes []From) []To {
	converted := make([]To, len(indexes))
	for i, index := range indexes {
		converted[i] = To(index)
	}
	return converted
}

func sortValues[V any](records map[uint64]V) []V {
	values := make([]V, 0, len(records))
	for _, id := range slices.Sorted(maps.Keys(records)) {
		values = append(values, records[id])
	}
	return values
}
