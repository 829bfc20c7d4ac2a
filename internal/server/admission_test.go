package server

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"fenmark.example/fenmark/api/client"
	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/replica"
)

// stalledWriter is the response to a client that reads nothing until ctx ends.
type stalledWriter struct {
	*httptest.ResponseRecorder
	ctx       context.Context
	byteCount *atomic.Int64
}

func (w stalledWriter) Write(data []byte) (int, error) {
	w.byteCount.Add(int64(len(data)))
	<-w.ctx.Done()
	return 0, w.ctx.Err()
}

func newCallerRequest(t *testing.T, caller, body string) *http.Request {
	return httptest.NewRequestWithContext(context.WithValue(t.Context(), callerKey{}, replica.Caller{Name: caller}), http.MethodPost, "/", strings.NewReader(body))
}

func TestUnreadAnswersAreBoundedAndBlockNoOtherCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, answer := &Server{admission: newAdmission()}, make([]byte, 8<<20)
		handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if err := s.beginLargeAnswer(request.Context(), s.admission.stateAnswers); err != nil {
				t.Error(err)
			}
			_, _ = writer.Write(answer)
		})
		ctx, disconnect := context.WithCancel(t.Context())
		defer disconnect()
		var byteCount, refusedCount atomic.Int64
		for range 20 {
			go func() {
				err := s.serveMetered(handler, stalledWriter{httptest.NewRecorder(), ctx, &byteCount}, newCallerRequest(t, "stalled", ""))
				if client.GetRefusal(err).GetCode() == fenmarkv1.Refusal_CODE_STALE {
					refusedCount.Add(1)
				}
			}()
		}
		synctest.Wait()
		if byteCount.Load() != maxTotalResponseBytes/2 || refusedCount.Load() != 8 {
			t.Errorf("%d bytes wait and %d calls are refused, expected %d and 8", byteCount.Load(), refusedCount.Load(), maxTotalResponseBytes/2)
		}
		for _, caller := range []string{"other", "stalled"} {
			recorder := httptest.NewRecorder()
			if err := s.serveMetered(handler, recorder, newCallerRequest(t, caller, "")); err != nil || recorder.Body.Len() != len(answer) {
				t.Errorf("%s got %d bytes and the error %v, expected the whole answer", caller, recorder.Body.Len(), err)
			}
			disconnect()
			synctest.Wait()
		}
	})
}

func TestCompressedBodiesCountAtTheirLargestSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Server{admission: newAdmission()}
		var admittedCount atomic.Int64
		handler := http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			if _, err := io.Copy(io.Discard, request.Body); err == nil {
				admittedCount.Add(1)
				<-request.Context().Done()
			}
		})
		for range 20 {
			request := newCallerRequest(t, "viewer", strings.Repeat("x", 5000))
			request.Header.Set("Content-Encoding", "gzip")
			go func() { _ = s.serveMetered(handler, httptest.NewRecorder(), request) }()
		}
		synctest.Wait()
		if expected := int64(maxTotalBodyBytes / 2 / maxRequestBytes); admittedCount.Load() != expected {
			t.Errorf("%d bodies are in progress, expected %d", admittedCount.Load(), expected)
		}
	})
}

func TestEventLoopGetsOneLargeWriteAndNoOversizeOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Server{admission: newAdmission(), writes: make(chan task, taskCapacity)}
		setForecast := func(stepCount int) error {
			_, err := s.callWithinLimits(t.Context(), &fenmarkv1.SetForecastRequest{Profile: make([]*fenmarkv1.SetForecastRequest_Step, stepCount)})
			return err
		}
		if err := setForecast(10_001); connect.CodeOf(err) != connect.CodeInvalidArgument || len(s.writes) != 0 {
			t.Errorf("an oversize write gave the error %v and queued %d tasks, expected invalid_argument and 0", err, len(s.writes))
		}
		for range 10 {
			go func() { _ = setForecast(10_000) }()
		}
		time.Sleep(time.Second)
		if len(s.writes) != 1 {
			t.Errorf("%d large writes are queued, expected 1", len(s.writes))
		}
	})
}

func TestEventLoopGetsOneLargeReadAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Server{admission: newAdmission(), reads: make(chan task, taskCapacity)}
		var refusedCount atomic.Int64
		handler := http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			_, err := s.callWithinLimits(request.Context(), &fenmarkv1.ListPlansRequest{})
			if client.GetRefusal(err).GetCode() == fenmarkv1.Refusal_CODE_STALE {
				refusedCount.Add(1)
			}
		})
		const readCount = 40
		for range readCount {
			go func() { _ = s.serveMetered(handler, httptest.NewRecorder(), newCallerRequest(t, "viewer", "")) }()
		}
		synctest.Wait()
		for id := range uint64(readCount) {
			<-s.reads
			s.pending.complete(replica.Response{ID: id + 1}) // The event loop finds the read large.
		}
		time.Sleep(slotTimeout - time.Second)
		if len(s.reads) != 1 {
			t.Errorf("%d large reads are queued, expected 1", len(s.reads))
		}
		if time.Sleep(2 * time.Second); refusedCount.Load() < readCount-answerSlotCount {
			t.Errorf("%d of %d reads are refused after their timeout, expected all with no slot", refusedCount.Load(), readCount)
		}
	})
}

// encodingStream takes a second to encode each message, and its client then reads nothing.
type encodingStream struct {
	connect.StreamingHandlerConn
	writer http.ResponseWriter
}

func (s encodingStream) Send(any) error {
	time.Sleep(time.Second)
	_, err := s.writer.Write([]byte{0})
	return err
}

func TestStreamsEncodeOnHalfOfTheCoresAndStallNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, slotCount := &Server{admission: newAdmission()}, max(1, runtime.GOMAXPROCS(0)/2)
		watch := encodingLimiter{}.WrapStreamingHandler(func(_ context.Context, stream connect.StreamingHandlerConn) error {
			return stream.Send(&fenmarkv1.Event{Text: strings.Repeat("x", 2*maxUnlimitedEncodeBytes)})
		})
		handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			_ = watch(request.Context(), encodingStream{writer: writer})
		})
		var encodedCount atomic.Int64
		for range 3 * slotCount {
			go func() {
				_ = s.serveMetered(handler, stalledWriter{httptest.NewRecorder(), t.Context(), &encodedCount}, newCallerRequest(t, "viewer", ""))
			}()
		}
		for round := 1; round <= 3; round++ {
			time.Sleep(time.Second)
			if synctest.Wait(); encodedCount.Load() != int64(round*slotCount) {
				t.Errorf("%d messages are encoded after %d s, expected %d", encodedCount.Load(), round, round*slotCount)
			}
		}
	})
}

func TestConcurrentBodiesDoNotExhaustTheBudgetWithTheirParts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Server{admission: newAdmission()}
		var partialCount, wholeCount atomic.Int64
		handler := http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			for chunkIndex := 0; ; chunkIndex++ {
				switch _, err := io.CopyN(io.Discard, request.Body, 64<<10); {
				case errors.Is(err, io.EOF):
					wholeCount.Add(1)
					return
				case err != nil:
					partialCount.Add(int64(min(chunkIndex, 1)))
					return
				}
				time.Sleep(time.Millisecond)
			}
		})
		body := strings.Repeat("x", maxRequestBytes/2)
		for range 200 {
			request := newCallerRequest(t, "viewer", body)
			go func() { _ = s.serveMetered(handler, httptest.NewRecorder(), request) }()
		}
		time.Sleep(time.Second)
		if expected := int64(maxTotalBodyBytes / maxRequestBytes); wholeCount.Load() != expected || partialCount.Load() != 0 {
			t.Errorf("%d bodies were read whole and %d in part, expected %d and 0", wholeCount.Load(), partialCount.Load(), expected)
		}
	})
}
