package restore

import (
	"math"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// buildConditions tells the planner how long steps take, and where faults may be hidden.
func (v *planView) buildConditions() *plan.Conditions {
	settings := &v.Settings
	conditions := &plan.Conditions{
		OpenTime: settings.GetOpenTime(), CloseTime: settings.CloseTime, SupplyDelay: settings.SenseTime / 2,
		RoundTrip:   v.Links.RoundTrip(v.Model.Segments[v.area[0]].Switches[0]) + settings.SenseTime/2 + v.Progress.CommitLatency,
		HasLineTest: v.countsLineTest,
		NeedsLineTest: func(segment grid.SegmentIndex) bool {
			return v.getSegment(segment).needsLineTest || v.findMarkBefore(segment, needsLineTest) != grid.None
		},
		HasOneSupplyLeft: func(segment grid.SegmentIndex) bool {
			return v.usesLastSupplies || v.estimate.HasOneSupplyLeft(segment)
		},
		GetFaultProbability: v.getFaultProbability,
		GetRemainingTime:    v.getRemainingTime,
	}
	for _, set := range v.failedSets {
		// Whether a close repeats any other test depends on the side from which it comes, which planPickups checks.
		isCountedAsPassed := set.IsUnanswered && set.Switch != grid.None && v.IsClosed(set.Switch)
		if test := (plan.FailedTest{Certain: set.Reached}); !set.IsExplained && !set.HasRepair() && !isCountedAsPassed {
			if set.IsOpen() {
				test.Possible = set.Suspects
			}
			conditions.FailedTests = append(conditions.FailedTests, test)
		}
	}
	return conditions
}

// countsLineTest reports whether the plan counts on a line test of sw. One that the model denies serves to divide a failed set.
func (v *planView) countsLineTest(sw grid.SwitchIndex) bool {
	return v.Links.HasLineTest(sw) || len(v.failedSets) > 0 && v.MayTestLine(sw) && !slices.Contains(v.refusedTesters, sw)
}

// getRemainingTime covers the opens that have been decided and not yet released.
func (v *planView) getRemainingTime(sw grid.SwitchIndex) time.Duration {
	if isClosed, isDecided := v.positions[sw]; isDecided && !isClosed {
		return v.Model.Switches[sw].GetOpenTime(v.Settings.GetOpenTime()) + v.Links.RoundTrip(sw)/2
	}
	return v.releaser.GetRemainingTime(sw)
}

const (
	// doubtfulProbability is that of a fault in a segment at which contradictory indications point.
	doubtfulProbability = 0.5
	// Around an outage, a storm's faults are about clusterFactor times as dense as in the whole network.
	clusterFactor = 10
	// maxExpectedFaults bounds the prior over a whole area. A large one would otherwise be cut into long chains of closes.
	maxExpectedFaults = 1.5
	// exposureMargin is the time that radio delays and closes in series add to an outage, beyond one open and one close.
	exposureMargin = 500 * time.Millisecond
	// stormWindow is the time constant of the fault rate.
	stormWindow = 30 * time.Second
)

// getFaultProbability returns the chance that a dead segment holds a fault which nothing has shown.
func (v *planView) getFaultProbability(segment grid.SegmentIndex) float64 {
	if v.getSegment(segment).verdict == estimate.Doubtful {
		return doubtfulProbability
	}
	if v.Draft.Laterals.Contains(segment) { // A fault there fails a line test, and otherwise only blows its fuse.
		return 0
	}
	// It stays dead for at least the open and the close of a switch like its own.
	var travelTime time.Duration
	for _, sw := range v.Model.Segments[segment].Switches {
		travelTime = max(travelTime, v.Model.Switches[sw].GetOpenTime(v.Settings.GetOpenTime())+v.Model.Switches[sw].GetCloseTime(v.Settings.CloseTime))
	}
	exposure := min(v.LoadView.GetDeadTime(segment), stormWindow) + travelTime + exposureMargin
	return min(v.faultsPerSecond*exposure.Seconds(), doubtfulProbability/10, maxExpectedFaults/float64(len(v.area)))
}

// faultRate counts the recent incidents, with weights that decay over stormWindow.
type faultRate struct {
	count        float64
	updatedAt    time.Duration
	lastIncident uint64
}

func (f *faultRate) getCount(now time.Duration) float64 {
	return f.count * math.Exp(-float64(now-f.updatedAt)/float64(stormWindow))
}

// observeIncident counts the incident of a dead segment, unless it has been counted. Ids rise, so a new leader counts some earlier ones too.
func (f *faultRate) observeIncident(t *termView, record *statepb.Segment) {
	if record.Incident > f.lastIncident {
		age := t.Draft.GetOutageAge(record)
		*f = faultRate{f.getCount(t.Now) + math.Exp(-float64(max(0, age))/float64(stormWindow)), t.Now, record.Incident}
	}
}

// getPerSegment returns the expected faults a second in one segment near an outage. The outage's own fault does not count.
func (f *faultRate) getPerSegment(t *termView) float64 {
	return clusterFactor * max(0, f.getCount(t.Now)-1) / stormWindow.Seconds() / float64(max(len(t.Model.Segments), 1000))
}
