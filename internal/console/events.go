package console

import (
	"cmp"
	"context"
	"math"
	"strings"
	"time"

	"connectrpc.com/connect"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/history"
	"fenmark.example/fenmark/internal/report"
)

const (
	defaultEventLimit = 200
	maxEventLimit     = 10_000
	// maxScannedEvents bounds the work for one filtered page.
	maxScannedEvents = 100_000
	maxFilterBytes   = 200
	// maxStreamIdleTime is twice the time within which a leader logs an entry.
	maxStreamIdleTime = 10 * time.Second
	defaultPeriod     = 24 * time.Hour
	maxPeriod         = 3660 * 24 * time.Hour
)

// ListEvents implements the RPC. The history is a record of the past, so a
// replica answers from what it has even without a majority, and names what it may lack.
func (s *Service) ListEvents(ctx context.Context, request *fenmarkv1.ListEventsRequest) (*fenmarkv1.ListEventsResponse, error) {
	topics := make([]history.Topic, 0, 1)
	if request.Incident != 0 {
		topics = append(topics, history.GetIncidentTopic(request.Incident))
	}
	if request.Feeder != "" {
		topics = append(topics, history.GetFeederTopic(request.Feeder))
	}
	if request.WritesOnly {
		topics = append(topics, history.WritesTopic)
	}
	if len(topics) > 1 {
		return nil, s.buildRefusal(fenmarkv1.Refusal_CODE_INVALID, "set at most one of incident, feeder and writes_only")
	}
	if request.Limit < 0 || request.Limit > maxEventLimit {
		return nil, s.buildRefusal(fenmarkv1.Refusal_CODE_INVALID, "limit is %d; expected 1 to %d", request.Limit, maxEventLimit)
	}
	if len(request.Filter) > maxFilterBytes {
		return nil, s.buildRefusal(fenmarkv1.Refusal_CODE_INVALID, "filter has %d bytes; expected at most %d", len(request.Filter), maxFilterBytes)
	}
	cluster, err := s.describeCluster(ctx)
	if err != nil {
		return nil, err
	}
	view, err := s.recorder.OpenView(ctx, s.getVersion())
	if err != nil {
		return nil, err
	}
	if err := s.host.BeginEventPage(ctx, request); err != nil { // OpenView may wait, so it precedes the slot.
		return nil, err
	}
	response := &fenmarkv1.ListEventsResponse{Gaps: s.recorder.SelectRetainedGaps(view.Gaps)}
	if next := max(s.getVersion(), view.GetLastVersion()) + 1; !cluster.Serving {
		response.Gaps = append(response.Gaps, &fenmarkv1.HistoryGap{FirstVersion: next, LastVersion: next, ToUnixMs: time.Now().UnixMilli(), OpenEnded: true})
	}
	scannedCount, err := fillEventPage(ctx, request, response, func(visit func(*fenmarkv1.Event) bool) error {
		return view.ScanBackward(cmp.Or(topics...), cmp.Or(request.BeforeVersion, math.MaxUint64), visit)
	})
	// A feeder that has left the model keeps its events.
	if _, isKnown := s.getModel().FeederByID[request.Feeder]; err == nil && request.Feeder != "" && !isKnown && scannedCount == 0 && request.BeforeVersion == 0 && cluster.Serving {
		return nil, s.buildRefusal(fenmarkv1.Refusal_CODE_NOT_FOUND, "no feeder has the id %q, in the model or in this replica's history", request.Feeder)
	}
	if err == nil && request.Csv {
		var document strings.Builder
		err = report.WriteEventsCSV(&document, response.Events)
		response.Csv, response.Events = document.String(), nil
	}
	return response, err
}

// fillEventPage adds the events of scan that request selects to response, until the page is full or ctx ends.
func fillEventPage(ctx context.Context, request *fenmarkv1.ListEventsRequest, response *fenmarkv1.ListEventsResponse,
	scan func(visit func(*fenmarkv1.Event) bool) error,
) (scannedCount int, err error) {
	filter, limit, lastVersion := parseEventFilter(request.Filter), int(cmp.Or(request.Limit, defaultEventLimit)),
		uint64(0)
	err = scan(func(event *fenmarkv1.Event) bool {
		if (len(response.Events) >= limit || scannedCount >= maxScannedEvents) && event.Version != lastVersion {
			response.NextBeforeVersion = lastVersion
			return false
		}
		scannedCount, lastVersion = scannedCount+1, event.Version
		if filter.matchesEvent(event) {
			response.Events = append(response.Events, event)
		}
		return ctx.Err() == nil
	})
	return scannedCount, cmp.Or(err, ctx.Err())
}

// WatchEvents implements the RPC. It reads the file, so a slow client delays only itself.
func (s *Service) WatchEvents(ctx context.Context, request *fenmarkv1.WatchEventsRequest, stream *connect.ServerStream[fenmarkv1.WatchEventsResponse]) error {
	if err := s.recorder.Store.CheckAvailable(); err != nil {
		return err
	}
	cursor, err := s.recorder.OpenCursor(request.GetAfterVersion(), request.LogIdentity)
	if err != nil {
		return s.buildRefusal(fenmarkv1.Refusal_CODE_INVALID, "%v", err)
	}
	if request.AfterVersion == nil {
		if err := s.checkServing(ctx); err != nil {
			return err
		}
		cursor = s.recorder.OpenOwnCursor(s.getVersion())
	}
	sentAt, advancedAt, isCaughtUp := time.Time{}, time.Now(), false
	sendBatch := func() error {
		response, sentVersion := &fenmarkv1.WatchEventsResponse{}, cursor.Version
		if err := s.recorder.RewindCursor(cursor); err != nil {
			return s.buildRefusal(fenmarkv1.Refusal_CODE_STALE, "%v", err)
		} else if cursor.Version < sentVersion {
			response.Withdrawn = &fenmarkv1.HistoryGap{FirstVersion: cursor.Version + 1, LastVersion: sentVersion}
		}
		batch, found, err := s.recorder.ReadAtCursor(cursor, defaultEventLimit)
		if found = found || response.Withdrawn != nil; found {
			advancedAt = time.Now()
		} else if err == nil {
			err = s.checkIdleStream(cursor.Version, advancedAt)
		}
		if err != nil {
			return err
		}
		if batch.After > cursor.Version {
			response.Gap = &fenmarkv1.HistoryGap{
				FirstVersion: cursor.Version + 1, LastVersion: batch.After, ToUnixMs: batch.AfterMS,
			}
		}
		if found || time.Since(sentAt) > keepaliveInterval-refreshInterval {
			cursor.Version, sentAt = max(cursor.Version, batch.Through), time.Now()
			response.Events, response.Version, response.LogIdentity = batch.Events, cursor.Version,
				cursor.GetLogIdentity()
			if err := stream.Send(response); err != nil {
				return err
			}
		}
		isCaughtUp = len(batch.Events) < defaultEventLimit
		return nil
	}
	for {
		if err := s.host.LimitWork(ctx, sendBatch); err != nil {
			return err
		}
		if isCaughtUp {
			if err := s.waitForRefresh(ctx, time.Now().Add(refreshInterval)); err != nil {
				return err
			}
		}
	}
}

// checkIdleStream fails if a stream that has nothing after version may lack events, so that its client resumes elsewhere.
func (s *Service) checkIdleStream(version uint64, advancedAt time.Time) error {
	if problem := s.recorder.Store.GetProblem(); problem != nil {
		return s.buildRefusal(fenmarkv1.Refusal_CODE_STALE, "this replica's history is not written after version %d: %v", version, problem)
	}
	if time.Since(advancedAt) > maxStreamIdleTime {
		return s.buildRefusal(fenmarkv1.Refusal_CODE_STALE, "this replica's history has not passed version %d for %v", version, maxStreamIdleTime)
	}
	return nil
}

// GetReport implements the RPC.
func (s *Service) GetReport(ctx context.Context, request *fenmarkv1.GetReportRequest) (*fenmarkv1.GetReportResponse, error) {
	if err := s.checkServing(ctx); err != nil {
		return nil, err // A stale state would show restored segments as still out.
	}
	now := s.recorder.ReadClock().UnixMilli()
	toMS := min(cmp.Or(request.ToUnixMs, now), now)
	durationMS := cmp.Or(request.DurationMs, defaultPeriod.Milliseconds())
	from, to := time.UnixMilli(cmp.Or(request.FromUnixMs, toMS-durationMS)), time.UnixMilli(toMS)
	if !from.Before(to) || to.Sub(from) > maxPeriod {
		return nil, s.buildRefusal(fenmarkv1.Refusal_CODE_INVALID, "the period is %s to %s; expected a start in the past, and an end after it by at most 10 years",
			from.UTC().Format(time.RFC3339), to.UTC().Format(time.RFC3339))
	}
	built, gaps, err := s.recorder.BuildReport(ctx, from, to, time.UnixMilli(now))
	if err != nil {
		return nil, err
	}
	var document strings.Builder
	switch request.Format {
	case fenmarkv1.GetReportRequest_FORMAT_HTML:
		err = built.WriteHTML(&document)
	case fenmarkv1.GetReportRequest_FORMAT_CSV:
		err = built.WriteCSV(&document)
	default:
	}
	return &fenmarkv1.GetReportResponse{
		Document: document.String(), Gaps: gaps, IncidentCount: int32(len(built.Incidents)), PeakCustomersOut: int32(built.PeakCustomersOut),
		CustomerMinutes: built.CustomerMinutes, CustomerMinutesAvoided: built.AvoidedMinutes,
		SaidiMinutes: built.SAIDI, Saifi: built.SAIFI, CaidiMinutes: built.CAIDI, Maifi: built.MAIFI,
		SustainedCustomers: int64(built.SustainedCustomers), MomentaryCustomers: int64(built.MomentaryCustomers), CarriedCustomers: int64(built.CarriedCustomers),
		UnidentifiedFuseCount: int32(built.UnidentifiedFuseCount),
	}, err
}
