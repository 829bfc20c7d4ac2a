package server

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"connectrpc.com/connect"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/api/fenmark/v1/fenmarkv1connect"
	"fenmark.example/fenmark/internal/replica"
)

func TestHandlerStartsOnlyWithTheWholeBody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, request := &Server{admission: newAdmission()}, newCallerRequest(t, "viewer", "")
		reader, upload := io.Pipe()
		request.Body, request.ContentLength = reader, -1
		var hasStarted bool
		var body []byte
		go func() {
			_ = s.serveMetered(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
				hasStarted = true
				body, _ = io.ReadAll(request.Body)
			}), httptest.NewRecorder(), request)
		}()
		_, _ = io.WriteString(upload, "{")
		if synctest.Wait(); hasStarted {
			t.Error("the handler, which takes a pooled buffer, started during the upload")
		}
		_, _ = io.WriteString(upload, "}")
		_ = upload.Close()
		if synctest.Wait(); string(body) != "{}" {
			t.Errorf("the handler read %q, expected {}", body)
		}
	})
}

func TestUnaryHandlerEndsBeforeItsAnswerIsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, hasEnded := &Server{admission: newAdmission()}, false
		call := encodingLimiter{}.WrapUnary(func(context.Context, connect.AnyRequest) (connect.AnyResponse, error) {
			return connect.NewResponse(&fenmarkv1.ListTagsResponse{}), nil
		})
		var byteCount atomic.Int64
		go func() {
			_ = s.serveMetered(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				_, _ = call(request.Context(), nil)
				_, _ = writer.Write([]byte("{}"))
				hasEnded = true
			}), stalledWriter{httptest.NewRecorder(), t.Context(), &byteCount}, newCallerRequest(t, "viewer", ""))
		}()
		if synctest.Wait(); !hasEnded || byteCount.Load() != 2 {
			t.Errorf("hasEnded is %t with %d bytes unread, expected true with 2", hasEnded, byteCount.Load())
		}
	})
}

func TestViewersUploadsBlockNoCompressedWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Server{admission: newAdmission()}
		var admittedCount atomic.Int64
		handler := http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			if _, err := io.Copy(io.Discard, request.Body); err == nil {
				admittedCount.Add(1)
				<-request.Context().Done()
			}
		})
		sendWrite := func(caller replica.Caller) (isAdmitted bool) {
			request := httptest.NewRequestWithContext(context.WithValue(t.Context(), callerKey{}, caller),
				http.MethodPost, fenmarkv1connect.SupervisorServicePlaceTagProcedure, strings.NewReader(strings.Repeat("x", 5000)))
			request.Header.Set("Content-Encoding", "gzip")
			previousCount := admittedCount.Load()
			go func() { _ = s.serveMetered(handler, httptest.NewRecorder(), request) }()
			synctest.Wait()
			return admittedCount.Load() > previousCount
		}
		for index := range maxTotalBodyBytes / maxRequestBytes {
			sendWrite(replica.Caller{Name: fmt.Sprint(index), Role: fenmarkv1.Role_ROLE_VIEWER})
		}
		if sendWrite(replica.Caller{Name: "viewer", Role: fenmarkv1.Role_ROLE_VIEWER}) {
			t.Error("a viewer's body is admitted above the limit")
		}
		if !sendWrite(replica.Caller{Name: "operator", Role: fenmarkv1.Role_ROLE_OPERATOR}) {
			t.Error("the operator's write is refused")
		}
	})
}

func TestFewFeedersAndEventPagesAreBuiltAtATime(t *testing.T) {
	for _, message := range []connect.AnyRequest{connect.NewRequest(&fenmarkv1.GetFeederRequest{}), connect.NewRequest(&fenmarkv1.ListEventsRequest{Limit: maxSmallRowCount})} {
		synctest.Test(t, func(t *testing.T) {
			s, finish := &Server{admission: newAdmission()}, make(chan struct{})
			var startedCount atomic.Int64
			call := s.limitConsoleCalls(func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
				if page, isPage := request.Any().(*fenmarkv1.ListEventsRequest); isPage {
					if err := s.beginEventPage(ctx, page); err != nil {
						return nil, err
					}
				} else if err := s.beginFeeder(ctx); err != nil {
					return nil, err
				}
				startedCount.Add(1)
				<-finish
				return connect.NewResponse(&fenmarkv1.ListEventsResponse{}), nil
			})
			handler := http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { _, _ = call(request.Context(), message) })
			for range 200 {
				go func() { _ = s.serveMetered(handler, httptest.NewRecorder(), newCallerRequest(t, "viewer", "")) }()
			}
			if synctest.Wait(); startedCount.Load() > 16 {
				t.Errorf("%d calls with %T are in progress, expected at most 16", startedCount.Load(), message.Any())
			}
			close(finish)
			if synctest.Wait(); startedCount.Load() != 200 {
				t.Errorf("%d calls with %T were served, expected 200", startedCount.Load(), message.Any())
			}
		})
	}
}

func TestStreamBuildsItsMessageUnderABatchSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, finish, slotCount := &Server{admission: newAdmission()}, make(chan struct{}), int64(pageSlotCount)
		var startedCount atomic.Int64
		handler := http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			_ = runWithBatchSlot(request.Context(), func() error {
				startedCount.Add(1)
				<-finish
				return nil
			})
			<-request.Context().Done()
		})
		for range 3 * slotCount {
			go func() { _ = s.serveMetered(handler, httptest.NewRecorder(), newCallerRequest(t, "viewer", "")) }()
		}
		if synctest.Wait(); startedCount.Load() != slotCount {
			t.Errorf("%d streams build a message, expected %d", startedCount.Load(), slotCount)
		}
		for range max(1, runtime.GOMAXPROCS(0)/2) { // This deadlocks if a stream that is still reading holds an encoder.
			s.admission.encoders.Acquire(t.Context(), "other")
		}
		close(finish)
		if synctest.Wait(); startedCount.Load() != 3*slotCount {
			t.Errorf("%d streams had a slot after the others became idle, expected %d", startedCount.Load(), 3*slotCount)
		}
	})
}

func TestBufferedAnswerKeepsItsStatusInEachProtocol(t *testing.T) {
	s := &Server{admission: newAdmission()}
	handler := connect.NewUnaryHandlerSimple("/test.Service/Call", func(_ context.Context, request *fenmarkv1.Event) (*fenmarkv1.Event, error) {
		if request.Text == "" {
			return nil, connect.NewError(connect.CodeNotFound, nil)
		}
		return request, nil
	}, handlerOptions)
	listener := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { _ = s.serveMetered(handler, writer, request) }))
	listener.EnableHTTP2 = true
	listener.StartTLS()
	defer listener.Close()
	for name, protocol := range map[string]connect.ClientOption{"Connect": connect.WithProtoJSON(), "gRPC": connect.WithGRPC(), "gRPC-Web": connect.WithGRPCWeb()} {
		caller := connect.NewClient[fenmarkv1.Event, fenmarkv1.Event](listener.Client(), listener.URL+"/test.Service/Call", protocol)
		if response, err := caller.CallUnary(t.Context(), connect.NewRequest(&fenmarkv1.Event{Text: "x"})); err != nil || response.Msg.Text != "x" {
			t.Errorf("%s gave %v and the error %v, expected the request's text", name, response, err)
		} else if length := response.Header().Get("Content-Length"); name == "gRPC" && length != "" {
			t.Errorf("the gRPC answer has the Content-Length %s, expected none", length)
		}
		if _, err := caller.CallUnary(t.Context(), connect.NewRequest(&fenmarkv1.Event{})); connect.CodeOf(err) != connect.CodeNotFound {
			t.Errorf("%s gave the error %v, expected not_found", name, err)
		}
	}
}

func TestEventPageTakesNoSlotBeforeItsView(t *testing.T) {
	s, hasSlot := &Server{admission: newAdmission()}, true
	call := s.limitConsoleCalls(func(ctx context.Context, _ connect.AnyRequest) (connect.AnyResponse, error) {
		hasSlot = getMeteredCall(ctx).slots != nil
		return connect.NewResponse(&fenmarkv1.ListEventsResponse{}), nil
	})
	_ = s.serveMetered(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		_, _ = call(request.Context(), connect.NewRequest(&fenmarkv1.ListEventsRequest{}))
	}), httptest.NewRecorder(), newCallerRequest(t, "viewer", ""))
	if hasSlot {
		t.Error("ListEvents holds a slot while it may still wait for the history")
	}
}
