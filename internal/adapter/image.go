package adapter

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"fenmark.example/fenmark/internal/adapter/pointmap"
	"fenmark.example/fenmark/internal/dnp3/application"
)

// rememberedEventCount is how many events are kept to recognize those that a device sends again.
const rememberedEventCount = 256

// image is the adapter's copy of the device's mapped points.
type image struct {
	signals map[application.Point][]pointmap.SignalName
	// values follows the events, and polled holds the static values of the present poll.
	values, polled pointmap.Values
	// isComplete means that values has every mapped point.
	isComplete bool
	// hasMismatch means that a static value of the previous poll contradicted the events.
	hasMismatch  bool
	recentEvents []application.Value
	// eventTimeMS is the device's time of the latest event.
	eventTimeMS uint64
}

func newImage(points *pointmap.Map) image {
	signals := map[application.Point][]pointmap.SignalName{}
	for _, name := range pointmap.SignalNames {
		for _, point := range points.Signals[name].Points {
			signals[point] = append(signals[point], name)
		}
	}
	return image{signals: signals, values: pointmap.Values{}, polled: pointmap.Values{}}
}

func isEvent(value application.Value) bool { return value.IsEvent }

func isEventSignal(name pointmap.SignalName) bool {
	return slices.Contains(pointmap.EventSignals, name)
}

// applyValues takes the mapped values of one fragment.
func (a *Adapter) applyValues(now time.Duration, values []application.Value) {
	var events []application.Value
	for _, value := range values {
		switch names := a.image.signals[value.Point]; {
		case names == nil:
		case !value.IsEvent:
			a.image.polled[value.Point] = value
		case slices.ContainsFunc(names, isEventSignal):
			events = append(events, value)
		default:
			a.image.values[value.Point] = value
		}
	}
	// A device may group its events by class or by type.
	slices.SortStableFunc(events, func(x, y application.Value) int { return cmp.Compare(x.TimeMS, y.TimeMS) })
	for _, event := range events {
		if !event.HasTime || !slices.Contains(a.image.recentEvents, event) {
			a.applyEvent(now, event)
		}
	}
}

func (a *Adapter) applyEvent(now time.Duration, event application.Value) {
	i := &a.image
	i.recentEvents = append(i.recentEvents[max(len(i.recentEvents)+1-rememberedEventCount, 0):], event)
	isChange := a.hasOtherState(event)
	switch defects := event.ListDefects(); {
	case !i.isComplete:
		a.loseEvidence(fmt.Sprintf("%v changed before the first poll", event.Point))
	case defects != nil:
		a.loseEvidence(fmt.Sprintf("%v is %s", event.Point, strings.Join(defects, ", ")))
	case isChange && !event.HasTime:
		a.loseEvidence(fmt.Sprintf("an event of %v has no time", event.Point))
	}
	if i.values[event.Point], i.eventTimeMS = event, event.TimeMS; isChange && i.isComplete {
		a.collectChanges(now)
	}
}

// hasOtherState reports whether value changes the state of one of its event signals.
func (a *Adapter) hasOtherState(value application.Value) bool {
	return slices.ContainsFunc(a.image.signals[value.Point], func(name pointmap.SignalName) bool {
		signal := a.points.Signals[name]
		return isEventSignal(name) && signal.ClassifyValue(value) != signal.ClassifyValue(a.image.values[value.Point])
	})
}

// adoptStaticValues checks a finished poll against the events. It returns what keeps it from being a proof, or "".
func (a *Adapter) adoptStaticValues(now time.Duration) (problem string) {
	i := &a.image
	hadMismatch, isFirst := i.hasMismatch, !i.isComplete
	i.hasMismatch = false
	for _, name := range pointmap.SignalNames {
		for _, point := range a.points.Signals[name].Points {
			value, isPresent := i.polled[point]
			switch defects := value.ListDefects(); {
			case !isPresent:
				return fmt.Sprintf("%s: class 0 lacks %v", name, point)
			case defects != nil || math.IsNaN(value.Number) || math.IsInf(value.Number, 0):
				problem = fmt.Sprintf("%s: %v is %g %s", name, point, value.Number, strings.Join(defects, ", "))
				if isEventSignal(name) {
					a.loseEvidence(problem)
				}
			case isFirst || !a.hasOtherState(value):
			case hadMismatch:
				a.loseEvidence(fmt.Sprintf("%s: %v changed with no event", name, point))
			default: // The device may have sampled the value after it listed its events.
				i.hasMismatch, problem = true, fmt.Sprintf("%s: %v contradicts its events", name, point)
				continue
			}
			i.values[point] = value
		}
	}
	if i.isComplete = true; isFirst {
		a.resumeEvidence(now)
	}
	return problem
}
