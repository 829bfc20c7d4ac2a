package estimate_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/switchio"
)

// This file turns the oracle's observations into the estimator's records. Log time is real time.

const (
	senseTime    = 40 * time.Millisecond
	tripTime     = 80 * time.Millisecond
	uplinkDelay  = 60 * time.Millisecond
	stepInterval = switchio.PassageWindow + time.Second
	// A command is released releaseLead before its step, and can no longer move its switch settleDelay after.
	releaseLead = 500 * time.Millisecond
	settleDelay = 2 * time.Second
	// reportDelay is the time from a step to the statuses that complete its records.
	reportDelay = 3 * time.Second
)

type records struct {
	switches   [maxElements]estimate.SwitchRecord
	repairedAt [maxElements]time.Duration
	tests      []estimate.Test
}

func (r *records) GetSwitchRecord(sw grid.SwitchIndex) estimate.SwitchRecord { return r.switches[sw] }

func (r *records) GetSegmentRecord(segment grid.SegmentIndex) estimate.SegmentRecord {
	return estimate.SegmentRecord{RepairedAt: r.repairedAt[segment]}
}

func (r *records) ListTests(segment grid.SegmentIndex) []estimate.Test {
	return slices.DeleteFunc(slices.Clone(r.tests), func(test estimate.Test) bool { return !slices.Contains(test.Segments, segment) })
}

// findMayBeClosed returns the switches that admission counts as closed.
func (r *records) findMayBeClosed() (closed bitSet) {
	for sw := range r.switches {
		if record := &r.switches[sw]; record.IsClosed || record.Command != nil && record.Command.CanClose {
			closed |= newBitSet(sw)
		}
	}
	return closed
}

func readCabinetClock(sw int, at time.Duration) time.Duration {
	return at + time.Duration(sw*37%11)*time.Minute
}

// makeAnchors returns what a status that was sampled at a time proves about its cabinet clock.
func makeAnchors(sw int, at time.Duration) [2]estimate.Anchor {
	return [2]estimate.Anchor{
		{LogTime: at - 2*uplinkDelay, CabinetTime: readCabinetClock(sw, at-uplinkDelay)},
		{LogTime: at + uplinkDelay, CabinetTime: readCabinetClock(sw, at), IsArrival: true},
	}
}

// addStatus adds a status of sw that was sampled at a time, with those of events that precede it.
func (r *records) addStatus(sw int, at time.Duration, events []switchio.Event) {
	record := &r.switches[sw]
	record.CompleteUntil, record.StatusAnchors, record.StatusAnchorCount = readCabinetClock(sw, at), makeAnchors(sw, at), 2
	events = slices.DeleteFunc(events, func(event switchio.Event) bool { return event.Time > record.CompleteUntil })
	if len(events) > 0 {
		last := events[len(events)-1]
		anchors := makeAnchors(sw, last.Time-readCabinetClock(sw, 0))
		record.Events, record.Anchors, record.IsClosed = slices.Concat(record.Events, events), slices.Concat(record.Anchors, anchors[:]), last.Closed
	}
}

// The quantities that a switch senses with separate delays. A side's voltage is quantityVoltage plus the side.
const (
	quantityIndicators = 0
	quantityVoltage    = 1
	quantityContacts   = 3
	quantityCount      = 4
)

// timing dates the moves of one step, and their sensing.
type timing struct {
	start       time.Duration
	tripSpacing time.Duration
	senseDelays [maxMoves][maxElements][quantityCount]time.Duration
}

func drawMilliseconds(random *rand.Rand, choices ...int) time.Duration {
	return time.Duration(choices[random.IntN(len(choices))]) * time.Millisecond
}

func drawTiming(random *rand.Rand, start time.Duration) *timing {
	t := &timing{start: start, tripSpacing: drawMilliseconds(random, 0, random.IntN(60), random.IntN(200))}
	for moveIndex := range t.senseDelays {
		for sw := range maxElements {
			for quantity := range quantityCount {
				t.senseDelays[moveIndex][sw][quantity] = drawMilliseconds(random, 0, 40, random.IntN(41))
			}
		}
	}
	return t
}

// reading is the sensing of one quantity.
type reading struct {
	at       time.Duration
	quantity int
	sensed   *sensation
}

// listReadings returns the readings of sw in order. Each quantity's changes stay in order, and the indicators precede a loss of voltage.
func (t *timing) listReadings(sw int, isLive [2]bool, observed *observation) (readings []reading) {
	var times [quantityCount]time.Duration
	for moveIndex := range observed {
		s, movedAt := &observed[moveIndex][sw], t.start
		if !s.isEvent {
			continue
		}
		if moveIndex > 0 {
			movedAt += tripTime + time.Duration(moveIndex-1)*t.tripSpacing
		}
		isChanged := [quantityCount]bool{true, s.isLive[0] != isLive[0], s.isLive[1] != isLive[1], s.cause != switchio.CauseNone || s.hasFailedTest}
		earlierIndicatorsAt := times[quantityIndicators]
		for quantity := range quantityCount {
			if isChanged[quantity] {
				times[quantity] = max(times[quantity], movedAt+t.senseDelays[moveIndex][sw][quantity])
			}
		}
		for side, wasLive := range isLive {
			if wasLive && !s.isLive[side] {
				times[quantityVoltage+side] = max(times[quantityVoltage+side], earlierIndicatorsAt)
				times[quantityIndicators] = min(times[quantityIndicators], times[quantityVoltage+side])
			}
		}
		for quantity := range quantityCount {
			if isChanged[quantity] {
				readings = append(readings, reading{times[quantity], quantity, s})
			}
		}
		isLive = s.isLive
	}
	slices.SortStableFunc(readings, func(a, b reading) int { return cmp.Compare(a.at, b.at) })
	return readings
}

// listEvents returns the events of sw that follow event.
func (t *timing) listEvents(sw int, event switchio.Event, observed *observation) (events []switchio.Event) {
	saggedAt := time.Duration(0)
	for _, r := range t.listReadings(sw, event.Live, observed) {
		event.Passage, event.Epoch, event.TestFailed = switchio.NoPassage, 0, false
		switch s := r.sensed; r.quantity {
		case quantityIndicators:
			if s.hasSag {
				saggedAt = r.at
			}
			if event.Passage = s.passage; s.passage == switchio.NoPassage {
				continue
			}
		case quantityContacts:
			event.Closed, event.Cause, event.TestFailed = s.isClosed, cmp.Or(s.cause, event.Cause), s.hasFailedTest
			if s.hasFailedTest || s.cause == switchio.CauseCommand {
				event.Epoch = uint64(t.start / time.Second)
			}
		default:
			side := r.quantity - quantityVoltage
			event.Live[side], event.LossCounts[side] = s.isLive[side], uint32(s.outageCounts[side])
		}
		event.Sequence, event.Time, event.HasSag = event.Sequence+1, readCabinetClock(sw, r.at), r.at-saggedAt <= senseTime
		events = append(events, event)
	}
	return events
}

// addStep returns r with the reports that each switch in contact has sent by its delay after the step.
func (r *records) addStep(s step, t *timing, observed *observation, delays *[maxElements]time.Duration, test estimate.Test) *records {
	next := *r
	for sw := range s.inContact.iterateMembers {
		record := &next.switches[sw]
		knownCount := len(record.Events)
		events := t.listEvents(sw, record.Events[knownCount-1], observed)
		if state := &observed[0][sw]; s.kind == stepReconnect && sw == s.sw {
			events = []switchio.Event{{
				Sequence: record.Events[knownCount-1].Sequence + 100, Time: readCabinetClock(sw, t.start), Closed: state.isClosed, Live: state.isLive,
				LossCounts: [2]uint32{uint32(state.outageCounts[0]), uint32(state.outageCounts[1])},
			}}
			record.Sighting, record.Command = nil, nil
		}
		next.addStatus(sw, t.start+delays[sw], events)
		for _, event := range record.Events[knownCount:] {
			if event.Epoch != 0 {
				record.Command = nil
			}
			if event.TestFailed {
				test.CabinetTime, test.SettledAt = event.Time, t.start+senseTime+uplinkDelay
				next.tests = append(slices.Clip(next.tests), test)
			}
		}
	}
	return &next
}

// formatRecords prints all times as log times.
func (n *network) formatRecords(r *records) string {
	var text strings.Builder
	for sw, device := range n.Switches {
		record, offset := &r.switches[sw], readCabinetClock(sw, 0)
		fmt.Fprintf(&text, "s%d %v %v remote=%t line_test=%t closed=%t silent=%t complete=%v sighting=%v command=%v\n", sw, device.Kind, device.Segments,
			device.Remote, device.LineTest, record.IsClosed, record.IsSilent, max(0, record.CompleteUntil-offset), record.Sighting, record.Command)
		for _, e := range record.Events[min(1, len(record.Events)):] {
			fmt.Fprintf(&text, "  %d %v closed=%t live=%v outages=%v passage=%d sag=%t\n", e.Sequence, e.Time-offset, e.Closed, e.Live, e.LossCounts, e.Passage, e.HasSag)
		}
	}
	return text.String() + fmt.Sprintf("repairs %v\ntests %v", r.repairedAt, r.tests)
}
