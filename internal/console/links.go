package console

import (
	"context"
	"slices"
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
	// linkBatchSize bounds one turn on the event loop to about 50 µs.
	linkBatchSize = 4096
	// A collector is down when more than this share of its controllers is silent.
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
	// isFieldUnreachable means that the silence is due to the replicas' links.
	isFieldUnreachable bool
	// mismatched holds the switches that disagree with the model on their line test.
	mismatched []grid.SwitchIndex
	// undeclared holds the switches whose devices report limitations that the model omits, by those limitations.
	undeclared map[switchio.Limitations][]grid.SwitchIndex
	// blocked holds the switches that report their reclosing blocked.
	blocked      []grid.SwitchIndex
	lowBatteries []battery // ascending by switch
}

func newLinkSurvey(model *grid.Model) *linkSurvey {
	links := &linkSurvey{model: model, undeclared: map[switchio.Limitations][]grid.SwitchIndex{}}
	for i := range model.Substations {
		links.collectors = append(links.collectors, &fenmarkv1.Collector{Substation: model.Substations[i].ID})
	}
	return links
}

func (s *Service) surveyLinks(ctx context.Context) (*linkSurvey, error) {
	model := s.getModel()
	links := newLinkSurvey(model)
	buffer := make([]replica.LinkSample, linkBatchSize)
	for first := 0; first < len(model.Switches); first += linkBatchSize {
		samples := buffer[:min(linkBatchSize, len(model.Switches)-first)]
		if err := s.host.InspectAtOnce(ctx, func(now time.Duration, core *replica.Replica) {
			if core.Model() == model {
				core.SampleLinks(now, grid.SwitchIndex(first), samples)
			}
		}); err != nil {
			return nil, err
		}
		for i, sample := range samples {
			links.addSample(grid.SwitchIndex(first+i), sample)
		}
	}
	var cluster *fenmarkv1.ClusterView
	if err := s.host.InspectAtOnce(ctx, func(now time.Duration, core *replica.Replica) { cluster = core.DescribeCluster(now) }); err != nil {
		return nil, err
	}
	links.judgeCollectors(cluster)
	return links, nil
}

func (l *linkSurvey) judgeCollectors(cluster *fenmarkv1.ClusterView) {
	l.isFieldUnreachable = replica.IsFieldUnreachable(cluster.Replicas)
	for _, collector := range l.collectors {
		collector.Down = !l.isFieldUnreachable && float64(collector.SilentCount) > collectorDownShare*float64(collector.ControllerCount)
	}
}

func (l *linkSurvey) addSample(sw grid.SwitchIndex, sample replica.LinkSample) {
	device := &l.model.Switches[sw]
	if !device.Remote {
		return
	}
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
		l.blocked = append(l.blocked, sw)
	}
	if sample.HasBatteryDeadline && sample.BatteryRemaining < batteryWarningTime {
		l.lowBatteries = append(l.lowBatteries, battery{sw, sample.BatteryRemaining})
	}
	if advice.IsSilent(sample.UplinkAge, sample.DownlinkAge, sample.Heartbeat) {
		collector.SilentCount++
		l.silent = append(l.silent, silentController{sw, advice.GetSilenceDuration(sample.StatusAge, sample.DownlinkAge, sample.Heartbeat)})
	}
}

func (l *linkSurvey) isSilent(sw grid.SwitchIndex) bool {
	_, found := slices.BinarySearchFunc(l.silent, sw, func(controller silentController, target grid.SwitchIndex) int { return int(controller.sw - target) })
	return found
}

// matchModel returns l, or an empty survey if the model has changed since l was taken.
func (l *linkSurvey) matchModel(model *grid.Model) *linkSurvey {
	if l.model != model {
		return &linkSurvey{model: model}
	}
	return l
}

func (l *linkSurvey) newAdvisor(current *state.State) *advice.Advisor {
	links := l.matchModel(current.Model)
	advisor := advice.New(current, topology.NewWalker(current.Model), links.isSilent)
	advisor.HasEmptyBattery = links.hasEmptyBattery
	return advisor
}

func (l *linkSurvey) hasEmptyBattery(sw grid.SwitchIndex) bool {
	index, found := slices.BinarySearchFunc(l.lowBatteries, sw, func(b battery, target grid.SwitchIndex) int {
		return int(b.sw - target)
	})
	return found && l.lowBatteries[index].remaining == 0
}

func (l *linkSurvey) listSilent() (switches []grid.SwitchIndex) {
	for _, controller := range l.silent {
		switches = append(switches, controller.sw)
	}
	return switches
}
