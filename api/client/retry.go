package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/api/fenmark/v1/fenmarkv1connect"
)

// attemptKey is the context key of an *attempt.
type attemptKey struct{}

// attempt is one request to one replica. watchdog cancels it after a time without data.
type attempt struct {
	target   int
	watchdog *time.Timer
}

// progressReader is the body of an attempt's response. On a slow link, one TLS record of it takes longer than attemptTimeout.
type progressReader struct {
	io.ReadCloser
	attempt *attempt
}

func (r progressReader) Read(buffer []byte) (int, error) {
	r.attempt.watchdog.Reset(maxAttemptTimeout)
	return r.ReadCloser.Read(buffer)
}

// call is all the attempts at one request.
type call struct {
	client  *Client
	send    connect.UnaryFunc
	request connect.AnyRequest
	// key is the idempotency key, or empty unless the request changes the state.
	key string
	// mayCommit means that an earlier attempt with key may have committed, or may yet.
	mayCommit bool
	// hasOwnKey means that the caller chose key, and so may have used it in a call that timed out.
	hasOwnKey bool
	// unacknowledged is the last answer that the write has committed and cannot be acknowledged yet, or nil.
	unacknowledged *fenmarkv1.Refusal
	// timeouts and failures are by replica.
	timeouts []time.Duration
	failures []error
}

func (c *Client) addRetries(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		// Connect reports a failure to encode like a broken connection, which would be retried.
		if _, err := proto.Marshal(request.Any().(proto.Message)); err != nil {
			return nil, connect.NewError(connect.CodeInvalidArgument, err)
		}
		if err := c.dateRepairReport(ctx, request); err != nil {
			return nil, err
		}
		current := &call{client: c, send: next, request: request, timeouts: make([]time.Duration, len(c.replicas)), failures: make([]error, len(c.replicas))}
		_, isCancel := request.Any().(*fenmarkv1.CancelWriteRequest)
		write, isWrite := request.Any().(interface {
			GetOptions() *fenmarkv1.WriteOptions
		})
		if isWrite && !isCancel && !write.GetOptions().GetDryRun() {
			ownKey := cmp.Or(write.GetOptions().GetIdempotencyKey(), request.Header().Get(IdempotencyKeyHeader))
			current.key, current.hasOwnKey = cmp.Or(ownKey, rand.Text()), ownKey != ""
			if write.GetOptions().GetIdempotencyKey() == "" {
				request.Header().Set(IdempotencyKeyHeader, current.key)
			}
		}
		response, isAnswered, err := current.repeatAttempts(ctx)
		switch {
		case err == nil:
			return current.completeHistory(ctx, response), nil
		case isAnswered && (current.mayCommit || current.hasOwnKey && GetRefusal(err) != nil):
			return current.settleRefusal(ctx, err)
		}
		return nil, err
	}
}

func (c *call) sendAttempt(ctx context.Context, target int) (connect.AnyResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timeout := cmp.Or(c.timeouts[target], attemptTimeout)
	if strings.HasPrefix(c.request.Spec().Procedure, "/"+fenmarkv1connect.ModelServiceName) {
		timeout = modelAttemptTimeout
	}
	current := &attempt{target: target, watchdog: time.AfterFunc(timeout, cancel)}
	response, err := c.send(context.WithValue(ctx, attemptKey{}, current), c.request)
	if hasExpired := !current.watchdog.Stop(); hasExpired && err != nil && !connect.IsWireError(err) {
		c.timeouts[target] = min(2*timeout, maxAttemptTimeout)
		err = connect.NewError(connect.CodeDeadlineExceeded, fmt.Errorf("no data arrived for %v", timeout))
	}
	return response, err
}

// repeatAttempts returns the first answer that a retry would not change. isAnswered is false if ctx ends first.
func (c *call) repeatAttempts(ctx context.Context) (response connect.AnyResponse, isAnswered bool, err error) {
	target, replicaCount := c.client.LastReplica(), c.client.CountMembers()
	// A replica that is cut off may lack a new token, so only a majority can reject one.
	rejecting := map[int]bool{}
	for attemptCount := 1; ; attemptCount++ {
		if response, err = c.sendAttempt(ctx, target); err == nil {
			c.client.preferred.Store(int32(target))
			return response, true, nil
		}
		if connect.CodeOf(err) == connect.CodeUnauthenticated {
			if rejecting[target] = true; 2*len(rejecting) > replicaCount {
				return nil, true, err
			}
		} else if ctx.Err() == nil && !IsRetryable(err) {
			c.client.preferred.Store(int32(target))
			return nil, true, err
		}
		c.mayCommit = c.mayCommit || c.key != "" && !hasNoEffect(err)
		if refusal := GetRefusal(err); refusal.GetCommittedVersion() != 0 {
			c.unacknowledged = refusal
		}
		if ctx.Err() == nil || c.failures[target] == nil {
			c.failures[target] = err
		}
		target = c.client.chooseNext(target, GetRefusal(err))
		if attemptCount%replicaCount == 0 {
			select {
			case <-time.After(retryDelay):
			case <-ctx.Done():
			}
		}
		if ctx.Err() != nil {
			return nil, false, c.buildTimeoutError(ctx, attemptCount)
		}
	}
}

// hasNoEffect reports a failed attempt that can never commit.
func hasNoEffect(err error) bool {
	code := GetRefusal(err).GetCode()
	var operation *net.OpError
	return code == fenmarkv1.Refusal_CODE_NOT_LEADER || code == fenmarkv1.Refusal_CODE_STALE ||
		connect.CodeOf(err) == connect.CodeUnauthenticated || errors.As(err, &operation) && operation.Op == "dial"
}

// settleRefusal bars the key of a refused write before it reports the refusal, since a delayed attempt would be checked against a later state.
func (c *call) settleRefusal(ctx context.Context, refusal error) (connect.AnyResponse, error) {
	settled, err := c.client.CancelWrite(ctx, &fenmarkv1.CancelWriteRequest{
		Options: &fenmarkv1.WriteOptions{IdempotencyKey: c.key, Reason: "an attempt at the write was refused"},
	})
	switch code := GetRefusal(err).GetCode(); {
	case settled.GetCancelled():
		return nil, refusal
	case code == fenmarkv1.Refusal_CODE_FORBIDDEN || code == fenmarkv1.Refusal_CODE_INVALID:
		return nil, refusal // The role or the key allows no write at all.
	case err != nil:
		cause := refusal.Error()
		if next := GetRefusal(refusal).GetNextAction(); next != nil {
			cause += "; next: " + next.Text
		}
		return nil, c.buildUnknownError(fmt.Sprintf("the last attempt was refused (%s), but the key is not surely barred against any earlier one (%v)", cause, err))
	}
	// A write with this key has committed. A repeat returns its response, unless it was another request.
	response, _, err := c.repeatAttempts(ctx)
	return response, err
}

// buildTimeoutError leaves the refusals out of the error chain: an earlier
// attempt at a write may still commit, so the call as a whole was not refused.
func (c *call) buildTimeoutError(ctx context.Context, attemptCount int) error {
	if c.unacknowledged != nil { // The followers' answers would only hide it.
		return connect.NewError(connect.CodeUnavailable, contextError{fmt.Sprintf("%s (%q)", c.unacknowledged.Reason, c.key), ctx.Err()})
	}
	causes := []string{fmt.Sprintf("no answer after %d attempts (%v)", attemptCount, ctx.Err())}
	for index, failure := range c.failures {
		if failure != nil {
			causes = append(causes, fmt.Sprintf("replica %d: %v", index, failure))
		}
	}
	return connect.NewError(connect.CodeUnavailable, contextError{c.describeUnknown(strings.Join(causes, "; ")), ctx.Err()})
}

func (c *call) buildUnknownError(cause string) error {
	return connect.NewError(connect.CodeUnavailable, errors.New(c.describeUnknown(cause)))
}

func (c *call) describeUnknown(cause string) string {
	if c.key == "" {
		return cause
	}
	return fmt.Sprintf("the write may or may not take effect; repeat it with the idempotency key %q to find out: %s", c.key, cause)
}

// contextError is a message whose error chain holds only the error of a context.
type contextError struct {
	message string
	cause   error
}

func (e contextError) Error() string { return e.message }
func (e contextError) Unwrap() error { return e.cause }
