package console

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/replica"
	"fenmark.example/fenmark/internal/supervisor/advice"
	"fenmark.example/fenmark/internal/supervisor/state"
)

const (
	maxProblems = 500
	// streamBytesPerSecond, in protobuf, spaces the long overviews of a large storm, up to keepaliveInterval.
	streamBytesPerSecond = 256 << 10
	// optionalInputTimeout bounds a survey's wait for the first ranking and the leader's first answers.
	optionalInputTimeout = 500 * time.Millisecond
)

// survey is the condition of the whole utility. It does not change once it is built.
type survey struct {
	model    *grid.Model
	takenAt  time.Time
	overview *fenmarkv1.Overview
	// streamInterval is the least time between this overview and the next on a stream.
	streamInterval time.Duration
	health         *fenmarkv1.GetHealthResponse
	alarms         alarmList
	// answersDueAt holds feederSurvey.queryDueAt of each feeder that needs the leader's answers.
	answersDueAt map[grid.FeederIndex]time.Time
	// feeders and substations are by index. A substation in its normal state is nil.
	feeders, substations []*fenmarkv1.AreaSummary
	sources              []*fenmarkv1.GetSubstationResponse_Source // by index
}

// surveyInput is what a survey needs besides the state.
type surveyInput struct {
	// wallTime is the present on the clock that dates the log.
	wallTime time.Time
	// provedAt precedes the proof of the view.
	provedAt time.Time
	cluster  *fenmarkv1.ClusterView
	links    *linkSurvey
	// ranking and answers may lag behind the state, and may be nil.
	ranking    *fenmarkv1.ListRepairsResponse
	answers    leaderAnswers
	hostAlarms []*fenmarkv1.Alarm
}

// getReuseDeadline returns when a stream next needs a survey, which is later after a long overview.
func (s *survey) getReuseDeadline() time.Time {
	return s.takenAt.Add(min(s.streamInterval, keepaliveInterval-refreshInterval))
}

// getStreamSurvey is getSurvey for what a console reads at the pace of its stream.
func (s *Service) getStreamSurvey(ctx context.Context) (*survey, error) {
	if last := s.lastSurvey.Load(); last != nil && time.Now().Before(last.getReuseDeadline()) {
		return last, nil
	}
	return s.getSurvey(ctx)
}

func (s *Service) getSurvey(ctx context.Context) (*survey, error) {
	return s.surveys.getValue(ctx, refreshInterval, func(ctx context.Context) (result *survey, err error) {
		input, err := s.readSurveyInput(ctx)
		if err != nil {
			return nil, err
		}
		// The alarms are correct without these two, so a failure or a delay leaves them out.
		optional, cancel := context.WithTimeout(ctx, s.ranking.limitWait(optionalInputTimeout))
		defer cancel()
		input.answers, _ = s.answers.getValue(optional, s.queryLeader)
		input.ranking, _ = s.getRanking(optional)
		if s.host.ListAlarms != nil {
			input.hostAlarms = s.host.ListAlarms()
		}
		// The state is read after the proof, so it is at least as fresh as the proof says.
		input.provedAt = time.Now()
		if input.cluster, err = s.describeCluster(ctx); err != nil {
			return nil, err
		}
		input.wallTime = s.recorder.ReadClock()
		trend, gaps := s.recorder.GetTrend(input.wallTime), s.recorder.ListRetainedGaps()
		s.readFeeders(input, func(current *state.State, feeders []*feederSurvey) {
			result = buildSurvey(current, feeders, s.index.getAdvisor(input.links), input)
		})
		result.rankAlarms(input.ranking)
		leading, _ := result.listQueriedFeeders(result.alarms.leading)
		s.demand.setLeading(leading)
		result.overview.Trend, result.health.HistoryGaps = trend, gaps
		result.streamInterval = time.Duration(proto.Size(result.overview)) * time.Second / streamBytesPerSecond
		if !input.cluster.Serving {
			result.overview = &fenmarkv1.Overview{Cluster: input.cluster}
		}
		s.lastSurvey.Store(result)
		return result, nil
	})
}

// readSurveyInput returns the links and the times.
func (s *Service) readSurveyInput(ctx context.Context) (surveyInput, error) {
	links, err := s.getLinks(ctx)
	return surveyInput{links: links, wallTime: s.recorder.ReadClock(), provedAt: time.Now()}, err
}

func (s *Service) getLinks(ctx context.Context) (*linkSurvey, error) {
	return s.links.getValue(ctx, linkInterval, s.surveyLinks)
}

// describeCluster returns a view that is Serving only under a new proof.
func (s *Service) describeCluster(ctx context.Context) (*fenmarkv1.ClusterView, error) {
	ctx, cancel := detachContext(ctx) // A long survey must not use up the timeout.
	defer cancel()
	isProved, err := s.host.ProveView(ctx)
	if err != nil {
		return nil, err
	}
	cluster, err := s.describeClusterAtOnce(ctx)
	if err == nil && !isProved {
		cluster.Serving = false
	}
	return cluster, err
}

func (s *Service) describeClusterAtOnce(ctx context.Context) (*fenmarkv1.ClusterView, error) {
	ctx, cancel := detachContext(ctx)
	defer cancel()
	var cluster *fenmarkv1.ClusterView
	describe := func(now time.Duration, core *replica.Replica) { cluster = core.DescribeCluster(now) }
	if err := s.host.InspectAtOnce(ctx, describe); err != nil {
		return nil, err
	}
	return cluster, nil
}

// surveyor adds up the feeders' surveys, and adds what concerns no single feeder.
type surveyor struct {
	*survey
	surveyInput
	current *state.State
	advisor *advice.Advisor
	parts   []*feederSurvey
}

// buildSurvey takes time in proportion to the feeders and the alarms. The result needs rankAlarms.
func buildSurvey(current *state.State, parts []*feederSurvey, advisor *advice.Advisor, input surveyInput) *survey {
	input.links = input.links.matchModel(current.Model)
	model, cluster, links := current.Model, input.cluster, input.links
	s := surveyor{current: current, surveyInput: input, advisor: advisor, parts: parts, survey: &survey{
		model: model, takenAt: input.provedAt, answersDueAt: map[grid.FeederIndex]time.Time{},
		feeders:     make([]*fenmarkv1.AreaSummary, len(model.Feeders)),
		substations: make([]*fenmarkv1.AreaSummary, len(model.Substations)),
		overview: &fenmarkv1.Overview{
			Cluster: cluster, Version: current.Version, UnixMs: input.wallTime.UnixMilli(), ModelDigest: current.ModelDigest(),
			Mode: fenmarkv1.Mode(current.SystemMode()), ClosingStopped: current.Policy().ClosingStopped, TagCount: int32(current.TagCount()),
		},
		health: &fenmarkv1.GetHealthResponse{
			Cluster: cluster, Version: current.Version, Collectors: links.collectors,
			ControllerCount: int32(links.controllerCount), SilentCount: int32(len(links.silent)),
		},
	}}
	for feeder, part := range parts {
		s.addFeeder(grid.FeederIndex(feeder), part)
	}
	for _, alarm := range listDangerAlarms(current, advisor, grid.None) {
		s.addAlarm(grid.None, alarm)
	}
	for i, mode := range current.Policy().SubstationModes {
		if state.Mode(mode) > state.Automatic {
			s.getSubstationSummary(grid.SubstationIndex(i)).Mode = fenmarkv1.Mode(mode)
		}
	}
	s.surveySources()
	s.countIncidents()
	s.addApprovalAlarms()
	s.addSourceAlarms()
	s.addOrderAlarms()
	s.addRemovedAddressAlarms()
	s.addRadioAlarms()
	s.addLineTestAlarms()
	s.addLimitationAlarms()
	s.addPlanAlarms()
	s.addFailedMoveAlarms()
	s.addOverloadAlarms()
	s.addSystemAlarms()
	for _, summary := range s.substations {
		if summary != nil {
			s.overview.Substations = append(s.overview.Substations, summary)
		}
	}
	return s.survey
}

func getSubstation(model *grid.Model, feeder grid.FeederIndex) grid.SubstationIndex {
	return model.Sources[model.Feeders[feeder].Source].Substation
}

func newSummary(id string) *fenmarkv1.AreaSummary {
	return &fenmarkv1.AreaSummary{Id: id, Mode: fenmarkv1.Mode_MODE_AUTOMATIC}
}

func (s surveyor) getSubstationSummary(index grid.SubstationIndex) *fenmarkv1.AreaSummary {
	if s.substations[index] == nil {
		s.substations[index] = newSummary(s.model.Substations[index].ID)
	}
	return s.substations[index]
}

func (s surveyor) addFeeder(feeder grid.FeederIndex, part *feederSurvey) {
	own := part.summary
	if s.feeders[feeder] = own; part.isNormal {
		return
	}
	if len(part.queriedSegments) > 0 {
		s.answersDueAt[feeder] = part.queryDueAt
	}
	total := s.getSubstationSummary(getSubstation(s.model, feeder))
	total.CustomersOut += own.CustomersOut
	total.CustomersUnknown += own.CustomersUnknown
	total.FaultCount += own.FaultCount
	total.TagCount += own.TagCount
	total.OffNormalCount += own.OffNormalCount
	total.SilentCount += own.SilentCount
	total.HeldSwitchCount += own.HeldSwitchCount
	if own.Mode != fenmarkv1.Mode_MODE_AUTOMATIC {
		total.RestrictedFeederCount++
	}
	if len(part.alarms) > 0 {
		raisePriority(total, own.Priority)
	}
	s.overview.CustomersOut += own.CustomersOut
	s.overview.CustomersUnknown += own.CustomersUnknown
	s.overview.FaultCount += own.FaultCount
	s.overview.CustomersInferred += part.inferredCustomerCount
	s.overview.KwOut += part.kwOut
	s.alarms.entries = append(s.alarms.entries, part.alarms...)
	s.health.ProblemCount += int32(len(part.problemSwitches))
	for _, sw := range part.problemSwitches[:min(len(part.problemSwitches), maxProblems-len(s.health.Problems))] {
		record := s.current.Switch(sw)
		s.health.Problems = append(s.health.Problems, &fenmarkv1.SwitchProblem{
			Switch: s.model.Switches[sw].ID, Feeder: own.Id, SilentS: int32(s.links.getSilence(sw).Seconds()),
			Stuck: record.Stuck, DiskFailed: record.DiskFailed, Local: record.Local, IndicatorBad: record.IndicatorBad,
		})
	}
}

// countIncidents counts an incident in every substation in which it has a dead segment or a lost source.
func (s surveyor) countIncidents() {
	type areaIncident struct {
		substation grid.SubstationIndex // grid.None for the whole utility
		incident   uint64
	}
	isCounted := map[areaIncident]bool{}
	countOnce := func(key areaIncident, count *int32) {
		if !isCounted[key] {
			isCounted[key] = true
			*count++
		}
	}
	addIncident := func(substation grid.SubstationIndex, incident uint64) {
		countOnce(areaIncident{grid.None, incident}, &s.overview.IncidentCount)
		countOnce(areaIncident{substation, incident}, &s.getSubstationSummary(substation).IncidentCount)
	}
	for _, source := range s.current.ListLostSources() {
		addIncident(s.model.Sources[source].Substation, s.current.GetSourceLoss(source).Incident)
	}
	for feeder, part := range s.parts {
		for _, incident := range part.incidents {
			addIncident(getSubstation(s.model, grid.FeederIndex(feeder)), incident)
		}
	}
}
