package console

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/replica"
	"fenmark.example/fenmark/internal/supervisor/advice"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/topology"
	"fenmark.example/fenmark/internal/switchio"
)

const (
	linkInterval = time.Second
	// linkBatchSize controllers keep the event loop from changing the statuses for about a millisecond.
	linkBatchSize = 8192
	// A collector is down when more than this share of its controllers is silent or routed.
	collectorDownShare = 0.5
)

type silentController struct {
	sw        grid.SwitchIndex
	silentFor time.Duration
}

// linkSurvey is the condition of the radio network.
type linkSurvey struct {
	model           *grid.Model
	controllerCount int
	collectors      []*fenmarkv1.Collector // by substation
	silent          []silentController     // ascending by switch
	// silentFlags is by switch. The first call of isSilent builds it.
	silentFlags     []bool
	silentFlagsOnce sync.Once
	// isFieldUnreachable means that the silence is due to the replicas' links.
	isFieldUnreachable bool
	// mismatched holds the switches that disagree with the model on their line test.
	mismatched []grid.SwitchIndex
	// undeclared holds the switches whose devices report limitations that the model omits, by those limitations.
	undeclared map[switchio.Limitations][]grid.SwitchIndex
	// blocked holds the switches that report their reclosing blocked, and unowned those with no block in the log then.
	blocked, unowned []grid.SwitchIndex
	lowBatteries     []battery // ascending by switch
	// silenceBySubstation has the collectors with a silent or a routed controller.
	silenceBySubstation map[grid.SubstationIndex]collectorSilence
}

type collectorSilence struct {
	longest           time.Duration
	emptyBatteryCount int32
	// routedCount controllers are in contact only through other substations.
	routedCount int32
}

func newLinkSurvey(model *grid.Model) *linkSurvey {
	links := &linkSurvey{
		model: model, undeclared: map[switchio.Limitations][]grid.SwitchIndex{},
		silenceBySubstation: map[grid.SubstationIndex]collectorSilence{},
	}
	for i := range model.Substations {
		links.collectors = append(links.collectors, &fenmarkv1.Collector{Substation: model.Substations[i].ID})
	}
	return links
}

func (s *Service) surveyLinks(ctx context.Context) (*linkSurvey, error) {
	layout := s.getLayout()
	model, links := layout.model, newLinkSurvey(layout.model)
	buffer := make([]replica.LinkSample, min(linkBatchSize, len(layout.controllers)))
	for switches := range slices.Chunk(layout.controllers, linkBatchSize) {
		samples := buffer[:len(switches)]
		s.host.SampleLinks(model, switches, samples)
		for i, sample := range samples {
			links.addSample(switches[i], sample)
		}
	}
	cluster, err := s.describeClusterAtOnce(ctx)
	if err != nil {
		return nil, err
	}
	links.judgeCollectors(cluster)
	return links, nil
}

func (l *linkSurvey) judgeCollectors(cluster *fenmarkv1.ClusterView) {
	l.isFieldUnreachable = replica.IsFieldUnreachable(cluster.Replicas)
	for substation, silence := range l.silenceBySubstation {
		collector := l.collectors[substation]
		share := float64(collector.SilentCount+silence.routedCount) / float64(collector.ControllerCount)
		collector.Down = !l.isFieldUnreachable && share > collectorDownShare
	}
}

func (l *linkSurvey) addSample(sw grid.SwitchIndex, sample replica.LinkSample) {
	device := &l.model.Switches[sw]
	collector := l.collectors[device.Substation]
	l.controllerCount++
	collector.ControllerCount++
	collector.RoundTripMs = int32(sample.RoundTrip.Milliseconds())
	if sample.HasLineTestMismatch {
		l.mismatched = append(l.mismatched, sw)
	}
	if limitations := sample.UndeclaredLimitations; limitations != 0 {
		l.undeclared[limitations] = append(l.undeclared[limitations], sw)
	}
	if sample.IsRecloseBlocked {
		if l.blocked = append(l.blocked, sw); !sample.HasBlockRecord {
			l.unowned = append(l.unowned, sw)
		}
	}
	if sample.HasBatteryDeadline && sample.BatteryRemaining < batteryWarningTime {
		l.lowBatteries = append(l.lowBatteries, battery{sw, sample.BatteryRemaining})
	}
	if advice.IsSilent(sample.UplinkAge, sample.DownlinkAge, sample.Heartbeat) {
		collector.SilentCount++
		silentFor := advice.GetSilenceDuration(sample.StatusAge, sample.DownlinkAge, sample.Heartbeat)
		l.silent = append(l.silent, silentController{sw, silentFor})
		silence := l.silenceBySubstation[device.Substation]
		if silence.longest = max(silence.longest, silentFor); sample.HasBatteryDeadline && sample.BatteryRemaining == 0 {
			silence.emptyBatteryCount++
		}
		l.silenceBySubstation[device.Substation] = silence
	} else if sample.IsRouted {
		silence := l.silenceBySubstation[device.Substation]
		silence.routedCount++
		l.silenceBySubstation[device.Substation] = silence
	}
}

func (l *linkSurvey) findSilent(sw grid.SwitchIndex) (index int, isFound bool) {
	return slices.BinarySearchFunc(l.silent, sw, func(controller silentController, target grid.SwitchIndex) int {
		return int(controller.sw - target)
	})
}

func (l *linkSurvey) isSilent(sw grid.SwitchIndex) bool {
	if len(l.silent) == 0 {
		return false
	}
	l.silentFlagsOnce.Do(func() {
		l.silentFlags = make([]bool, len(l.model.Switches))
		for _, controller := range l.silent {
			l.silentFlags[controller.sw] = true
		}
	})
	return l.silentFlags[sw]
}

// getSilence returns 0 for a controller that is not silent.
func (l *linkSurvey) getSilence(sw grid.SwitchIndex) time.Duration {
	if index, isFound := l.findSilent(sw); isFound {
		return l.silent[index].silentFor
	}
	return 0
}

func (l *linkSurvey) isRecloseBlocked(sw grid.SwitchIndex) bool {
	_, isFound := slices.BinarySearch(l.blocked, sw)
	return isFound
}

func (l *linkSurvey) hasUnownedBlock(sw grid.SwitchIndex) bool {
	_, isFound := slices.BinarySearch(l.unowned, sw)
	return isFound
}

// matchModel returns l, or an empty survey if the model has changed since l was taken.
func (l *linkSurvey) matchModel(model *grid.Model) *linkSurvey {
	if l.model != model {
		return &linkSurvey{model: model}
	}
	return l
}

func (l *linkSurvey) newAdvisor(current *state.State, walker *topology.Walker) *advice.Advisor {
	links := l.matchModel(current.Model)
	advisor := advice.New(current, walker, links.isSilent)
	advisor.HasEmptyBattery = links.hasEmptyBattery
	return advisor
}

func (l *linkSurvey) findLowBattery(sw grid.SwitchIndex) (low battery, isLow bool) {
	index, isLow := slices.BinarySearchFunc(l.lowBatteries, sw, func(b battery, target grid.SwitchIndex) int {
		return int(b.sw - target)
	})
	if isLow {
		low = l.lowBatteries[index]
	}
	return low, isLow
}

func (l *linkSurvey) hasEmptyBattery(sw grid.SwitchIndex) bool {
	low, isLow := l.findLowBattery(sw)
	return isLow && low.remaining == 0
}

// visitChanges calls visit for each switch of which a neighbour's survey reads something else in l than in previous.
func (l *linkSurvey) visitChanges(previous *linkSurvey, visit func(grid.SwitchIndex)) {
	visitDifferences(l.silent, previous.silent, visit, func(c silentController) (grid.SwitchIndex, int) { return c.sw, 0 })
	splitSwitch := func(sw grid.SwitchIndex) (grid.SwitchIndex, int) { return sw, 0 }
	visitDifferences(l.blocked, previous.blocked, visit, splitSwitch)
	visitDifferences(l.unowned, previous.unowned, visit, splitSwitch)
	visitDifferences(l.lowBatteries, previous.lowBatteries, visit, func(b battery) (grid.SwitchIndex, int) {
		return b.sw, min(b.countMinutes(), 1)
	})
}

// visitBatteryChanges calls visit for each switch with other minutes of battery, which only its own feeder reads.
func (l *linkSurvey) visitBatteryChanges(previous *linkSurvey, visit func(grid.SwitchIndex)) {
	visitDifferences(l.lowBatteries, previous.lowBatteries, visit, func(b battery) (grid.SwitchIndex, int) {
		return b.sw, b.countMinutes()
	})
}

// visitDifferences takes two lists that ascend by switch, and visits the switches that one lacks or has another value
// for.
func visitDifferences[T any](a, b []T, visit func(grid.SwitchIndex), split func(T) (sw grid.SwitchIndex, value int)) {
	splitFirst := func(list []T) (grid.SwitchIndex, int) {
		if len(list) == 0 {
			return math.MaxInt32, 0
		}
		return split(list[0])
	}
	for len(a)+len(b) > 0 {
		switchA, valueA := splitFirst(a)
		switchB, valueB := splitFirst(b)
		if switchA != switchB || valueA != valueB {
			visit(min(switchA, switchB))
		}
		if switchA <= switchB {
			a = a[1:]
		}
		if switchB <= switchA {
			b = b[1:]
		}
	}
}
