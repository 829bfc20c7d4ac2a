package server

import (
	"bytes"
	"context"
	"net/http"
	"runtime"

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
	// feederSlotCount feeders, and pageSlotCount short pages of the history and batches of its streams, are built or wait for an encoder at a time.
	feederSlotCount, pageSlotCount = 16, 8
	// slotTimeout leaves a call that gets its slot half of requestTimeout.
	slotTimeout = requestTimeout / 2
)

// admission bounds the memory of the calls in progress, and their share of the event loop.
type admission struct {
	calls, bodyBytes, responseBytes httplimit.Budget
	// writeBodyBytes replaces bodyBytes for the operators' writes.
	writeBodyBytes                            httplimit.Budget
	stateAnswers, historyAnswers              *httplimit.FairSemaphore
	feederAnswers, pageAnswers, streamBatches *httplimit.FairSemaphore
	// listPages holds the short pages of outages, which the event loop serves in turn.
	listPages *httplimit.FairSemaphore
	// rankedAnswers holds the long lists of alarms and of repairs.
	rankedAnswers *httplimit.FairSemaphore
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
		feederAnswers: httplimit.NewFairSemaphore(feederSlotCount), pageAnswers: httplimit.NewFairSemaphore(pageSlotCount), streamBatches: httplimit.NewFairSemaphore(pageSlotCount),
		writeBodyBytes: newBudget(maxTotalBodyBytes), encoders: httplimit.NewFairSemaphore(max(1, runtime.GOMAXPROCS(0)/2)),
		largeReads: httplimit.NewFairSemaphore(1), largeWrites: httplimit.NewFairSemaphore(1),
		listPages: httplimit.NewFairSemaphore(pageSlotCount), rankedAnswers: httplimit.NewFairSemaphore(answerSlotCount),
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
	// slots, if not nil, has given the call a slot. If isLarge, that slot also covers the encoding.
	slots   *httplimit.FairSemaphore
	isLarge bool
	// If isUnary, the response goes to buffer, so that the slot, the message and the codec's buffers are free while the client reads.
	isUnary    bool
	hasFlushed bool
	status     int
	buffer     bytes.Buffer
	// isEncoding means that the call holds a slot of encoders, and hasBatch one of streamBatches, until its next Write.
	isEncoding, hasBatch bool
}

func getMeteredCall(ctx context.Context) *meteredCall {
	return ctx.Value(meteredCallKey{}).(*meteredCall)
}

// beginAnswer gives the unary call of ctx one of slots, until its handler returns.
func (s *Server) beginAnswer(ctx context.Context, slots *httplimit.FairSemaphore) error {
	err := s.acquireSlot(ctx, slots)
	if call := getMeteredCall(ctx); err == nil {
		call.slots, call.isUnary = slots, true
	}
	return err
}

// beginLargeAnswer is beginAnswer for a call whose encoding would delay the others at admission.encoders.
func (s *Server) beginLargeAnswer(ctx context.Context, slots *httplimit.FairSemaphore) error {
	getMeteredCall(ctx).isLarge = true
	return s.beginAnswer(ctx, slots)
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
	if !call.isUnary {
		return nil
	}
	if call.isCharged(call.buffer.Len()) {
		if !limits.responseBytes.TryAcquire(caller, call.buffer.Len()) {
			clear(writer.Header())
			return s.refuseAsOverloaded("bytes of answers")
		}
		defer limits.responseBytes.Release(caller, call.buffer.Len())
	}
	writer.WriteHeader(call.status)
	_, _ = writer.Write(call.buffer.Bytes())
	if call.hasFlushed { // net/http would otherwise add a Content-Length, which excludes gRPC's trailers from HTTP/1.1.
		_ = http.NewResponseController(writer).Flush()
	}
	return nil
}

// isCharged reports that byteCount bytes of the response count against admission.responseBytes.
func (c *meteredCall) isCharged(byteCount int) bool {
	return byteCount > smallResponseBytes && !c.isWrite
}

func (c *meteredCall) runHandler(handler http.Handler, request *http.Request) {
	body := &meteredBody{ReadCloser: request.Body, call: c, budget: &c.server.admission.bodyBytes, expansion: 1, declaredBytes: int(min(request.ContentLength, maxRequestBytes))}
	if isOperatorWrite(request) {
		body.budget = &c.server.admission.writeBodyBytes
	}
	for _, header := range []string{"Content-Encoding", "Connect-Content-Encoding", "Grpc-Encoding"} {
		if encoding := request.Header.Get(header); encoding != "" && encoding != "identity" {
			body.expansion = maxGzipRatio
		}
	}
	defer func() {
		c.endEncoding()
		if body.releaseBytes(); c.slots != nil {
			c.slots.Release()
		}
	}()
	request = request.WithContext(context.WithValue(request.Context(), meteredCallKey{}, c))
	request.Body = prefetchBody(body)
	handler.ServeHTTP(c, request)
}

func (c *meteredCall) WriteHeader(status int) {
	if c.status = status; !c.isUnary {
		c.ResponseWriter.WriteHeader(status)
	}
}

func (c *meteredCall) Write(data []byte) (int, error) {
	if c.endEncoding(); c.isUnary {
		return c.buffer.Write(data)
	}
	if budget := &c.server.admission.responseBytes; c.isCharged(len(data)) {
		if !budget.TryAcquire(c.caller, len(data)) {
			c.server.counters.Add("responses_aborted_overload", 1)
			panic(http.ErrAbortHandler) // After an error, net/http would end the response normally, and an empty body is a valid message.
		}
		defer budget.Release(c.caller, len(data))
	}
	return c.ResponseWriter.Write(data)
}

func (c *meteredCall) Flush() {
	if c.hasFlushed = true; !c.isUnary {
		_ = http.NewResponseController(c.ResponseWriter).Flush() // The next Write returns the error.
	}
}

// Unwrap serves http.ResponseController.
func (c *meteredCall) Unwrap() http.ResponseWriter { return c.ResponseWriter }
