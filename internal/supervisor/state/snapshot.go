package state

import (
	"errors"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/util/workers"
)

// Snapshot returns an entry that turns a new State into this one. It shares
// records with the State, so encode it before the next Apply.
func (s *State) Snapshot() *statepb.Entry {
	entry := s.buildUnindexedRecords()
	s.addIndexedRecords(entry, 0, s.getIndexCount())
	return entry
}

// getIndexCount returns a bound on the indexes of switches, segments and feeders.
func (s *State) getIndexCount() int { return max(len(s.Model.Switches), len(s.segments)) }

func (s *State) buildUnindexedRecords() *statepb.Entry {
	return &statepb.Entry{
		Format: Format, LogTimeMs: uint64(s.logTime.Milliseconds()), WallMs: s.wallMS, LastId: s.lastID,
		Orders: s.ListOrders(),
		Plans:  slices.Concat(s.finishedPlans, s.ActivePlans()), PrunedVersion: s.prunedVersion,
		Tags: s.Tags(), FailedTests: sortValues(s.failedTests), Policy: s.policy, Receipts: s.receipts, ExpiredKeys: s.expiredKeys,
		Model: s.modelRecord, ModelDigest: s.ModelDigest(), TimeAnchor: s.timeAnchor, WallReference: s.wallReference,
		LateralIncidents: s.ListLateralIncidents(),
	}
}

// addIndexedRecords adds the switches, segments and feeders with indexes from start to before end that differ from those of a new State.
func (s *State) addIndexedRecords(entry *statepb.Entry, start, end int) {
	for i := start; i < min(end, len(s.Model.Switches)); i++ {
		if record := s.switches.records[i]; record != initialLateralRecord {
			initial := statepb.Switch{Index: int32(i), Closed: record.Closed}
			if record.Closed == s.Model.Switches[i].NormallyOpen || record.SizeVT() != initial.SizeVT() {
				entry.Switches = append(entry.Switches, record)
			}
		}
		if observation := s.observations[i]; len(observation.Events) > 0 {
			entry.Observations = append(entry.Observations, EncodeObservation(grid.SwitchIndex(i), observation, true))
		}
	}
	for i := start; i < min(end, len(s.segments)); i++ {
		if initial := (statepb.Segment{Index: int32(i)}); s.segments[i].SizeVT() != initial.SizeVT() {
			entry.Segments = append(entry.Segments, &s.segments[i])
		}
	}
	for i := start; i < min(end, len(s.feeders)); i++ {
		if initial := (statepb.Feeder{Index: int32(i)}); s.feeders[i].SizeVT() != initial.SizeVT() {
			entry.Feeders = append(entry.Feeders, &s.feeders[i])
		}
	}
}

// partialSnapshot is a snapshot that is encoded in parts while the state changes. Concatenated entries
// decode as one, in which a later record replaces an earlier one, so the last part repeats what has changed.
type partialSnapshot struct {
	parts     [][]byte
	nextIndex int
	// buffer delivers the memory in which the parts are joined.
	buffer chan []byte
	// switches, segments and feeders hold the indexes that have changed since the first part.
	switches, segments, feeders []int32
}

func (p *partialSnapshot) noteChanges(entry *statepb.Entry) {
	for _, record := range entry.Switches {
		p.switches = append(p.switches, record.Index)
	}
	for _, record := range entry.Observations {
		p.switches = append(p.switches, record.Switch)
	}
	for _, record := range entry.Segments {
		p.segments = append(p.segments, record.Index)
	}
	for _, record := range entry.Feeders {
		p.feeders = append(p.feeders, record.Index)
	}
}

// indexesPerPart makes one part of a snapshot about a millisecond of work.
const indexesPerPart = 2048

// appendParts encodes, on pool, the entries that addRecords builds for consecutive ranges of the numbers below count.
func (p *partialSnapshot) appendParts(
	pool workers.Pool, count int, addRecords func(entry *statepb.Entry, start, end int),
) error {
	partCount := (count + indexesPerPart - 1) / indexesPerPart
	parts, errs := make([][]byte, partCount), make([]error, partCount)
	pool.RunTasks(partCount, func(_, part int) {
		var entry statepb.Entry
		addRecords(&entry, part*indexesPerPart, min((part+1)*indexesPerPart, count))
		parts[part], errs[part] = entry.MarshalVT()
	})
	p.parts = append(p.parts, parts...)
	return errors.Join(errs...)
}

// newPartialSnapshot allocates byteCount in the background. To clear 100 MB of new pages, and to do the collector's
// work for them, can take half a second.
func newPartialSnapshot(byteCount int) *partialSnapshot {
	p := &partialSnapshot{buffer: make(chan []byte, 1)}
	go func() { p.buffer <- make([]byte, 0, byteCount) }()
	return p
}

func (p *partialSnapshot) joinParts(pool workers.Pool) []byte {
	offsets := make([]int, len(p.parts)+1)
	for index, part := range p.parts {
		offsets[index+1] = offsets[index] + len(part)
	}
	byteCount := offsets[len(p.parts)]
	data := slices.Grow(<-p.buffer, byteCount)[:byteCount]
	pool.RunTasks(len(p.parts), func(_, index int) { copy(data[offsets[index]:], p.parts[index]) })
	return data
}

// snapshotBytesPerSwitch is a little above the usual, so that the buffer of a snapshot is seldom copied.
const snapshotBytesPerSwitch = 112

// PrepareSnapshot encodes the records of indexCount more indexes, and reports whether none is left.
// The State may change between calls, but only through Apply.
func (s *State) PrepareSnapshot(pool workers.Pool, indexCount int) (isReady bool, err error) {
	if s.partial == nil {
		usualBytes := max(snapshotBytesPerSwitch*len(s.Model.Switches), s.snapshotBytes+s.snapshotBytes/4)
		s.partial = newPartialSnapshot(usualBytes)
	}
	first := s.partial.nextIndex
	s.partial.nextIndex = min(first+indexCount, s.getIndexCount())
	err = s.partial.appendParts(pool, s.partial.nextIndex-first, func(entry *statepb.Entry, start, end int) {
		s.addIndexedRecords(entry, first+start, first+end)
	})
	return s.partial.nextIndex == s.getIndexCount(), err
}

// EncodeSnapshot returns an encoded entry with the effect of Snapshot. It does only what PrepareSnapshot has left.
func (s *State) EncodeSnapshot(pool workers.Pool) ([]byte, error) {
	if _, err := s.PrepareSnapshot(pool, s.getIndexCount()); err != nil {
		return nil, err
	}
	partial := s.partial
	s.partial = nil
	switches, segments := listDistinct(partial.switches), listDistinct(partial.segments)
	feeders := listDistinct(partial.feeders)
	count := max(len(switches), len(segments), len(feeders), 1)
	err := partial.appendParts(pool, count, func(entry *statepb.Entry, start, end int) {
		if start == 0 {
			*entry = *s.buildUnindexedRecords()
		}
		getPart := func(indexes []int32) []int32 { return indexes[min(start, len(indexes)):min(end, len(indexes))] }
		s.addChangedRecords(entry, getPart(switches), getPart(segments), getPart(feeders))
	})
	data := partial.joinParts(pool)
	s.snapshotBytes = len(data)
	return data, err
}

// addChangedRecords adds the records with the given indexes, even if they equal those of a new State.
func (s *State) addChangedRecords(entry *statepb.Entry, switches, segments, feeders []int32) {
	for _, sw := range ConvertIndexes[grid.SwitchIndex](switches) {
		observation := s.observations[sw]
		if len(observation.Events) == 0 {
			observation = &estimate.Observation{}
		}
		entry.Switches = append(entry.Switches, new(s.switches.copyRecord(sw)))
		entry.Observations = append(entry.Observations, EncodeObservation(sw, observation, true))
	}
	for _, index := range segments {
		entry.Segments = append(entry.Segments, &s.segments[index])
	}
	for _, index := range feeders {
		entry.Feeders = append(entry.Feeders, &s.feeders[index])
	}
}

func listDistinct(indexes []int32) []int32 {
	slices.Sort(indexes)
	return slices.Compact(indexes)
}
