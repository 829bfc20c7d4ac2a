package server

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/replica"
)

const (
	taskCapacity = 1024
	// requestTimeout applies when the caller sets no shorter one.
	requestTimeout = 10 * time.Second
)

// task is work for the event loop. It is skipped if ctx ends first.
type task struct {
	ctx context.Context
	run func(now time.Duration)
}

// writeRequest is implemented by the requests of all writes.
type writeRequest interface {
	GetOptions() *fenmarkv1.WriteOptions
}

// pendingRequests matches the core's responses to the waiting API calls.
type pendingRequests struct {
	lastID  atomic.Uint64
	waiters sync.Map // request id to chan replica.Response
}

func (p *pendingRequests) complete(response replica.Response) {
	if waiter, ok := p.waiters.LoadAndDelete(response.ID); ok {
		waiter.(chan replica.Response) <- response
	}
}

func (s *Server) enqueueTask(queue chan task, work task) error {
	select {
	case queue <- work:
		return nil
	default:
		s.counters.Add("requests_dropped_queue_full", 1)
		return newRetryableRefusal(fenmarkv1.Refusal_CODE_STALE, "the replica's request queue is full")
	}
}

// Inspect runs read on the event loop, once the view is proved or cannot be, and waits for it.
// read must be brief, and must not retain the core. After an error, read may still be running.
func (s *Server) Inspect(ctx context.Context, read func(now time.Duration, core *replica.Replica)) error {
	return s.inspectAfter(ctx, (*replica.Replica).AwaitView, read)
}

// InspectInTurn is InspectAtOnce for a read that may take milliseconds.
func (s *Server) InspectInTurn(ctx context.Context, read func(now time.Duration, core *replica.Replica)) error {
	return s.inspectAfter(ctx, (*replica.Replica).AwaitTurn, read)
}

func (s *Server) inspectAfter(
	ctx context.Context, await func(*replica.Replica, time.Duration, func(time.Duration)),
	read func(now time.Duration, core *replica.Replica),
) error {
	return s.awaitTask(ctx, func(now time.Duration, done chan struct{}) {
		await(s.core, now, func(now time.Duration) {
			read(now, s.core)
			close(done)
		})
	})
}

// InspectAtOnce is Inspect with no new proof, for a read that does not concern the log.
func (s *Server) InspectAtOnce(ctx context.Context, read func(now time.Duration, core *replica.Replica)) error {
	return s.awaitTask(ctx, func(now time.Duration, done chan struct{}) {
		read(now, s.core)
		close(done)
	})
}

// awaitTask has the event loop call run, and waits until done is closed.
func (s *Server) awaitTask(ctx context.Context, run func(now time.Duration, done chan struct{})) error {
	done := make(chan struct{})
	err := s.enqueueTask(s.reads, task{ctx, func(now time.Duration) { run(now, done) }})
	if err != nil {
		return err
	}
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return convertReadError(ctx.Err())
	}
}

// convertReadError gives the timeout of a read the refusal on which a client tries another replica.
func convertReadError(err error) error {
	if errors.Is(err, context.DeadlineExceeded) {
		return newRetryableRefusal(fenmarkv1.Refusal_CODE_STALE, "the replica's event loop did not answer before the timeout")
	}
	return err
}

// Call passes a SupervisorService request to the core and waits for its
// response. A refusal is a *connect.Error with the Refusal as its detail.
func (s *Server) Call(ctx context.Context, caller replica.Caller, request proto.Message) (proto.Message, error) {
	if query, isQuery := request.(*fenmarkv1.GetSwitchStatesRequest); isQuery &&
		caller.Role >= fenmarkv1.Role_ROLE_VIEWER && s.queries.CanServe(query) {
		return s.awaitResponse(ctx, s.queries.tasks, func(now time.Duration, id uint64) {
			s.queries.HandleQuery(now, id, query)
		})
	}
	queue := s.reads
	if _, isWrite := request.(writeRequest); isWrite {
		queue = s.writes
	}
	return s.awaitResponse(ctx, queue, func(now time.Duration, id uint64) { s.core.HandleRequest(now, id, caller, request) })
}

// awaitResponse has the loop of queue call submit with a new request id, and waits for the core's response.
func (s *Server) awaitResponse(ctx context.Context, queue chan task, submit func(now time.Duration, id uint64)) (proto.Message, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	id, waiter := s.pending.lastID.Add(1), make(chan replica.Response, 1)
	s.pending.waiters.Store(id, waiter)
	defer s.pending.waiters.Delete(id)
	if err := s.enqueueTask(queue, task{ctx, func(now time.Duration) { submit(now, id) }}); err != nil {
		return nil, err
	}
	select {
	case response := <-waiter:
		if response.Refusal != nil {
			return nil, convertRefusal(response.Refusal)
		}
		response.CompleteMessage()
		if status, ok := response.Message.(*fenmarkv1.GetStatusResponse); ok {
			s.addRuntimeCounters(status)
			s.addHistoryStatus(status)
			s.addManifestStatus(status)
			s.addRuntimeProblems(status)
		}
		return response.Message, nil
	case <-ctx.Done():
		if queue == s.reads {
			_ = s.enqueueTask(queue, task{context.WithoutCancel(ctx), func(time.Duration) { s.core.CancelRead(id) }})
		}
		if queue != s.writes {
			return nil, convertReadError(ctx.Err())
		}
		return nil, newRetryableRefusal(fenmarkv1.Refusal_CODE_OUTCOME_UNKNOWN,
			"the write had no outcome before the timeout, and may still commit")
	}
}

var refusalCodes = map[fenmarkv1.Refusal_Code]connect.Code{
	fenmarkv1.Refusal_CODE_UNSPECIFIED:     connect.CodeInternal,
	fenmarkv1.Refusal_CODE_NOT_LEADER:      connect.CodeUnavailable,
	fenmarkv1.Refusal_CODE_STALE:           connect.CodeUnavailable,
	fenmarkv1.Refusal_CODE_OUTCOME_UNKNOWN: connect.CodeUnavailable,
	fenmarkv1.Refusal_CODE_INVALID:         connect.CodeInvalidArgument,
	fenmarkv1.Refusal_CODE_NOT_FOUND:       connect.CodeNotFound,
	fenmarkv1.Refusal_CODE_FORBIDDEN:       connect.CodePermissionDenied,
	fenmarkv1.Refusal_CODE_UNSAFE:          connect.CodeFailedPrecondition,
}

// nextActionHeader repeats Refusal.next_action as percent-encoded JSON, since an error's detail is binary in every protocol.
const nextActionHeader = "Fenmark-Next-Action"

// newRetryableRefusal returns the error for a refusal that names no leader.
func newRetryableRefusal(code fenmarkv1.Refusal_Code, format string, arguments ...any) error {
	return convertRefusal(&fenmarkv1.Refusal{Code: code, Leader: -1, Reason: fmt.Sprintf(format, arguments...)})
}

func convertRefusal(refusal *fenmarkv1.Refusal) error {
	detail, err := connect.NewErrorDetail(refusal)
	if err != nil {
		return err
	}
	refused := connect.NewError(refusalCodes[refusal.Code], errors.New(refusal.Reason))
	refused.AddDetail(detail)
	if refusal.NextAction != nil {
		encoded, err := strictJSON("json").Marshal(refusal.NextAction)
		if err != nil {
			return err
		}
		refused.Meta().Set(nextActionHeader, url.PathEscape(string(encoded)))
	}
	return refused
}
