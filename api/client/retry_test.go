package client_test

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"fenmark.example/fenmark/api/client"
	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/api/fenmark/v1/fenmarkv1connect"
	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/cluster/clustertest"
)

// startHandlers serves one handler for each replica. A replica whose handler is nil is down.
func startHandlers(t *testing.T, handlers ...http.Handler) *client.Client {
	directory := clustertest.Initialize(t, len(handlers), "")
	for index, handler := range handlers {
		if handler == nil {
			continue
		}
		replica := clustertest.Load(t, directory, index)
		listener, err := net.Listen("tcp", replica.GetListenEndpoints().API)
		clustertest.Check(t, err)
		server := &httptest.Server{
			Listener: trickleListener{listener}, Config: &http.Server{Handler: handler}, EnableHTTP2: true,
			TLS: &tls.Config{Certificates: []tls.Certificate{*replica.Identity()}, DynamicRecordSizingDisabled: true},
		}
		server.StartTLS()
		t.Cleanup(server.Close)
	}
	c, err := client.Open(directory.ProfilePath(cluster.AdminName))
	clustertest.Check(t, err)
	t.Cleanup(c.Close)
	return c
}

// refusingService answers the attempts at a PlaceTag with attempts, in turn, and a CancelWrite with cancel.
type refusingService struct {
	fenmarkv1connect.UnimplementedSupervisorServiceHandler
	attempts                  []error
	cancel                    *fenmarkv1.WriteResponse
	attemptCount, cancelCount atomic.Int32
}

var (
	errUnsafe         = buildRefusal(connect.CodeFailedPrecondition, &fenmarkv1.Refusal{Code: fenmarkv1.Refusal_CODE_UNSAFE, Reason: "tagged"})
	errOutcomeUnknown = buildRefusal(connect.CodeUnavailable, &fenmarkv1.Refusal{Code: fenmarkv1.Refusal_CODE_OUTCOME_UNKNOWN})
	errNotLeader      = buildRefusal(connect.CodeUnavailable, &fenmarkv1.Refusal{Code: fenmarkv1.Refusal_CODE_NOT_LEADER, Leader: -1})
)

func (s *refusingService) PlaceTag(context.Context, *fenmarkv1.PlaceTagRequest) (*fenmarkv1.WriteResponse, error) {
	return &fenmarkv1.WriteResponse{Id: 7}, s.attempts[s.attemptCount.Add(1)-1]
}

func (s *refusingService) CancelWrite(context.Context, *fenmarkv1.CancelWriteRequest) (*fenmarkv1.WriteResponse, error) {
	if s.cancelCount.Add(1); s.cancel == nil {
		return nil, errUnsafe
	}
	return s.cancel, nil
}

func TestRefusalIsFinalOnlyOnceNoAttemptCanCommit(t *testing.T) {
	cancelled, committed := &fenmarkv1.WriteResponse{Cancelled: true}, &fenmarkv1.WriteResponse{Id: 7}
	for _, test := range []struct {
		name, key, expected string
		service             *refusingService
		cancelCount         int32
	}{
		{"no earlier attempt", "", "refused", &refusingService{attempts: []error{errNotLeader, errUnsafe}}, 0},
		{"barred", "", "refused", &refusingService{attempts: []error{errOutcomeUnknown, errUnsafe}, cancel: cancelled}, 1},
		{"key of an earlier call", "key", "refused", &refusingService{attempts: []error{errUnsafe}, cancel: cancelled}, 1},
		{"committed meanwhile", "", "accepted", &refusingService{attempts: []error{errOutcomeUnknown, errUnsafe, nil}, cancel: committed}, 1},
		{"key of another request", "key", "refused", &refusingService{attempts: []error{errUnsafe, errUnsafe}, cancel: committed}, 1},
		{"not barred", "", "unknown", &refusingService{attempts: []error{errOutcomeUnknown, errUnsafe}}, 1},
	} {
		_, handler := fenmarkv1connect.NewSupervisorServiceHandler(test.service)
		_, err := startHandlers(t, handler, handler, handler).PlaceTag(t.Context(), &fenmarkv1.PlaceTagRequest{Options: &fenmarkv1.WriteOptions{IdempotencyKey: test.key}})
		actual := "accepted"
		if client.GetRefusal(err) != nil {
			actual = "refused"
		} else if err != nil && strings.Contains(err.Error(), "may or may not") {
			actual = "unknown"
		}
		if count := test.service.cancelCount.Load(); actual != test.expected || count != test.cancelCount || (err == nil) != (actual == "accepted") {
			t.Errorf("%s: the write is %s (%v) after %d cancellations, expected %s after %d", test.name, actual, err, count, test.expected, test.cancelCount)
		}
	}
}

func TestCancelWriteGetsNoGeneratedKey(t *testing.T) {
	handler := connect.NewUnaryHandler(fenmarkv1connect.SupervisorServiceCancelWriteProcedure,
		func(_ context.Context, call *connect.Request[fenmarkv1.CancelWriteRequest]) (*connect.Response[fenmarkv1.WriteResponse], error) {
			if key := call.Header().Get(client.IdempotencyKeyHeader); key != "" {
				t.Errorf("the header has the key %q, expected none", key)
			}
			return connect.NewResponse(&fenmarkv1.WriteResponse{}), nil
		})
	_, err := startHandlers(t, handler, handler, handler).CancelWrite(t.Context(), &fenmarkv1.CancelWriteRequest{})
	clustertest.Check(t, err)
}

// buildSlowHandler sends a list of tags after firstDelay, in parts that are partDelay apart.
func buildSlowHandler(t *testing.T, firstDelay, partDelay time.Duration) http.Handler {
	data, err := proto.Marshal(&fenmarkv1.ListTagsResponse{Tags: []*fenmarkv1.Tag{{Reason: "crew 7"}}})
	clustertest.Check(t, err)
	return http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		time.Sleep(firstDelay)
		writer.Header().Set("Content-Type", "application/proto")
		for index := range data {
			_, _ = writer.Write(data[index : index+1])
			_ = http.NewResponseController(writer).Flush()
			time.Sleep(partDelay)
		}
	})
}

func TestSlowAnswerArrives(t *testing.T) {
	for name, handler := range map[string]http.Handler{
		"slow link": buildSlowHandler(t, 0, 300*time.Millisecond), "slow replica": buildSlowHandler(t, 2200*time.Millisecond, 0),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), clustertest.Timeout)
			defer cancel()
			if response, err := startHandlers(t, handler, handler, handler).ListTags(ctx, &fenmarkv1.ListTagsRequest{}); len(response.GetTags()) != 1 {
				t.Errorf("ListTags returned %v, %v; expected one tag", response, err)
			}
		})
	}
}

func TestHistoryComesFromTheReplicaThatLacksLeast(t *testing.T) {
	buildHandler := func(gaps ...*fenmarkv1.HistoryGap) http.Handler {
		return connect.NewUnaryHandlerSimple(fenmarkv1connect.ConsoleServiceListEventsProcedure,
			func(context.Context, *fenmarkv1.ListEventsRequest) (*fenmarkv1.ListEventsResponse, error) {
				return &fenmarkv1.ListEventsResponse{Gaps: gaps}, nil
			})
	}
	c := startHandlers(t, buildHandler(&fenmarkv1.HistoryGap{FirstVersion: 1, LastVersion: 1, OpenEnded: true}),
		buildHandler(&fenmarkv1.HistoryGap{FirstVersion: 5, LastVersion: 9}), buildHandler(&fenmarkv1.HistoryGap{FirstVersion: 1, LastVersion: 9}))
	if response, err := c.ListEvents(t.Context(), &fenmarkv1.ListEventsRequest{}); err != nil || response.Gaps[0].FirstVersion != 5 {
		t.Errorf("ListEvents returned %v, %v; expected the answer of replica 1", response, err)
	}
}

func TestTimeoutNamesAWriteThatIsCommittedButNotAcknowledged(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var attemptCount atomic.Int32
	handler := connect.NewUnaryHandlerSimple(fenmarkv1connect.SupervisorServicePlaceTagProcedure,
		func(context.Context, *fenmarkv1.PlaceTagRequest) (*fenmarkv1.WriteResponse, error) {
			if count := attemptCount.Add(1); count == 1 {
				return nil, buildRefusal(connect.CodeUnavailable, &fenmarkv1.Refusal{Code: fenmarkv1.Refusal_CODE_OUTCOME_UNKNOWN, Reason: "in effect", CommittedVersion: 4})
			} else if count == 5 {
				cancel()
			}
			return nil, errNotLeader
		})
	_, err := startHandlers(t, handler, handler, handler).PlaceTag(ctx, &fenmarkv1.PlaceTagRequest{Options: &fenmarkv1.WriteOptions{IdempotencyKey: "key"}})
	if expected := `unavailable: in effect ("key")`; err == nil || err.Error() != expected || client.GetRefusal(err) != nil {
		t.Errorf("the error is %v, expected %s with no refusal", err, expected)
	}
}

func TestKeyInTheCallersHeaderIsKept(t *testing.T) {
	handler := connect.NewUnaryHandler(fenmarkv1connect.SupervisorServicePlaceTagProcedure,
		func(_ context.Context, call *connect.Request[fenmarkv1.PlaceTagRequest]) (*connect.Response[fenmarkv1.WriteResponse], error) {
			if key := call.Header().Get(client.IdempotencyKeyHeader); key != "own" {
				t.Errorf("the header has the key %q, expected own", key)
			}
			return connect.NewResponse(&fenmarkv1.WriteResponse{}), nil
		})
	ctx, call := connect.NewClientContext(t.Context())
	call.RequestHeader().Set(client.IdempotencyKeyHeader, "own")
	_, err := startHandlers(t, handler).PlaceTag(ctx, &fenmarkv1.PlaceTagRequest{})
	clustertest.Check(t, err)
}

// trickleListener sends each write above 4,000 bytes in 60 parts, 100 ms apart.
type trickleListener struct{ net.Listener }

type trickleConnection struct{ net.Conn }

func (l trickleListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return trickleConnection{connection}, err
}

func (c trickleConnection) Write(data []byte) (int, error) {
	if len(data) <= 4000 {
		return c.Conn.Write(data)
	}
	for part := range slices.Chunk(data, len(data)/60) {
		if _, err := c.Conn.Write(part); err != nil {
			return 0, err
		}
		time.Sleep(100 * time.Millisecond)
	}
	return len(data), nil
}

func TestAnswerThatTricklesBelowOneFrameEachPingArrives(t *testing.T) {
	t.Parallel()
	handler := connect.NewUnaryHandlerSimple(fenmarkv1connect.SupervisorServiceListTagsProcedure,
		func(context.Context, *fenmarkv1.ListTagsRequest) (*fenmarkv1.ListTagsResponse, error) {
			return &fenmarkv1.ListTagsResponse{Tags: []*fenmarkv1.Tag{{Reason: strings.Repeat("x", 10_000)}}}, nil
		}, connect.WithCompressMinBytes(1<<20))
	_, err := startHandlers(t, handler).Replica(0).ListTags(t.Context(), &fenmarkv1.ListTagsRequest{})
	clustertest.Check(t, err)
}
