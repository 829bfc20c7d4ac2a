package state

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/switchio"
)

const (
	// maxAnchors bounds the anchors of one switch. The earliest and the latest are kept.
	maxAnchors = 32
	// maxEvents bounds the events of a switch that never settles. The latest are kept.
	maxEvents = 256
)

// Observation returns the logged events of sw.
func (s *State) Observation(sw grid.SwitchIndex) *estimate.Observation {
	s.reads.addSwitch(sw)
	return s.observations[sw]
}

// putObservation replaces the observation of a switch, which clones share.
func (s *State) putObservation(record *statepb.Observation) {
	var next estimate.Observation
	if !record.Replaces {
		next = *s.observations[record.Switch]
	}
	next.Events = DecodeEvents(next.Events, record)
	next.Anchors = slices.Grow(slices.Clip(next.Anchors), len(record.Anchors))
	for _, anchor := range record.Anchors {
		next.Anchors = append(next.Anchors, estimate.Anchor{
			LogTime: fieldlink.FromMilliseconds(anchor.LogTimeMs), CabinetTime: fieldlink.FromMilliseconds(anchor.CabinetTimeMs), IsArrival: anchor.Arrival,
		})
	}
	if count := len(next.Anchors); count > maxAnchors {
		next.Anchors = slices.Concat(next.Anchors[:maxAnchors/2], next.Anchors[count-maxAnchors/2:])
	}
	next.Events = next.Events[max(0, len(next.Events)-maxEvents):]
	next.CompleteUntil = max(next.CompleteUntil, fieldlink.FromMilliseconds(record.CompleteUntilMs))
	s.observations[record.Switch] = &next
}

// DecodeEvents returns earlier, which it does not change, followed by the events of record.
func DecodeEvents(earlier []switchio.Event, record *statepb.Observation) []switchio.Event {
	events := slices.Grow(slices.Clip(earlier), len(record.Events))
	for _, event := range record.Events {
		events = append(events, switchio.Event{
			Sequence: event.Sequence, Time: fieldlink.FromMilliseconds(event.TimeMs), Epoch: event.Epoch,
			LossCounts: [2]uint32{event.FromOutage, event.ToOutage}, Live: [2]bool{event.FromLive, event.ToLive},
			Closed: event.Closed, Cause: switchio.Cause(event.Cause),
			Passage: switchio.Direction(event.Passage), HasSag: event.HasSag, TestFailed: event.TestFailed,
		})
	}
	return events
}

// EncodeObservation rounds each anchor so that its order still holds.
func EncodeObservation(sw grid.SwitchIndex, observation *estimate.Observation, replaces bool) *statepb.Observation {
	record := &statepb.Observation{Switch: int32(sw), Replaces: replaces, CompleteUntilMs: uint64(observation.CompleteUntil.Milliseconds())}
	for _, event := range observation.Events {
		record.Events = append(record.Events, &statepb.Event{
			Sequence: event.Sequence, TimeMs: uint64(event.Time.Milliseconds()), Epoch: event.Epoch, FromOutage: event.LossCounts[grid.From], ToOutage: event.LossCounts[grid.To],
			Closed: event.Closed, Cause: uint32(event.Cause), FromLive: event.Live[grid.From], ToLive: event.Live[grid.To],
			Passage: uint32(event.Passage), HasSag: event.HasSag, TestFailed: event.TestFailed,
		})
	}
	for _, anchor := range observation.Anchors {
		if anchor.IsArrival {
			anchor.LogTime += time.Millisecond - 1
		} else {
			anchor.CabinetTime += time.Millisecond - 1
		}
		record.Anchors = append(record.Anchors, &statepb.Anchor{
			LogTimeMs: uint64(anchor.LogTime.Milliseconds()), CabinetTimeMs: uint64(anchor.CabinetTime.Milliseconds()), Arrival: anchor.IsArrival,
		})
	}
	return record
}

// PutObservation appends observation to the events of sw, or replaces them.
func (d *Draft) PutObservation(sw grid.SwitchIndex, observation estimate.Observation, replaces bool) {
	record := EncodeObservation(sw, &observation, replaces)
	d.putObservation(record)
	d.writes.addSwitch(sw)
	d.entry.Observations = append(d.entry.Observations, record)
}
