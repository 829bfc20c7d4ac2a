package fuzz

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/switchio"
)

// A trace has no sensing times, so the auditor reorders a move whenever the slowest sensors could hide its order.
// A simulation has them, and this file checks that the actual ones did.

const (
	// Two cabinet times differ from the true ones by clockResolution in all, and by a drift of 2,000 ppm in each of the two histories.
	clockResolution = 2 * time.Millisecond
	driftDivisor    = 250
)

// sensingLog lists the times of each change that a switch has sensed.
type sensingLog struct {
	readings map[grid.SwitchIndex]switchio.Reading
	sensed   map[sensedChange][]time.Duration
}

func newSensingLog() *sensingLog {
	return &sensingLog{map[grid.SwitchIndex]switchio.Reading{}, map[sensedChange][]time.Duration{}}
}

// ObserveReading ignores a switch's later cabinets, since their clocks are unrelated to the first one's.
func (l *sensingLog) ObserveReading(now time.Duration, index grid.SwitchIndex, reading switchio.Reading) {
	previous, hasPrevious := l.readings[index]
	if hasPrevious && previous.Cabinet != reading.Cabinet {
		return
	}
	if l.readings[index] = reading; hasPrevious {
		for _, description := range describeChanges(previous, reading) {
			change := sensedChange{index, description}
			l.sensed[change] = append(l.sensed[change], now)
		}
	}
}

// shiftBound means that another history can delay the event at time `to` by at most slack more than the event at time from.
type shiftBound struct{ from, to, slack time.Duration }

// listShiftBounds relates each pair of events that one operable switch has sensed. instant has the true times of the changes in actual.
func listShiftBounds(actual, instant *sensingLog, isInoperable []bool, senseTime time.Duration) (bounds []shiftBound) {
	type sensing struct{ t, delay time.Duration }
	bySwitch := map[grid.SwitchIndex][]sensing{}
	for change, times := range instant.sensed {
		sensedTimes := actual.sensed[change]
		for i, t := range times {
			if !isInoperable[change.index] && len(sensedTimes) == len(times) && sensedTimes[i] >= t && sensedTimes[i] <= t+senseTime {
				bySwitch[change.index] = append(bySwitch[change.index], sensing{t, sensedTimes[i] - t})
			}
		}
	}
	for sensings := range maps.Values(bySwitch) {
		for _, from := range sensings {
			for _, to := range sensings {
				bounds = append(bounds, shiftBound{from.t, to.t, to.delay + senseTime - from.delay + clockResolution + (to.t-from.t).Abs()/driftDivisor})
			}
		}
	}
	return bounds
}

// isOrderProved reports that bounds keep the event at time first from being delayed past the one at time second.
func isOrderProved(bounds []shiftBound, first, second time.Duration) bool {
	maxShifts := map[time.Duration]time.Duration{second: 0}
	for hasChanged := true; hasChanged; {
		hasChanged = false
		for _, b := range bounds {
			shift, isBounded := maxShifts[b.from]
			if known, isKnown := maxShifts[b.to]; isBounded && shift+b.slack < second-first && (!isKnown || shift+b.slack < known) {
				maxShifts[b.to], hasChanged = shift+b.slack, true
			}
		}
	}
	_, isProved := maxShifts[first]
	return isProved && first < second
}

// findProvedOrder returns a failure for a segment that only a reordered move keeps from being stranded, if the readings in actual prove the real order.
func (c *Case) findProvedOrder(summary *audit.Summary, records []trace.Record, actual *sensingLog) *Failure {
	for _, segment := range summary.Undecidable {
		for _, index := range segment.Counterexamples {
			if segment.UndecidableS <= strandedLimitS {
				break
			}
			if err := c.checkReorderedMoves(&summary.Counterexamples[index], records, actual); err != nil {
				return &Failure{KindUnconfirmed, fmt.Sprintf("segment %s is not undecidable: %v", segment.Segment, err)}
			}
		}
	}
	return nil
}

func (c *Case) checkReorderedMoves(example *audit.Counterexample, records []trace.Record, actual *sensingLog) error {
	for _, fact := range example.SwitchFacts {
		if fact.Fact != audit.FactMoveTime {
			continue
		}
		instant, err := c.newPlantReplay(records)
		if err != nil {
			return err
		}
		instant.playUntil(records[len(records)-1].T)
		bounds := listShiftBounds(actual, instant.sensingLog, c.findInoperableSwitches(listRecordsUntil(records, scenario.Seconds(example.T))), scenario.Milliseconds(c.Scenario.Switching.SenseMS))
		testIndex := slices.IndexFunc(records, func(r trace.Record) bool {
			return r.Type == trace.TypeLineTestFailed && (r.T-scenario.Seconds(fact.T)).Abs() <= audit.TripWindow
		})
		// A close before the test, or an open after it, serves equally. Nothing dates an unreported test.
		if testIndex >= 0 && !slices.ContainsFunc(records, func(move trace.Record) bool {
			return c.mayBeReordered(move, fact) && !isOrderProved(bounds, min(move.T, records[testIndex].T), max(move.T, records[testIndex].T))
		}) {
			return fmt.Errorf("the readings order the moves of switch %q and the line test at t=%.3f", fact.Switch, records[testIndex].T.Seconds())
		}
	}
	return nil
}
