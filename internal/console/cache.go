package console

import (
	"context"
	"fmt"
	"runtime/debug"
	"sync"
	"time"
)

// detachContext keeps the caller of ctx and not its end, since every waiting caller gets the result.
func detachContext(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.WithoutCancel(ctx), inspectTimeout)
}

// maxResultAge is the promised 5 s, less the time for which a survey and a response carry a result.
const maxResultAge = 4500 * time.Millisecond

// cache shares one result among concurrent and closely spaced callers.
type cache[T any] struct {
	mutex                sync.Mutex
	value                T
	err                  error
	startedAt, expiresAt time.Time
}

// getValue returns the cached result, or else that of compute.
func (c *cache[T]) getValue(ctx context.Context, lifetime time.Duration, compute func(context.Context) (T, error)) (T, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if start := time.Now(); !start.Before(c.expiresAt) {
		ctx, cancel := detachContext(ctx)
		defer cancel()
		c.startedAt = start
		c.value, c.err = compute(ctx)
		if c.expiresAt = start.Add(lifetime); c.err != nil || time.Now().After(c.expiresAt) && time.Since(start) < maxResultAge-refreshInterval {
			c.expiresAt = time.Now().Add(min(lifetime, refreshInterval)) // Waiting callers do not each repeat a slow computation.
		}
	}
	return c.value, c.err
}

// getExpiry returns when the result that began at or before takenAt expires, which is later if it was slow to compute.
// That is in the past if a newer result has replaced it.
func (c *cache[T]) getExpiry(takenAt time.Time) time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.startedAt.After(takenAt) {
		return takenAt
	}
	return c.expiresAt
}

const (
	// A background result is reused for backgroundLifetime, or for backgroundCostFactor
	// times as long as it took if that is longer, which bounds its share of a core.
	// The next one always begins in time to replace it at maxResultAge.
	backgroundLifetime   = time.Second
	backgroundCostFactor = 5
)

// backgroundCache holds a result that is too slow to compute for each survey.
type backgroundCache[T any] struct {
	mutex     sync.Mutex
	value     T
	err       error
	expiresAt time.Time
	// startedAt is when the computation of value began.
	startedAt time.Time
	// runningSince is when the last computation began.
	runningSince time.Time
	// done is closed when the running computation ends; nil while none runs.
	done chan struct{}
	// isObsolete means that the result had long expired, or was too old, when that computation began.
	isObsolete bool
}

// getValue returns the last result, and starts compute, which gets the last value, if that has
// expired. It waits for compute only if nobody has asked for a result for some time.
func (c *backgroundCache[T]) getValue(ctx context.Context, compute func(context.Context, T) (T, error)) (value T, err error) {
	c.mutex.Lock()
	if overdue := time.Since(c.expiresAt); overdue >= 0 && c.done == nil {
		c.isObsolete = overdue > 2*refreshInterval || time.Since(c.startedAt) > maxResultAge
		c.startRefresh(ctx, compute)
	}
	done, isObsolete := c.done, c.isObsolete
	c.mutex.Unlock()
	if isObsolete {
		select {
		case <-done:
		case <-ctx.Done():
			return value, ctx.Err()
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.value, c.err
}

// startRefresh needs the mutex.
func (c *backgroundCache[T]) startRefresh(ctx context.Context, compute func(context.Context, T) (T, error)) {
	c.done, c.runningSince = make(chan struct{}), time.Now()
	go c.refreshValue(ctx, c.value, compute)
}

// renewValue waits for the end of a computation that begins after the call, and reports whether that preceded the end
// of ctx.
func (c *backgroundCache[T]) renewValue(ctx context.Context, compute func(context.Context, T) (T, error)) bool {
	for calledAt, isLast := time.Now(), false; !isLast && ctx.Err() == nil; {
		c.mutex.Lock()
		if c.done == nil {
			c.startRefresh(ctx, compute)
		}
		done := c.done
		isLast = !c.runningSince.Before(calledAt)
		c.mutex.Unlock()
		select {
		case <-done:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// limitWait returns the part of timeout that a running computation has not used yet, so that during a slow one, callers
// do not each wait for all of it.
func (c *backgroundCache[T]) limitWait(timeout time.Duration) time.Duration {
	const minWait = 20 * time.Millisecond
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.done == nil {
		return timeout
	}
	return max(minWait, timeout-time.Since(c.runningSince))
}

// getLastValue returns the last result, however old.
func (c *backgroundCache[T]) getLastValue() T {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.value
}

func (c *backgroundCache[T]) refreshValue(ctx context.Context, previous T, compute func(context.Context, T) (T, error)) {
	ctx, cancel := detachContext(ctx)
	defer cancel()
	start, lifetime := time.Now(), refreshInterval
	value, err := recoverPanic(func() (T, error) { return compute(ctx, previous) })
	if err == nil {
		cost := time.Since(start)
		lifetime = max(0, min(max(backgroundLifetime, backgroundCostFactor*cost), maxResultAge-2*cost-2*refreshInterval))
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	close(c.done)
	c.startedAt = start
	c.value, c.err, c.expiresAt, c.done, c.isObsolete = value, err, time.Now().Add(lifetime), nil, false
}

// recoverPanic does for a background computation what net/http does for a handler: a defect in a view must not end the replica.
func recoverPanic[T any](compute func() (T, error)) (value T, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("panic: %v\n%s", cause, debug.Stack())
		}
	}()
	return compute()
}
