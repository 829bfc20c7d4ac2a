package client_test

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"fenmark.example/fenmark/api/client"
	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/api/fenmark/v1/fenmarkv1connect"
	"fenmark.example/fenmark/internal/cluster/clustertest"
)

// answerFunc answers one PlaceTag call. A nil error accepts it.
type answerFunc func(ctx context.Context, idempotencyKey string) error

// startCluster serves PlaceTag with one answerFunc for each replica. A replica
// whose function is nil is down.
func startCluster(t *testing.T, answers ...answerFunc) *client.Client {
	handlers := make([]http.Handler, len(answers))
	for index, answer := range answers {
		if answer != nil {
			handlers[index] = connect.NewUnaryHandler(fenmarkv1connect.SupervisorServicePlaceTagProcedure,
				func(ctx context.Context, call *connect.Request[fenmarkv1.PlaceTagRequest]) (*connect.Response[fenmarkv1.WriteResponse], error) {
					return connect.NewResponse(&fenmarkv1.WriteResponse{Id: uint64(index)}), answer(ctx, call.Header().Get(client.IdempotencyKeyHeader))
				})
		}
	}
	return startHandlers(t, handlers...)
}

func buildRefusal(code connect.Code, refusal *fenmarkv1.Refusal) error {
	err := connect.NewError(code, errors.New(refusal.Reason))
	detail, _ := connect.NewErrorDetail(refusal)
	err.AddDetail(detail)
	return err
}

func TestWriteFollowsTheLeaderWithOneKey(t *testing.T) {
	keys := make(chan string, 100)
	c := startCluster(t,
		nil,
		func(ctx context.Context, key string) error { // paused
			keys <- key
			<-ctx.Done()
			return ctx.Err()
		},
		func(_ context.Context, key string) error {
			keys <- key
			return buildRefusal(connect.CodeUnavailable, &fenmarkv1.Refusal{Code: fenmarkv1.Refusal_CODE_NOT_LEADER, Leader: 4})
		},
		func(context.Context, string) error { t.Error("the redirect was ignored"); return nil },
		func(_ context.Context, key string) error { keys <- key; return nil })
	request := &fenmarkv1.PlaceTagRequest{Bus: "b2"}
	for range 2 {
		if response, err := c.PlaceTag(t.Context(), request); err != nil || response.Id != 4 {
			t.Fatalf("PlaceTag returned %v, %v; expected the answer of replica 4", response, err)
		}
	}
	if len(keys) != 4 {
		t.Fatalf("the replicas got %d calls, expected 3 for the first write and 1 for the second", len(keys))
	}
	if first := <-keys; first == "" || <-keys != first || <-keys != first || <-keys == first {
		t.Error("expected one key for all attempts at a write, and another for the next write")
	}
}

func TestFinalRefusalIsNotRetried(t *testing.T) {
	c := startCluster(t,
		func(context.Context, string) error {
			return buildRefusal(connect.CodeFailedPrecondition, &fenmarkv1.Refusal{Code: fenmarkv1.Refusal_CODE_UNSAFE, Reason: "tagged"})
		},
		func(context.Context, string) error { return nil })
	if _, err := c.Call(t.Context(), &fenmarkv1.PlaceTagRequest{}); client.GetRefusal(err).GetReason() != "tagged" {
		t.Errorf("error is %v, expected the refusal", err)
	}
}

func TestOnlyAMajorityRejectsAToken(t *testing.T) {
	acceptToken := func(context.Context, string) error { return nil }
	rejectToken := func(context.Context, string) error {
		return connect.NewError(connect.CodeUnauthenticated, errors.New("unknown token"))
	}
	if _, err := startCluster(t, rejectToken, nil, acceptToken).PlaceTag(t.Context(), &fenmarkv1.PlaceTagRequest{}); err != nil {
		t.Errorf("with one rejection, the error is %v, expected the answer of replica 2", err)
	}
	if _, err := startCluster(t, rejectToken, nil, rejectToken).PlaceTag(t.Context(), &fenmarkv1.PlaceTagRequest{}); connect.CodeOf(err) != connect.CodeUnauthenticated {
		t.Errorf("with two rejections, the error is %v, expected unauthenticated", err)
	}
}

func TestTimeoutIsNotARefusal(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.Timeout)
	defer cancel()
	c := startCluster(t, nil, func(context.Context, string) error {
		time.AfterFunc(500*time.Millisecond, cancel)
		return buildRefusal(connect.CodeUnavailable, &fenmarkv1.Refusal{Code: fenmarkv1.Refusal_CODE_NOT_LEADER, Leader: -1, Reason: "no majority"})
	})
	_, err := c.PlaceTag(ctx, &fenmarkv1.PlaceTagRequest{})
	if err == nil || client.GetRefusal(err) != nil || !strings.Contains(err.Error(), "no majority") {
		t.Errorf("error is %v, expected a timeout that quotes the last refusal", err)
	}
}

func TestCallCanceledByAStoppingReplicaIsRetried(t *testing.T) {
	c := startCluster(t,
		func(context.Context, string) error { return context.Canceled },
		func(context.Context, string) error { return nil })
	if response, err := c.PlaceTag(t.Context(), &fenmarkv1.PlaceTagRequest{}); err != nil || response.Id != 1 {
		t.Errorf("PlaceTag returned %v, %v; expected the answer of replica 1", response, err)
	}
}

func TestUnencodableRequestIsNotRetried(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	c := startCluster(t, func(context.Context, string) error { return nil })
	if _, err := c.PlaceTag(ctx, &fenmarkv1.PlaceTagRequest{Bus: "caf\xe9"}); connect.CodeOf(err) != connect.CodeInvalidArgument {
		t.Errorf("error is %v, expected invalid_argument for a string that is not UTF-8", err)
	}
}
