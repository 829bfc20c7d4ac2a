package history

import (
	"slices"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/supervisor/state"
)

// The trend covers 30 minutes.
const (
	trendIntervalMS = 10_000
	trendLength     = 180
)

// trend holds the peak number of customers out in each recent interval.
type trend struct {
	customersOut int32
	// peaks ends with the interval whose number since the Unix epoch is lastInterval.
	peaks        []int32
	lastInterval int64
}

// advanceTo makes the interval of wallMS the last. An earlier time counts as the last interval.
func (t *trend) advanceTo(wallMS int64) {
	interval := wallMS / trendIntervalMS
	addedCount := min(interval-t.lastInterval, trendLength)
	if len(t.peaks) == 0 {
		addedCount = 1
	}
	for range addedCount {
		t.peaks = append(t.peaks, t.customersOut)
	}
	t.peaks, t.lastInterval = t.peaks[max(0, len(t.peaks)-trendLength):], max(t.lastInterval, interval)
}

func (t *trend) addCustomers(wallMS int64, change int32) {
	t.advanceTo(wallMS)
	t.customersOut += change
	t.peaks[len(t.peaks)-1] = max(t.peaks[len(t.peaks)-1], t.customersOut)
}

func (t *trend) addEvents(events []*fenmarkv1.Event) {
	for _, event := range events {
		switch kind := event.Kind; {
		case kind == fenmarkv1.Event_KIND_CLOCK_STEP:
			t.lastInterval += event.ClockStepMs / trendIntervalMS
		case kind == fenmarkv1.Event_KIND_SUPPLY_LOST:
			t.addCustomers(event.UnixMs, event.Customers)
		case kind == fenmarkv1.Event_KIND_SUPPLY_RESTORED && !isCorrection(event):
			t.addCustomers(event.UnixMs, -event.Customers)
		}
	}
}

// recountCustomers takes the number of customers out from a state that no events led to.
func (t *trend) recountCustomers(wallMS int64, current *state.State) {
	change := -t.customersOut
	for _, record := range listDeadRecords(current) {
		change += int32(current.Model.Segments[record.Index].Customers)
	}
	t.addCustomers(wallMS, change)
}

// GetTrend returns the outage trend up to now.
func (r *Recorder) GetTrend(now time.Time) (described *fenmarkv1.Trend) {
	r.ReadState(func(*state.State) {
		t := &r.trend
		t.advanceTo(now.UnixMilli())
		described = &fenmarkv1.Trend{
			StartUnixMs: (t.lastInterval + 1 - int64(len(t.peaks))) * trendIntervalMS, IntervalMs: trendIntervalMS, CustomersOut: slices.Clone(t.peaks),
		}
	})
	return described
}
