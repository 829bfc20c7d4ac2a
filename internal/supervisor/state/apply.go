package state

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// Format is the version of the entry and snapshot encoding.
const Format = 6

// PeekFormat returns the format in which a valid entry was written. That is its first field.
func PeekFormat(data []byte) uint32 {
	format, _ := binary.Uvarint(data[1:])
	return uint32(format)
}

// Decode parses a log entry or a snapshot.
func Decode(data []byte) (*statepb.Entry, error) {
	entry := &statepb.Entry{}
	if err := entry.UnmarshalVT(data); err != nil {
		return nil, fmt.Errorf("decode supervisor state: %w", err)
	}
	if entry.Format == 1 {
		upgradeEntry(entry)
	}
	if entry.Format == 2 {
		upgradeFormat2Entry(entry)
	}
	// Formats 4 to 6 add fields that restrict switching, so a release that would ignore them must refuse the entry. The
	// first leader converts the findings of the formats before 5 to restrictions.
	if entry.Format >= 3 && entry.Format < Format {
		entry.Format = Format
		dateOutages(entry)
	}
	if entry.Format != Format {
		return nil, fmt.Errorf("supervisor state has format %d; this release reads formats 1 to %d", entry.Format, Format)
	}
	return entry, nil
}

// Apply records entry. It decides nothing.
func (s *State) Apply(now time.Duration, entry *statepb.Entry) {
	s.logTime, s.logTimeAt = time.Duration(entry.LogTimeMs)*time.Millisecond, now
	s.wallMS, s.lastID = entry.WallMs, entry.LastId
	s.timeAnchor, s.wallReference = cmp.Or(entry.TimeAnchor, s.timeAnchor), cmp.Or(entry.WallReference, s.wallReference)
	s.prunedVersion = max(s.prunedVersion, entry.PrunedVersion)
	if s.partial != nil {
		s.partial.noteChanges(entry)
	}
	for _, record := range entry.Switches {
		s.putSwitch(record)
	}
	for _, record := range entry.Observations {
		s.putObservation(record)
	}
	for _, record := range entry.Segments {
		s.putSegment(record)
	}
	for _, record := range entry.Feeders {
		s.putFeeder(record)
	}
	for _, plan := range entry.Plans {
		s.putPlan(plan)
	}
	for _, order := range entry.Orders {
		s.orders.putOrder(order)
	}
	for _, tag := range entry.Tags {
		s.putTag(tag)
	}
	for _, test := range entry.FailedTests {
		s.putFailedTest(test)
	}
	for _, incident := range entry.LateralIncidents {
		s.putLateralIncident(incident)
	}
	for _, id := range entry.RemovedIds {
		s.remove(id)
	}
	if len(entry.ExpiredKeys) > 0 {
		s.expiredKeys = slices.Clone(entry.ExpiredKeys)
	}
	for _, receipt := range entry.Receipts {
		s.putReceipt(receipt)
	}
	if entry.Policy != nil {
		s.policy = entry.Policy
	}
}

// Restore returns the state that snapshot describes at log index version.
func Restore(model *grid.Model, now time.Duration, version uint64, snapshot *statepb.Entry) *State {
	s := New(model, now)
	s.Version, s.modelRecord = version, snapshot.Model
	s.Apply(now, snapshot)
	return s
}

func (s *State) putSwitch(record *statepb.Switch) {
	sw := grid.SwitchIndex(record.Index)
	if s.IsOpenUnproved(sw) {
		s.unprovedOpenCount--
	}
	if s.switches.putRecord(record); s.IsOpenUnproved(sw) {
		s.unprovedOpenCount++
	}
}

func (s *State) putSegment(record *statepb.Segment) {
	s.countLostSources(record)
	if record.Origin == statepb.Origin_ORIGIN_NOT_LOGGED {
		record = new(s.resolveOrigin(*record))
	}
	s.segments[record.Index] = *record
	s.deadSegments.setMembership(grid.SegmentIndex(record.Index), record.Dead)
}

func (s *State) putFeeder(record *statepb.Feeder) {
	if Mode(s.feeders[record.Index].Mode) > Automatic {
		s.restrictedFeederCount--
	}
	if Mode(record.Mode) > Automatic {
		s.restrictedFeederCount++
	}
	s.feeders[record.Index], s.maxFeederGrantVersion = *record, max(s.maxFeederGrantVersion, record.GrantVersion)
}

func (s *State) putPlan(plan *statepb.Plan) {
	previous, isFinished := s.activePlans[plan.Id], plan.State >= statepb.PlanState_PLAN_STATE_APPLIED
	keepsSegments := previous != nil && !isFinished && slices.Equal(previous.Segments, plan.Segments)
	if previous != nil {
		for _, step := range previous.Steps {
			if s.planBySwitch[step.Switch] == plan.Id {
				s.planBySwitch[step.Switch] = 0
			}
		}
		if !keepsSegments {
			s.plansBySegment.removeID(previous.Segments, plan.Id)
		}
		delete(s.activePlans, plan.Id)
	}
	if plan.State == statepb.PlanState_PLAN_STATE_APPLIED && plan.FailedMs != 0 {
		s.finishedPlans = slices.DeleteFunc(s.finishedPlans, func(failed *statepb.Plan) bool { return failed.Id == plan.Id })
	}
	if plan.State == statepb.PlanState_PLAN_STATE_APPLIED {
		s.reliedVersion = max(s.reliedVersion, plan.Version)
	}
	if isFinished {
		s.finishedPlans = append(s.finishedPlans, plan)
		if len(s.finishedPlans) > maxFinishedPlans {
			s.prunedVersion = s.finishedPlans[0].Version
			s.finishedPlans = s.finishedPlans[1:]
		}
		return
	}
	s.activePlans[plan.Id] = plan
	for _, step := range plan.Steps {
		if IsUnfinished(step) {
			s.planBySwitch[step.Switch] = plan.Id
		}
	}
	if !keepsSegments {
		s.plansBySegment.addID(plan.Segments, plan.Id)
	}
}

func (s *State) putTag(tag *statepb.Tag) {
	s.remove(tag.Id)
	s.tags[tag.Id], s.reliedVersion = tag, max(s.reliedVersion, tag.Version)
	s.updateTagLists(tag, tagList.addTag)
	s.tagReasonBytes += len(tag.Reason)
}

func (s *State) putFailedTest(test *statepb.FailedTest) {
	s.remove(test.Id)
	s.failedTests[test.Id] = test
	s.testsBySegment.addID(test.Segments, test.Id)
}

func (s *State) remove(id uint64) {
	s.removeLateralIncident(id)
	if tag := s.tags[id]; tag != nil {
		s.updateTagLists(tag, tagList.removeTag)
		s.tagReasonBytes -= len(tag.Reason)
		delete(s.tags, id)
	}
	if test := s.failedTests[id]; test != nil {
		s.testsBySegment.removeID(test.Segments, id)
		delete(s.failedTests, id)
	}
	s.orders.removeOrder(id)
}

func (s *State) putReceipt(receipt *statepb.Receipt) {
	s.reliedVersion = max(s.reliedVersion, receipt.Version)
	if receipt.IdempotencyKey == "" {
		return
	}
	if receipt.LongRequest != "" {
		receipt = receipt.CloneVT()
		receipt.LongRequest = ""
	}
	s.receipts = append(s.receipts, receipt)
	s.receiptByKey[receiptKey{receipt.Caller, receipt.IdempotencyKey}] = receipt
	if len(s.receipts) > maxReceipts {
		expired := receiptKey{s.receipts[0].Caller, s.receipts[0].IdempotencyKey}
		delete(s.receiptByKey, expired)
		s.expiredKeys.addKey(expired)
		s.receipts = s.receipts[1:]
	}
}
