// Package console serves the web console and ConsoleService, the read models behind it.
//
// The replica gives only what is not in the log: its own condition, the radio
// links, and the detail of one feeder. Everything that concerns the
// whole utility is computed from the history Recorder's copy of the state, one
// feeder at a time, and again only for the feeders that a change affects. Each
// result is cached briefly, so the loop's cost does not grow with the number of consoles.
package console

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/history"
	"fenmark.example/fenmark/internal/repair"
	"fenmark.example/fenmark/internal/replica"
	"fenmark.example/fenmark/internal/supervisor"
	"fenmark.example/fenmark/internal/supervisor/state"
)

const (
	// refreshInterval is how long a survey or a feeder's detail is reused.
	refreshInterval = 200 * time.Millisecond
	// keepaliveInterval is the longest silence on a stream.
	keepaliveInterval = time.Second
	// inspectTimeout bounds the wait for the event loop.
	inspectTimeout = 2 * time.Second
)

// Host is the server that runs the replica.
type Host struct {
	// ProveView reports whether the replica has proved that it has applied every entry committed before the call.
	ProveView func(ctx context.Context) (isProved bool, err error)
	// InspectAtOnce runs read on the event loop, with no new proof. After an error, read may still be running.
	InspectAtOnce func(ctx context.Context, read func(now time.Duration, core *replica.Replica)) error
	// InspectInTurn is InspectAtOnce for a read that may take milliseconds.
	InspectInTurn func(ctx context.Context, read func(now time.Duration, core *replica.Replica)) error
	// SampleLinks is replica.Replica.SampleLinks at the present time.
	SampleLinks func(model *grid.Model, switches []grid.SwitchIndex, samples []replica.LinkSample)
	// GetSuspendedTime, if not nil, returns for how long the monotonic clock is known to have stood still in all.
	GetSuspendedTime func() time.Duration
	// BeginFeeder waits until few other calls build the view of a feeder. The call of ctx counts as one until it ends.
	BeginFeeder func(ctx context.Context) error
	// GetCaller returns the authenticated caller of a request.
	GetCaller func(context.Context) replica.Caller
	// CheckCaller fails if the token of a running request has since been revoked.
	CheckCaller func(context.Context) error
	// ConvertRefusal returns the API error that carries a refusal.
	ConvertRefusal func(*fenmarkv1.Refusal) error
	// ListOutages calls the replica with the index leader, and GetSettings this one, as the caller of ctx.
	ListOutages func(ctx context.Context, leader int, request *fenmarkv1.ListOutagesRequest) (*fenmarkv1.ListOutagesResponse, error)
	GetSettings func(context.Context) (*fenmarkv1.GetSettingsResponse, error)
	// Settings are the configured ones.
	Settings supervisor.Settings
	// ListAlarms, if not nil, returns the alarms about the server itself.
	ListAlarms func() []*fenmarkv1.Alarm
	// BeginEventPage waits until few other calls read a page of the history. The call of ctx counts as one until it ends.
	BeginEventPage func(ctx context.Context, request *fenmarkv1.ListEventsRequest) error
	// BeginList waits until few other calls hold a long list, if one of rowCount rows is long.
	BeginList func(ctx context.Context, rowCount int) error
	// LimitWork runs work, which builds and sends one message of the stream of ctx, once few other streams do.
	LimitWork func(ctx context.Context, work func() error) error
}

// Service implements fenmarkv1connect.ConsoleServiceHandler.
type Service struct {
	host     Host
	recorder *history.Recorder

	surveys    cache[*survey]
	lastSurvey atomic.Pointer[survey]
	links      cache[*linkSurvey]
	feeders    sync.Map // feeder id to *cache[*fenmarkv1.GetFeederResponse]
	ranking    backgroundCache[ranking]
	answers    backgroundCache[leaderAnswers]
	demand     answerDemand

	provisionalRanking cache[*fenmarkv1.ListRepairsResponse]
	// Only the one running computation of ranking uses these.
	ranker      *repair.Ranker
	rankedModel *grid.Model

	// index belongs to the callbacks of the recorder, which exclude each other.
	index *feederIndex

	searchMutex sync.Mutex
	searchIndex *searchIndex
}

// NewService returns a Service. It does no work while nobody calls it.
func NewService(host Host, recorder *history.Recorder) *Service {
	return &Service{host: host, recorder: recorder}
}

func (s *Service) getModel() (model *grid.Model) {
	s.recorder.ReadState(func(current *state.State) { model = current.Model })
	return model
}

func (s *Service) getVersion() (version uint64) {
	s.recorder.ReadState(func(current *state.State) { version = current.Version })
	return version
}

// checkServing refuses unless the replica proves its view now.
func (s *Service) checkServing(ctx context.Context) error {
	cluster, err := s.describeCluster(ctx)
	if err == nil && !cluster.Serving {
		err = s.host.ConvertRefusal(replica.RefuseAsStale(int(cluster.Replica)))
	}
	return err
}

func (s *Service) buildRefusal(code fenmarkv1.Refusal_Code, format string, arguments ...any) error {
	return s.host.ConvertRefusal(supervisor.Refuse(code, format, arguments...))
}

// getFreshSurvey refuses while the replica cannot prove its view.
func (s *Service) getFreshSurvey(ctx context.Context) (*survey, error) {
	current, err := s.getSurvey(ctx)
	if err == nil && !current.overview.Cluster.Serving {
		err = s.host.ConvertRefusal(replica.RefuseAsStale(int(current.overview.Cluster.Replica)))
	}
	return current, err
}

// GetSession implements the RPC.
func (s *Service) GetSession(ctx context.Context, _ *fenmarkv1.GetSessionRequest) (*fenmarkv1.GetSessionResponse, error) {
	var layout *feederLayout
	var digest uint64
	s.readIndex(func(current *state.State) { layout, digest = s.index.feederLayout, current.ModelDigest() })
	caller, model := s.host.GetCaller(ctx), layout.model
	response := &fenmarkv1.GetSessionResponse{
		Caller: caller.Name, Role: caller.Role, Network: model.Name, ModelDigest: digest,
		FeederCount: int32(len(model.Feeders)), SwitchCount: int32(len(model.Switches)),
		CustomerCount: int64(layout.customerCount),
	}
	for i := range model.Substations {
		response.Substations = append(response.Substations, model.Substations[i].ID)
	}
	return response, nil
}

// getNextSurvey returns a survey that follows the call, since a crew reads the advice just before it closes a switch.
func (s *Service) getNextSurvey(ctx context.Context) (*survey, error) {
	requestedAt := time.Now()
	current, err := s.getFreshSurvey(ctx)
	if err == nil && current.takenAt.Before(requestedAt) {
		if err = s.waitForRefresh(ctx, s.surveys.getExpiry(current.takenAt)); err == nil {
			current, err = s.getFreshSurvey(ctx)
		}
	}
	return current, err
}

// GetOverview implements the RPC.
func (s *Service) GetOverview(ctx context.Context, _ *fenmarkv1.GetOverviewRequest) (*fenmarkv1.Overview, error) {
	current, err := s.getExplainedSurvey(ctx, func(current *survey) []alarmEntry { return current.alarms.leading })
	if err != nil {
		return nil, err
	}
	return current.overview, nil
}

// WatchOverview implements the RPC. A slow client skips overviews; nothing queues for it.
func (s *Service) WatchOverview(ctx context.Context, _ *fenmarkv1.GetOverviewRequest, stream *connect.ServerStream[fenmarkv1.Overview]) error {
	var sent *survey
	for {
		current, err := s.getStreamSurvey(ctx)
		if err != nil {
			return err
		}
		if sent == nil || current.isDueAfter(sent) {
			if err := stream.Send(current.overview); err != nil {
				return err
			}
			sent = current
		}
		refreshAt := s.surveys.getExpiry(current.takenAt)
		if reusedUntil := current.getReuseDeadline(); reusedUntil.After(refreshAt) {
			refreshAt = reusedUntil
		}
		if err := s.waitForRefresh(ctx, refreshAt); err != nil {
			return err
		}
	}
}

// isDueAfter reports that a stream whose last overview was that of sent must send this one.
func (s *survey) isDueAfter(sent *survey) bool {
	age := s.takenAt.Sub(sent.takenAt)
	return s.overview.Version != sent.overview.Version && age >= sent.streamInterval ||
		age > keepaliveInterval-refreshInterval
}

// waitForRefresh waits until the time refreshAt. It fails if
// ctx ends, or if the stream's caller is no longer accepted.
func (s *Service) waitForRefresh(ctx context.Context, refreshAt time.Time) error {
	select {
	case <-time.After(time.Until(refreshAt)):
		return s.host.CheckCaller(ctx)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// GetSubstation implements the RPC.
func (s *Service) GetSubstation(ctx context.Context, request *fenmarkv1.GetSubstationRequest) (*fenmarkv1.GetSubstationResponse, error) {
	current, err := s.getFreshSurvey(ctx)
	if err != nil {
		return nil, err
	}
	model := current.model
	index, ok := model.SubstationByID[request.Substation]
	if !ok {
		return nil, s.buildRefusal(fenmarkv1.Refusal_CODE_NOT_FOUND, "no substation has the id %q", request.Substation)
	}
	response := &fenmarkv1.GetSubstationResponse{Version: current.overview.Version,
		Summary: cmp.Or(current.substations[index], newSummary(request.Substation))}
	for _, source := range model.Substations[index].Sources {
		response.Sources = append(response.Sources, current.sources[source])
		for _, feeder := range model.Sources[source].Feeders {
			response.Feeders = append(response.Feeders, current.feeders[feeder])
		}
	}
	return response, nil
}

// GetHealth implements the RPC.
func (s *Service) GetHealth(ctx context.Context, _ *fenmarkv1.GetHealthRequest) (*fenmarkv1.GetHealthResponse, error) {
	current, err := s.getSurvey(ctx)
	if err != nil {
		return nil, err
	}
	return current.health, nil
}
