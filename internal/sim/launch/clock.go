package launch

import (
	"context"
	"fmt"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/runfile/scenario"
)

const (
	readyPollPeriod = 20 * time.Millisecond
	// readyTimeout is how long the obstacle to readiness may stay the same. Other hosts are started by hand, so they get longer.
	readyTimeout          = time.Minute
	multiHostReadyTimeout = 10 * time.Minute
	// startDelay is the time from readiness to time 0, in which hosts learn of it and copy disks.
	startDelay          = 300 * time.Millisecond
	multiHostStartDelay = 3 * time.Second

	clockSyncPeriod = 2 * time.Second
	// clockTolerance is the smallest correction of time 0 that a host makes.
	clockTolerance = 200 * time.Microsecond
)

// awaitTimeZero returns once time 0 is set, which is shortly before it.
func (h *host) awaitTimeZero(ctx context.Context) error {
	timeout, delay := readyTimeout, startDelay
	if h.placement != nil {
		timeout, delay = multiHostReadyTimeout, multiHostStartDelay
	}
	previous, changedAt, printedAt := "", time.Now(), time.Now()
	for obstacle := h.findObstacle(ctx); obstacle != ""; obstacle = h.findObstacle(ctx) {
		if obstacle != previous {
			previous, changedAt = obstacle, time.Now()
		}
		if time.Since(changedAt) > timeout {
			return fmt.Errorf("the cluster is not ready, with no progress for %v: %s", timeout, obstacle)
		}
		if time.Since(printedAt) > progressPeriod {
			printedAt = time.Now()
			h.printProgress("waiting: %s", obstacle)
		}
		select {
		case <-ctx.Done():
			return errInterrupted
		case err := <-h.fleet.Failed():
			return err
		case err := <-h.replicaExits:
			return err
		case <-time.After(readyPollPeriod):
		}
	}
	if err := h.saveOldDisks(); err != nil {
		return err
	}
	if h.share.Client {
		h.resources.StartUp = h.statuses.finishStartUp()
		timeZero := time.Now().Add(delay)
		h.timeZero.Store(&timeZero)
		h.resources.TimeZeroUnixS = float64(timeZero.UnixMicro()) / 1e6
	}
	return h.fleet.SetTimeZero(*h.timeZero.Load())
}

// findObstacle returns why time 0 cannot be set yet, or "".
func (h *host) findObstacle(ctx context.Context) string {
	if h.share.Client {
		return h.statuses.findObstacle(h.countAbsentControllers(ctx))
	}
	if _, err := h.synchronizeClock(ctx); err != nil {
		return err.Error()
	}
	if h.timeZero.Load() == nil {
		return "the client host has not set time 0"
	}
	return ""
}

func (h *host) saveOldDisks() error {
	if !slices.ContainsFunc(h.Scenario.Events, func(e scenario.Event) bool { return e.Type == scenario.ReplicaKill && e.Disk == scenario.DiskOld }) {
		return nil
	}
	for _, replica := range h.replicas {
		if err := replica.saveOldDisk(); err != nil {
			return fmt.Errorf("copy the disk of replica %d: %w", replica.index, err)
		}
	}
	return nil
}

// synchronizeClock measures the client host's time 0. It keeps the current
// value if the measurement allows that, so that a slow round trip does no harm.
func (h *host) synchronizeClock(ctx context.Context) (isChanged bool, err error) {
	measured, uncertainty, err := h.exchange.measureTimeZero(ctx, h.placement.getClientHost().formatAddress(0))
	if measured == nil {
		return false, err
	}
	if current := h.timeZero.Load(); current != nil {
		offset := measured.Sub(*current)
		h.resources.MaxClockErrorS = max(h.resources.MaxClockErrorS, roundFigure((offset.Abs() + uncertainty).Seconds()))
		if offset.Abs() < uncertainty+clockTolerance {
			return false, nil
		}
	}
	h.timeZero.Store(measured)
	return true, nil
}

// followClock corrects the drift between this host's clock and the client host's, until ctx ends.
func (h *host) followClock(ctx context.Context) {
	for ; ctx.Err() == nil; sleepFor(ctx, clockSyncPeriod) {
		// While the client host is unreachable, the local clock runs on.
		if isChanged, _ := h.synchronizeClock(ctx); isChanged && len(h.share.Substations) > 0 {
			if err := h.fleet.SetTimeZero(*h.timeZero.Load()); err != nil {
				h.postInput(func(p *player) { p.reportFailure(err) })
			}
		}
	}
}
