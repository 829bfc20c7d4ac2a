package console

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/replica"
	"fenmark.example/fenmark/internal/supervisor"
	"fenmark.example/fenmark/internal/supervisor/advice"
	"fenmark.example/fenmark/internal/supervisor/state"
)

const (
	maxProblems = 500
	// optionalInputTimeout bounds a survey's wait for the first ranking and the leader's first answers.
	optionalInputTimeout = 500 * time.Millisecond
)

// survey is one pass over the whole utility. It does not change once it is built.
type survey struct {
	model    *grid.Model
	takenAt  time.Time
	overview *fenmarkv1.Overview
	health   *fenmarkv1.GetHealthResponse
	// alarms is the whole list, of which the overview has the first maxAlarms.
	alarms []*fenmarkv1.Alarm
	// substations and feeders hold the areas that are not in their normal state.
	substations map[grid.SubstationIndex]*fenmarkv1.AreaSummary
	feeders     map[grid.FeederIndex]*fenmarkv1.AreaSummary
	sources     []*fenmarkv1.GetSubstationResponse_Source // by index
}

func findSummary[Index comparable](summaries map[Index]*fenmarkv1.AreaSummary, index Index, id string) *fenmarkv1.AreaSummary {
	if summary := summaries[index]; summary != nil {
		return summary
	}
	return &fenmarkv1.AreaSummary{Id: id, Mode: fenmarkv1.Mode_MODE_AUTOMATIC}
}

// surveyInput is what a survey needs besides the state.
type surveyInput struct {
	// wallTime is the present on the clock that dates the log.
	wallTime time.Time
	cluster  *fenmarkv1.ClusterView
	links    *linkSurvey
	// ranking and answers may lag behind the state, and may be nil.
	ranking    *fenmarkv1.ListRepairsResponse
	answers    leaderAnswers
	hostAlarms []*fenmarkv1.Alarm
}

func (s *Service) getSurvey(ctx context.Context) (*survey, error) {
	return s.surveys.getValue(ctx, refreshInterval, func(ctx context.Context) (result *survey, err error) {
		var input surveyInput
		if input.links, err = s.getLinks(ctx); err != nil {
			return nil, err
		}
		// The alarms are correct without these two, so a failure or a delay leaves them out.
		optional, cancel := context.WithTimeout(ctx, optionalInputTimeout)
		defer cancel()
		input.answers, _ = s.answers.getValue(optional, s.queryLeader)
		input.ranking, _ = s.getRanking(optional)
		if s.host.ListAlarms != nil {
			input.hostAlarms = s.host.ListAlarms()
		}
		// The state is read after the proof, so it is at least as fresh as the proof says.
		takenAt := time.Now()
		if input.cluster, err = s.describeCluster(ctx); err != nil {
			return nil, err
		}
		input.wallTime = s.recorder.ReadClock()
		trend, gaps := s.recorder.GetTrend(input.wallTime), s.recorder.ListRetainedGaps()
		s.recorder.ReadState(func(current *state.State) { result = buildSurvey(current, input, takenAt) })
		result.overview.Trend, result.health.HistoryGaps = trend, gaps
		if !input.cluster.Serving {
			result.overview = &fenmarkv1.Overview{Cluster: input.cluster}
		}
		return result, nil
	})
}

func (s *Service) getLinks(ctx context.Context) (*linkSurvey, error) {
	return s.links.getValue(ctx, linkInterval, s.surveyLinks)
}

func (s *Service) describeCluster(ctx context.Context) (*fenmarkv1.ClusterView, error) {
	var cluster *fenmarkv1.ClusterView
	if err := s.host.Inspect(ctx, func(now time.Duration, core *replica.Replica) { cluster = core.DescribeCluster(now) }); err != nil {
		return nil, err
	}
	return cluster, nil
}

// surveyor builds a survey.
type surveyor struct {
	*survey
	surveyInput
	current *state.State
	advisor *advice.Advisor
}

func buildSurvey(current *state.State, input surveyInput, takenAt time.Time) *survey {
	input.links, input.wallTime = input.links.matchModel(current.Model), cmp.Or(input.wallTime, takenAt)
	model, cluster, links := current.Model, input.cluster, input.links
	s := surveyor{current: current, surveyInput: input, advisor: links.newAdvisor(current), survey: &survey{
		model: model, takenAt: takenAt,
		substations: map[grid.SubstationIndex]*fenmarkv1.AreaSummary{}, feeders: map[grid.FeederIndex]*fenmarkv1.AreaSummary{},
		overview: &fenmarkv1.Overview{
			Cluster: cluster, Version: current.Version, UnixMs: input.wallTime.UnixMilli(), ModelDigest: current.ModelDigest(),
			Mode: fenmarkv1.Mode(current.SystemMode()), ClosingStopped: current.Policy().ClosingStopped, TagCount: int32(current.TagCount()),
		},
		health: &fenmarkv1.GetHealthResponse{
			Cluster: cluster, Version: current.Version, Collectors: links.collectors,
			ControllerCount: int32(links.controllerCount), SilentCount: int32(len(links.silent)),
		},
	}}
	s.surveySwitches()
	s.surveySettings()
	s.surveySources()
	s.surveyOutages()
	s.countUnknownCustomers()
	s.addDangerAlarms()
	s.addSourceAlarms()
	s.addOrderAlarms()
	s.addRemovedControllerAlarms()
	s.addLateralAlarms()
	s.addUnprovedAlarms()
	s.addRadioAlarms()
	s.addLineTestAlarms()
	s.addLimitationAlarms()
	s.addBatteryAlarms()
	s.addUnownedBlockAlarms()
	s.addLiveLineAlarms()
	s.addPlanAlarms()
	s.addOffNormalAlarms()
	s.addOverloadAlarms()
	s.addSystemAlarms()
	s.rankAlarms()
	for _, index := range slices.Sorted(maps.Keys(s.substations)) {
		s.overview.Substations = append(s.overview.Substations, s.substations[index])
	}
	return s.survey
}

func (s surveyor) getSubstation(feeder grid.FeederIndex) grid.SubstationIndex {
	return s.model.Sources[s.model.Feeders[feeder].Source].Substation
}

func (s surveyor) getSubstationSummary(index grid.SubstationIndex) *fenmarkv1.AreaSummary {
	s.substations[index] = findSummary(s.substations, index, s.model.Substations[index].ID)
	return s.substations[index]
}

// updateSummaries applies update to the summaries of feeder and of its substation.
func (s surveyor) updateSummaries(feeder grid.FeederIndex, update func(*fenmarkv1.AreaSummary)) {
	if feeder == grid.None {
		return
	}
	s.feeders[feeder] = findSummary(s.feeders, feeder, s.model.Feeders[feeder].ID)
	update(s.feeders[feeder])
	update(s.getSubstationSummary(s.getSubstation(feeder)))
}

func (s surveyor) surveySwitches() {
	silent := s.links.silent
	for i := range s.model.Switches {
		sw := grid.SwitchIndex(i)
		device, record := &s.model.Switches[sw], s.current.Switch(sw)
		if record.Closed == device.NormallyOpen {
			s.updateSummaries(device.Feeder, func(summary *fenmarkv1.AreaSummary) { summary.OffNormalCount++ })
		}
		var silentFor time.Duration
		if len(silent) > 0 && silent[0].sw == sw {
			silentFor, silent = silent[0].silentFor, silent[1:]
			s.updateSummaries(device.Feeder, func(summary *fenmarkv1.AreaSummary) { summary.SilentCount++ })
		}
		s.addSwitchAlarms(sw)
		s.addBlockAlarm(sw)
		if silentFor == 0 && !record.Stuck && !record.DiskFailed && !record.Local && !record.IndicatorBad {
			continue
		}
		if s.health.ProblemCount++; s.health.ProblemCount <= maxProblems {
			s.health.Problems = append(s.health.Problems, &fenmarkv1.SwitchProblem{
				Switch: device.ID, Feeder: supervisor.GetFeederID(s.model, device.Feeder), SilentS: int32(silentFor.Seconds()),
				Stuck: record.Stuck, DiskFailed: record.DiskFailed, Local: record.Local, IndicatorBad: record.IndicatorBad,
			})
		}
	}
}

// surveySettings adds the tags and the modes.
func (s surveyor) surveySettings() {
	for _, tag := range s.current.Tags() {
		var feeder grid.FeederIndex
		if tag.Bus != grid.None {
			feeder = s.model.Segments[s.model.Buses[tag.Bus].Segment].Feeder
		} else {
			feeder = s.model.Switches[tag.Switch].Feeder
		}
		s.updateSummaries(feeder, func(summary *fenmarkv1.AreaSummary) { summary.TagCount++ })
	}
	for i, mode := range s.current.Policy().SubstationModes {
		if state.Mode(mode) > state.Automatic {
			s.getSubstationSummary(grid.SubstationIndex(i)).Mode = fenmarkv1.Mode(mode)
		}
	}
	for i := range s.model.Feeders {
		feeder := grid.FeederIndex(i)
		if mode := s.current.Feeder(feeder).Mode; state.Mode(mode) > state.Automatic {
			s.updateSummaries(feeder, func(summary *fenmarkv1.AreaSummary) { summary.RestrictedFeederCount++ })
			s.feeders[feeder].Mode, s.feeders[feeder].RestrictedFeederCount = fenmarkv1.Mode(mode), 0
		}
	}
}

// countUnknownCustomers adds the segments that count as live, and whose supply is unknown.
func (s surveyor) countUnknownCustomers() {
	for _, index := range s.advisor.Supply.ListPossiblyDead(s.links.listSilent()) {
		segment := &s.model.Segments[index]
		s.overview.CustomersUnknown += int32(segment.Customers)
		s.updateSummaries(segment.Feeder, func(summary *fenmarkv1.AreaSummary) { summary.CustomersUnknown += int32(segment.Customers) })
	}
}
