// Package client is the Go client of the Fenmark operator API.
//
//	c, err := client.Open("profiles/admin.json")
//	response, err := c.PlaceTag(ctx, &fenmarkv1.PlaceTagRequest{Bus: "b2"})
//
// A Client follows the leader, and retries until its context ends. All attempts
// at one write carry the same idempotency key, so the write takes effect once.
// A write is reported as refused only once no attempt with its key can commit.
package client

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"slices"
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
	// attemptTimeout bounds the time lost to a paused or unreachable replica. It runs only while no data arrives,
	// and doubles, up to maxAttemptTimeout, each time that one replica exceeds it in one call.
	attemptTimeout    = 2 * time.Second
	maxAttemptTimeout = 16 * time.Second
	// modelAttemptTimeout replaces both for the ModelService, whose requests take long to send and to check.
	modelAttemptTimeout = time.Hour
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
	fenmarkv1connect.ModelServiceClient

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
	first := slices.IndexFunc(profile.Replicas, func(address string) bool { return address != "" })
	if first < 0 {
		return nil, errors.New("replicas is empty, expected one address for each replica")
	}
	c := new(Client)
	c.preferred.Store(int32(first))
	for index := range profile.Replicas {
		c.replicas = append(c.replicas, newReplica(index, profile, roots))
	}
	c.SupervisorServiceClient = fenmarkv1connect.NewSupervisorServiceClient(c, c.replicas[first].URL(),
		connect.WithInterceptors(connect.UnaryInterceptorFunc(c.addRetries)))
	c.ConsoleServiceClient = fenmarkv1connect.NewConsoleServiceClient(c, c.replicas[first].URL(),
		connect.WithInterceptors(connect.UnaryInterceptorFunc(c.addRetries)))
	c.ModelServiceClient = fenmarkv1connect.NewModelServiceClient(c, c.replicas[first].URL(),
		connect.WithInterceptors(connect.UnaryInterceptorFunc(c.addRetries)), connect.WithSendGzip())
	return c, nil
}

// ReplicaCount returns the number of replicas in the profile.
func (c *Client) ReplicaCount() int { return len(c.replicas) }

// CountMembers returns the number of replicas that are not removed.
func (c *Client) CountMembers() int {
	return len(slices.DeleteFunc(slices.Clone(c.replicas), (*Replica).IsRemoved))
}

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

// Do sends request to the replica of the current attempt, or else to the one
// that answered last. It makes Client a connect.HTTPClient.
func (c *Client) Do(request *http.Request) (*http.Response, error) {
	current, ok := request.Context().Value(attemptKey{}).(*attempt)
	if !ok {
		return c.replicas[c.LastReplica()].Do(request)
	}
	response, err := c.replicas[current.target].Do(request)
	if err == nil {
		response.Body = progressReader{response.Body, current}
	}
	return response, err
}

// IsRetryable reports that another attempt may not fail with err. The client retries no stream by itself.
func IsRetryable(err error) bool {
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
	if refusal.GetCode() == fenmarkv1.Refusal_CODE_NOT_LEADER && leader >= 0 && leader < len(c.replicas) &&
		leader != failed && !c.replicas[leader].IsRemoved() {
		return leader
	}
	next := (failed + 1) % len(c.replicas)
	for c.replicas[next].IsRemoved() {
		next = (next + 1) % len(c.replicas)
	}
	return next
}
