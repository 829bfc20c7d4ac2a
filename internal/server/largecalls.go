package server

import (
	"context"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/replica"
	"fenmark.example/fenmark/internal/supervisor"
)

const (
	// A read above maxSmallRowCount, or a write above maxSmallWriteBytes, is large: a turn of the event loop serves at most one of each.
	maxSmallRowCount   = 256
	maxSmallWriteBytes = 4 << 10
	// A page of at most maxShortPageRows outages does not wait for a whole list.
	maxShortPageRows = 2000
	// maxConsoleRequestBytes fits any id or search text, which a refusal repeats.
	maxConsoleRequestBytes = 16 << 10
	// After a large read, the next one waits for pausePerRow, which is about the time that it took.
	pausePerRow = time.Microsecond
)

// callWithinLimits is Call for the request of a client, which may have any size.
func (s *Server) callWithinLimits(ctx context.Context, request proto.Message) (proto.Message, error) {
	if refusal := supervisor.CheckSize(request); refusal != nil {
		proto.Reset(request) // It may be 35 times as large as its encoding, and Connect retains it until the refusal is sent.
		return nil, convertRefusal(refusal)
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if _, isWrite := request.(writeRequest); !isWrite {
		return s.callRead(ctx, request)
	}
	if proto.Size(request) > maxSmallWriteBytes {
		if err := s.acquireSlot(ctx, s.admission.largeWrites); err != nil {
			return nil, err
		}
		defer s.admission.largeWrites.Release()
	}
	return s.Call(ctx, getCaller(ctx), request)
}

// isShortPage takes the most rows that a request allows, or 0 for a whole list.
func isShortPage(rowCount int) bool { return rowCount > 0 && rowCount <= maxShortPageRows }

// callRead serves a small read at once. Only the event loop knows the size of a list, so a large one visits it twice.
func (s *Server) callRead(ctx context.Context, request proto.Message) (proto.Message, error) {
	supervisor.RemoveRepeatedIDs(request)
	caller, rowCount := getCaller(ctx), 0
	if list, isList := request.(*fenmarkv1.ListOutagesRequest); isList && isShortPage(int(list.PageSize)+len(list.Buses)) {
		if err := s.beginAnswer(ctx, s.admission.listPages); err != nil {
			return nil, err
		}
		return s.Call(ctx, caller, request)
	}
	if query, isQuery := request.(*fenmarkv1.GetSwitchStatesRequest); isQuery {
		if rowCount = s.queries.CountRows(query); rowCount <= maxSmallRowCount {
			return s.Call(ctx, caller, request)
		}
	} else if response, err := s.awaitResponse(ctx, s.reads, func(now time.Duration, id uint64) {
		if rowCount = s.core.EstimateRowCount(request); rowCount > maxSmallRowCount {
			s.pending.complete(replica.Response{ID: id})
		} else {
			s.core.HandleRequest(now, id, caller, request)
		}
	}); err != nil || response != nil {
		return response, err
	}
	if err := s.beginLargeAnswer(ctx, s.admission.stateAnswers); err != nil {
		return nil, err
	}
	if err := s.acquireSlot(ctx, s.admission.largeReads); err != nil {
		return nil, err
	}
	defer time.AfterFunc(time.Duration(rowCount)*pausePerRow, s.admission.largeReads.Release)
	return s.Call(ctx, caller, request)
}

// limitConsoleCalls refuses an oversize request, and gives a slot to each report.
func (s *Server) limitConsoleCalls(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, call connect.AnyRequest) (connect.AnyResponse, error) {
		if size := proto.Size(call.Any().(proto.Message)); size > maxConsoleRequestBytes {
			return nil, convertRefusal(supervisor.Refuse(fenmarkv1.Refusal_CODE_INVALID, "the request has %d bytes in protobuf; expected at most %d", size, maxConsoleRequestBytes))
		}
		if _, isReport := call.Any().(*fenmarkv1.GetReportRequest); isReport {
			if err := s.beginLargeAnswer(ctx, s.admission.historyAnswers); err != nil {
				return nil, err
			}
		}
		return next(ctx, call)
	}
}

// beginFeeder implements console.Host.BeginFeeder.
func (s *Server) beginFeeder(ctx context.Context) error {
	return s.beginAnswer(ctx, s.admission.feederAnswers)
}

// beginEventPage implements console.Host.BeginEventPage.
func (s *Server) beginEventPage(ctx context.Context, request *fenmarkv1.ListEventsRequest) error {
	if request.Limit > maxSmallRowCount || request.Filter != "" {
		return s.beginLargeAnswer(ctx, s.admission.historyAnswers)
	}
	return s.beginAnswer(ctx, s.admission.pageAnswers)
}

// beginList implements console.Host.BeginList.
func (s *Server) beginList(ctx context.Context, rowCount int) error {
	if rowCount > maxSmallRowCount {
		return s.beginLargeAnswer(ctx, s.admission.rankedAnswers)
	}
	return nil
}
