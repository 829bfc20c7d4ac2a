// Package client is the Go client of the Fenmark operator API.
//
//	c, err := client.Open("profiles/admin.json")
//	response, err := c.PlaceTag(ctx, &fenmarkv1.PlaceTagRequest{Bus: "b2"})
//
// A Client follows the leader, and retries until its context ends. All attempts
// at one write carry the same idempotency key, so the write takes effect once.
package client

import (
	"context"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/api/fenmark/v1/fenmarkv1connect"
)

// IdempotencyKeyHeader supplies WriteOptions.idempotency_key when that is empty.
const IdempotencyKeyHeader = "Idempotency-Key"

const (
	// attemptTimeout bounds the time lost to a paused or unreachable replica.
	attemptTimeout = 2 * time.Second
	// retryDelay separates rounds in which every replica was tried.
	retryDelay = 50 * time.Millisecond
)

// Client is a SupervisorService client for a whole cluster. It is safe for
// concurrent use. Give each call a context with a deadline: without a majority,
// a call retries until then.
type Client struct {
	fenmarkv1connect.SupervisorServiceClient
	// A stream of the ConsoleService goes to the replica that answered last, and is not retried.
	fenmarkv1connect.ConsoleServiceClient

	replicas []*Replica
	// preferred is the index of the replica that answered last.
	preferred atomic.Int32
}

// Open returns a client for the profile file at path.
func Open(path string) (*Client, error) {
	profile, err := LoadProfile(path)
	if err != nil {
		return nil, err
	}
	c, err := New(profile)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return c, nil
}

// New returns a client for profile. It connects on first use.
func New(profile *Profile) (*Client, error) {
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM([]byte(profile.CACertificate)) {
		return nil, errors.New("ca_certificate holds no PEM certificate")
	}
	if len(profile.Replicas) == 0 {
		return nil, errors.New("replicas is empty, expected one address for each replica")
	}
	c := new(Client)
	for index := range profile.Replicas {
		c.replicas = append(c.replicas, newReplica(index, profile, roots))
	}
	c.SupervisorServiceClient = fenmarkv1connect.NewSupervisorServiceClient(c, c.replicas[0].URL(),
		connect.WithInterceptors(connect.UnaryInterceptorFunc(c.addRetries)))
	c.ConsoleServiceClient = fenmarkv1connect.NewConsoleServiceClient(c, c.replicas[0].URL(),
		connect.WithInterceptors(connect.UnaryInterceptorFunc(c.addRetries)))
	return c, nil
}

// ReplicaCount returns the number of replicas in the profile.
func (c *Client) ReplicaCount() int { return len(c.replicas) }

// Replica returns a client that addresses only the replica with that index.
func (c *Client) Replica(index int) *Replica { return c.replicas[index] }

// LastReplica returns the index of the replica that answered last.
func (c *Client) LastReplica() int { return int(c.preferred.Load()) }

// Call invokes the SupervisorService method that takes request.
func (c *Client) Call(ctx context.Context, request proto.Message) (proto.Message, error) {
	return callMethod(ctx, c.SupervisorServiceClient, request)
}

// Close closes idle connections.
func (c *Client) Close() {
	for _, replica := range c.replicas {
		replica.transport.CloseIdleConnections()
	}
}

// targetKey is the context key of the replica index of one attempt.
type targetKey struct{}

// Do sends request to the replica of the current attempt, or else to the one
// that answered last. It makes Client a connect.HTTPClient.
func (c *Client) Do(request *http.Request) (*http.Response, error) {
	target, ok := request.Context().Value(targetKey{}).(int)
	if !ok {
		target = c.LastReplica()
	}
	return c.replicas[target].Do(request)
}

func (c *Client) addRetries(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		// Connect reports a failure to encode like a broken connection, which would be retried.
		if _, err := proto.Marshal(request.Any().(proto.Message)); err != nil {
			return nil, connect.NewError(connect.CodeInvalidArgument, err)
		}
		request.Header().Set(IdempotencyKeyHeader, rand.Text())
		target := c.LastReplica()
		var cause error // the latest answer from a replica, or else the latest failure
		// A replica that is cut off may lack a new token, so only a majority can reject one.
		rejecting := map[int]bool{}
		for attempt := 1; ; attempt++ {
			attemptContext, cancel := context.WithTimeout(context.WithValue(ctx, targetKey{}, target), attemptTimeout)
			response, err := next(attemptContext, request)
			cancel()
			if err == nil {
				c.preferred.Store(int32(target))
				return response, nil
			}
			if connect.CodeOf(err) == connect.CodeUnauthenticated {
				if rejecting[target] = true; 2*len(rejecting) > len(c.replicas) {
					return nil, err
				}
			} else if ctx.Err() == nil && !isRetryable(err) {
				return nil, err
			}
			if isAnswer(err) || !isAnswer(cause) {
				cause = fmt.Errorf("replica %d: %w", target, err)
			}
			target = c.chooseNext(target, GetRefusal(err))
			if attempt%len(c.replicas) == 0 {
				select {
				case <-time.After(retryDelay):
				case <-ctx.Done():
				}
			}
			if ctx.Err() != nil {
				return nil, buildTimeoutError(ctx, attempt, cause)
			}
		}
	}
}

// buildTimeoutError leaves the last refusal out of the error chain: an earlier
// attempt at a write may still commit, so the call as a whole was not refused.
func buildTimeoutError(ctx context.Context, attemptCount int, cause error) error {
	return connect.NewError(connect.CodeUnavailable,
		fmt.Errorf("no answer after %d attempts (%w), so a write may or may not take effect; %s", attemptCount, ctx.Err(), cause.Error()))
}

// isAnswer reports whether err is a replica's refusal of the request or of the token.
func isAnswer(err error) bool {
	return GetRefusal(err) != nil || connect.CodeOf(err) == connect.CodeUnauthenticated
}

func isRetryable(err error) bool {
	switch connect.CodeOf(err) {
	// A replica that shuts down cancels the calls in progress.
	case connect.CodeUnavailable, connect.CodeDeadlineExceeded, connect.CodeCanceled:
		return true
	default:
		// A connection that breaks during a response has no fixed code.
		return !connect.IsWireError(err)
	}
}

func (c *Client) chooseNext(failed int, refusal *fenmarkv1.Refusal) int {
	leader := int(refusal.GetLeader())
	if refusal.GetCode() == fenmarkv1.Refusal_CODE_NOT_LEADER && leader >= 0 && leader < len(c.replicas) && leader != failed {
		return leader
	}
	return (failed + 1) % len(c.replicas)
}
