package server

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"runtime"
	"sync"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/server/httplimit"
)

const (
	// Limits on all authenticated calls in progress. Each token may also hold 1/reserveDivisor of each, whatever the others hold.
	maxCallCount          = 8192
	maxTotalBodyBytes     = 64 << 20
	maxTotalResponseBytes = 192 << 20
	reserveDivisor        = 256
	// maxGzipRatio is the most by which a compressed body can expand.
	maxGzipRatio = 1032
	// A response of at most smallResponseBytes is bounded by maxCallCount alone.
	smallResponseBytes = 16 << 10
	// answerSlotCount large answers from the state, and as many from the history, are built and encoded at a time.
	answerSlotCount = 2
	// slotTimeout leaves a call that gets its slot half of requestTimeout.
	slotTimeout = requestTimeout / 2
)

// admission bounds the memory of the calls in progress, and their share of the event loop.
type admission struct {
	calls, bodyBytes, responseBytes httplimit.Budget
	stateAnswers, historyAnswers    *httplimit.FairSemaphore
	// encoders keeps the other answers from occupying every core, which would starve the event loop.
	encoders *httplimit.FairSemaphore
	// largeReads and largeWrites each admit one request to the event loop.
	largeReads, largeWrites *httplimit.FairSemaphore
}

func newAdmission() *admission {
	newBudget := func(limit int) httplimit.Budget {
		return httplimit.Budget{Limit: limit, Reserve: limit / reserveDivisor}
	}
	return &admission{
		calls: newBudget(maxCallCount), bodyBytes: newBudget(maxTotalBodyBytes), responseBytes: newBudget(maxTotalResponseBytes),
		stateAnswers: httplimit.NewFairSemaphore(answerSlotCount), historyAnswers: httplimit.NewFairSemaphore(answerSlotCount),
		encoders:   httplimit.NewFairSemaphore(max(1, runtime.GOMAXPROCS(0)/2)),
		largeReads: httplimit.NewFairSemaphore(1), largeWrites: httplimit.NewFairSemaphore(1),
	}
}

// refuseAsOverloaded returns the error for a call that has had no effect.
func (s *Server) refuseAsOverloaded(resource string) error {
	s.counters.Add("requests_refused_overload", 1)
	return newRetryableRefusal(fenmarkv1.Refusal_CODE_STALE, "the replica has too many %s in progress", resource)
}

// acquireSlot waits for a slot of semaphore, for slotTimeout at most.
func (s *Server) acquireSlot(ctx context.Context, semaphore *httplimit.FairSemaphore) error {
	ctx, cancel := context.WithTimeout(ctx, slotTimeout)
	defer cancel()
	if !semaphore.Acquire(ctx, getCaller(ctx).Name) {
		return s.refuseAsOverloaded("large requests")
	}
	return nil
}

// meteredCallKey is the context key of a request's *meteredCall.
type meteredCallKey struct{}

// meteredCall charges the response of one call to its caller.
type meteredCall struct {
	http.ResponseWriter
	server  *Server
	caller  string
	isWrite bool
	// slots, if not nil, has given the call a slot. The response then goes to buffer, so that
	// the slot, the message and the codec's buffers are free while the client reads.
	slots  *httplimit.FairSemaphore
	status int
	buffer bytes.Buffer
	// isEncoding means that the call holds a slot of encoders, until its next Write.
	isEncoding bool
}

// beginLargeAnswer gives the unary call of ctx one of slots, until its handler returns.
func (s *Server) beginLargeAnswer(ctx context.Context, slots *httplimit.FairSemaphore) error {
	err := s.acquireSlot(ctx, slots)
	if err == nil {
		ctx.Value(meteredCallKey{}).(*meteredCall).slots = slots
	}
	return err
}

// serveMetered serves an authenticated request within the limits of admission.
func (s *Server) serveMetered(handler http.Handler, writer http.ResponseWriter, request *http.Request) error {
	limits, caller := s.admission, getCaller(request.Context()).Name
	if !limits.calls.TryAcquire(caller, 1) {
		return s.refuseAsOverloaded("calls")
	}
	defer limits.calls.Release(caller, 1)
	call := &meteredCall{ResponseWriter: writer, server: s, caller: caller, isWrite: isWriteProcedure(request.URL.Path), status: http.StatusOK}
	call.runHandler(handler, request)
	if call.slots == nil {
		return nil
	}
	if !limits.responseBytes.TryAcquire(caller, call.buffer.Len()) {
		clear(writer.Header())
		return s.refuseAsOverloaded("bytes of answers")
	}
	defer limits.responseBytes.Release(caller, call.buffer.Len())
	writer.WriteHeader(call.status)
	_, _ = writer.Write(call.buffer.Bytes())
	return nil
}

func (c *meteredCall) runHandler(handler http.Handler, request *http.Request) {
	body := &meteredBody{ReadCloser: request.Body, call: c, expansion: 1, declaredBytes: int(min(request.ContentLength, maxRequestBytes))}
	if request.Header.Get("Content-Encoding")+request.Header.Get("Connect-Content-Encoding")+request.Header.Get("Grpc-Encoding") != "" {
		body.expansion = maxGzipRatio
	}
	defer func() {
		c.endEncoding()
		if body.releaseBytes(); c.slots != nil {
			c.slots.Release()
		}
	}()
	request = request.WithContext(context.WithValue(request.Context(), meteredCallKey{}, c))
	request.Body = body
	handler.ServeHTTP(c, request)
}

func (c *meteredCall) WriteHeader(status int) {
	if c.status = status; c.slots == nil {
		c.ResponseWriter.WriteHeader(status)
	}
}

func (c *meteredCall) Write(data []byte) (int, error) {
	if c.endEncoding(); c.slots != nil {
		return c.buffer.Write(data)
	}
	if budget := &c.server.admission.responseBytes; len(data) > smallResponseBytes && !c.isWrite {
		if !budget.TryAcquire(c.caller, len(data)) {
			c.server.counters.Add("responses_aborted_overload", 1)
			panic(http.ErrAbortHandler) // After an error, net/http would end the response normally, and an empty body is a valid message.
		}
		defer budget.Release(c.caller, len(data))
	}
	return c.ResponseWriter.Write(data)
}

func (c *meteredCall) Flush() {
	if c.slots == nil {
		_ = http.NewResponseController(c.ResponseWriter).Flush() // The next Write returns the error.
	}
}

// Unwrap serves http.ResponseController.
func (c *meteredCall) Unwrap() http.ResponseWriter { return c.ResponseWriter }

// meteredBody charges a request's body, at its largest size after decompression, as it arrives.
// A declared length is charged at once, since the parts of many bodies could otherwise fill the budget with none complete.
type meteredBody struct {
	io.ReadCloser
	call      *meteredCall
	expansion int
	// declaredBytes is negative if the length is unknown.
	declaredBytes int

	// mutex guards the rest, since a proxy's read can outlast the handler.
	mutex      sync.Mutex
	byteCount  int
	readBytes  int
	isReleased bool
}

func (b *meteredBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.readBytes += count
	// Only an administrator's model may exceed maxRequestBytes.
	if amount := min(max(b.readBytes, b.declaredBytes)*b.expansion, maxRequestBytes) - b.byteCount; amount > 0 && !b.isReleased {
		if !b.call.server.admission.bodyBytes.TryAcquire(b.call.caller, amount) {
			return 0, b.call.server.refuseAsOverloaded("bytes of requests")
		}
		b.byteCount += amount
	}
	return count, err
}

func (b *meteredBody) releaseBytes() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isReleased = true
	b.call.server.admission.bodyBytes.Release(b.call.caller, b.byteCount)
}
