package switchio

import (
	"slices"
	"time"
)

// RetainedEventCount is how many of its latest events a switch retains, acknowledged or not.
const RetainedEventCount = 32

// LateSensingWindow covers a commanded close that ended just before a loss of voltage, and was sensed after it.
// Such a close ends no grant.
const LateSensingWindow = 500 * time.Millisecond

// PassageWindow is how long before a loss of voltage a controller counts the passages of other trips.
const PassageWindow = 5 * time.Second

// Event is a sensed change of the contacts or of a side's voltage, a passage of
// fault current, or a failed line test. A sag alone is no event. Closed, Cause,
// Live and LossCounts are the sensed state after the event.
type Event struct {
	// Sequence is gap-free within a cabinet. Event 0 is the cabinet's initial state.
	Sequence uint64
	// Time is the cabinet clock at the sensing. The field link truncates it to milliseconds.
	Time time.Duration
	// Epoch is that of the command that moved the contacts or failed its line test in this event, or 0.
	// It is 0 for a reclose and for its failed test.
	Epoch uint64
	// LossCounts rises by 1, modulo 2^32, in each event in which Live becomes false. Its initial value is arbitrary.
	LossCounts [2]uint32
	Closed     bool
	// Cause is that of the latest move.
	Cause Cause
	Live  [2]bool
	// Passage was sensed in this event.
	Passage Direction
	// HasSag means that a sag was sensed in this event or within sense_ms before it. A real passage always has one.
	HasSag     bool
	TestFailed bool
}

// RetainEvent appends event to retained, and drops the oldest beyond RetainedEventCount.
func RetainEvent(retained []Event, event Event) []Event {
	if len(retained) == RetainedEventCount {
		retained = slices.Delete(retained, 0, 1)
	}
	return append(retained, event)
}

// IsLoss reports whether side lost voltage in events[index].
func IsLoss(events []Event, index, side int) bool {
	return index > 0 && events[index-1].Live[side] && !events[index].Live[side]
}

// Loss is what one switch sensed together with one side's loss of voltage.
type Loss struct {
	Passage Direction
	// HasSag is that of the event with the passage or, with none, of the loss itself.
	HasSag bool
	// WasClosed means closed at some time within senseTime of the loss.
	WasClosed bool
	// HasOpened means opened within senseTime of the loss, and HasTripped that protection did so.
	HasTripped, HasOpened bool
	// FarIndex is the event in which the other side lost voltage within senseTime, or -1.
	FarIndex int
}

// GroupLoss groups the events of the trip in which side lost voltage in events[index].
// events must be gap-free; events[0] may be a baseline state. Passage and HasSag are final
// at once, and the other fields once events is complete up to GetGroupWindow after the loss.
//
// The group ends before the side's next return of voltage, and begins after its previous loss.
// It can include the previous return, since a fast trip's passage may be sensed before that.
func GroupLoss(events []Event, index int, side int, senseTime time.Duration) Loss {
	window, lostAt := GetGroupWindow(senseTime), events[index].Time
	first, last := index, index
	for first > 0 && lostAt-events[first-1].Time <= window && !IsLoss(events, first-1, side) {
		first--
	}
	for last+1 < len(events) && events[last+1].Time-lostAt <= window && !events[last+1].Live[side] {
		last++
	}
	loss := Loss{HasSag: events[index].HasSag, WasClosed: events[max(first-1, 0)].Closed, FarIndex: -1}
	for i := first; i <= last; i++ {
		event := &events[i]
		loss.WasClosed = loss.WasClosed || event.Closed
		if i <= index && event.Passage != NoPassage {
			loss.Passage, loss.HasSag = event.Passage, event.HasSag
		}
		if i > 0 && events[i-1].Closed && !event.Closed {
			loss.HasOpened, loss.HasTripped = true, loss.HasTripped || event.Cause == CauseProtection
		}
		if IsLoss(events, i, 1-side) && (i <= index || loss.FarIndex < 0) {
			loss.FarIndex = i
		}
	}
	return loss
}

// GetGroupWindow returns the most by which the times of one trip's events at one switch
// differ: senseTime, plus the clock's drift and the truncation to milliseconds.
func GetGroupWindow(senseTime time.Duration) time.Duration {
	const driftDivisor = 500
	return senseTime + senseTime/driftDivisor + time.Millisecond
}

// HasOutlastedTrip reports a lasting supply: one whose sensed duration shows that it reached no fault. Its start and
// its end are sensed with separate delays, and the cabinet's clock may be fast.
func HasOutlastedTrip(duration, maxTripTime, senseTime time.Duration) bool {
	return duration > GetGroupWindow(maxTripTime+senseTime)
}
