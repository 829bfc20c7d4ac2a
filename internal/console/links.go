package console

import (
	"context"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/replica"
)

const (
	linkInterval = time.Second
	// linkBatchSize bounds one turn on the event loop to about 50 µs.
	linkBatchSize = 4096
	// A controller is silent after three missed heartbeats, or after it has
	// received nothing for maxDownlinkAge. Neither happens through ordinary loss.
	maxUplinkAge   = 6 * time.Second
	maxDownlinkAge = 20 * time.Second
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
}

func (s *Service) surveyLinks(ctx context.Context) (*linkSurvey, error) {
	model := s.getModel()
	links := &linkSurvey{model: model}
	for i := range model.Substations {
		links.collectors = append(links.collectors, &fenmarkv1.Collector{Substation: model.Substations[i].ID})
	}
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
	for _, collector := range links.collectors {
		collector.Down = float64(collector.SilentCount) > collectorDownShare*float64(collector.ControllerCount)
	}
	return links, nil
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
	if sample.UplinkAge > maxUplinkAge || sample.DownlinkAge > maxDownlinkAge {
		collector.SilentCount++
		l.silent = append(l.silent, silentController{sw, max(sample.UplinkAge, sample.DownlinkAge)})
	}
}
