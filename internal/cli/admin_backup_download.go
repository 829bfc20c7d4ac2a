package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"fenmark.example/fenmark/api/client"
	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/history"
)

// historyDownload collects the history up to the version through. It begins with the leader's, and takes what that
// lacks from the other replicas.
type historyDownload struct {
	api         *client.Client
	leaderIndex int
	statuses    []statusResult
	through     uint64
	// timeout bounds the time in which a stream makes no progress.
	timeout time.Duration
	// hasReachedEnd means that a stream has passed through, or all that is secured of it.
	hasReachedEnd bool
	// logIdentity is that of the last response, or "" before the first.
	logIdentity string
}

// waitForHistories returns the statuses once no serving replica is still opening its history, or after timeout. Until
// then, the status of such a replica shows none of the entries that it holds.
func waitForHistories(ctx context.Context, api *client.Client, timeout time.Duration) []statusResult {
	const pollInterval = 100 * time.Millisecond
	isOpening := func(status statusResult) bool {
		return status.response.GetServing() && status.response.HistoryVersion == 0 &&
			status.response.HistoryProblem == ""
	}
	for deadline := time.Now().Add(timeout); ; time.Sleep(pollInterval) {
		statuses := getStatuses(ctx, api)
		if !slices.ContainsFunc(statuses, isOpening) || time.Now().After(deadline) {
			return statuses
		}
	}
}

// getExpiredVersion returns the last version that a replica has deleted for its age, or 0.
func (d *historyDownload) getExpiredVersion() (version uint64) {
	for _, status := range d.statuses {
		version = max(version, status.response.GetHistoryExpiredVersion())
	}
	return version
}

// copyBatches is a history.BatchSource. It fails if it lacks entries that a serving replica has.
func (d *historyDownload) copyBatches(ctx context.Context, visit func(history.Batch) error) error {
	indexes := []int{d.leaderIndex}
	for index, status := range d.statuses {
		// The stream of a replica outside the majority would end early, and count as withheld.
		if index != d.leaderIndex && status.response.GetServing() {
			indexes = append(indexes, index)
		}
	}
	missing := []*fenmarkv1.HistoryGap{{FirstVersion: 1, LastVersion: d.through}}
	var failures []error
	var failedIndexes []int
	for _, index := range indexes {
		var remaining []*fenmarkv1.HistoryGap
		for _, gap := range missing {
			if !d.isHeld(index, gap) && (d.hasReachedEnd || gap.LastVersion < d.through) {
				remaining = append(remaining, gap)
				continue
			}
			skipped, err := d.copyRange(ctx, d.api.Replica(index), gap, visit)
			if remaining = append(remaining, skipped...); err != nil {
				failures = append(failures, fmt.Errorf("replica %d: %w", index, err))
				failedIndexes = append(failedIndexes, index)
			}
		}
		missing = remaining
	}
	for _, gap := range missing {
		if !d.hasReachedEnd ||
			slices.ContainsFunc(failedIndexes, func(index int) bool { return d.isHeld(index, gap) }) {
			return errors.Join(failures...)
		}
	}
	return nil
}

func (d *historyDownload) isHeld(index int, gap *fenmarkv1.HistoryGap) bool {
	return d.statuses[index].err == nil && holdsPartOf(d.statuses[index].response, gap)
}

// copyRange passes the entries of requested that replica has to visit, and returns the others, also after an error.
func (d *historyDownload) copyRange(
	ctx context.Context, replica *client.Replica, requested *fenmarkv1.HistoryGap, visit func(history.Batch) error,
) (skipped []*fenmarkv1.HistoryGap, err error) {
	after, through := requested.FirstVersion-1, requested.LastVersion
	defer func() {
		if err != nil {
			skipped = append(skipped, &fenmarkv1.HistoryGap{FirstVersion: after + 1, LastVersion: through})
		} else if through == d.through {
			d.hasReachedEnd = true
		}
	}()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(d.timeout, cancel)
	defer watchdog.Stop()
	stream, err :=
		replica.WatchEvents(ctx, &fenmarkv1.WatchEventsRequest{AfterVersion: new(after), LogIdentity: d.logIdentity})
	if err != nil {
		return nil, err
	}
	for after < through {
		if !stream.Receive() {
			if through == d.through && isHistoryWithheld(ctx, replica, stream.Err()) {
				return skipped, visit(history.Batch{
					Range: history.Range{After: through, Through: through, AfterMS: time.Now().UnixMilli()},
				})
			}
			return skipped, cmp.Or(stream.Err(), io.ErrUnexpectedEOF)
		}
		response := stream.Msg()
		if response.Withdrawn != nil {
			return skipped, errors.New("the log lost entries during the backup")
		}
		if d.logIdentity = response.LogIdentity; response.Version <= after {
			continue
		}
		watchdog.Reset(d.timeout)
		batch := convertToBatch(after, response)
		if batch.After <= through {
			if err := visit(batch.CutAfter(through)); err != nil {
				return skipped, err
			}
		}
		if batch.After > after {
			skipped =
				append(skipped, &fenmarkv1.HistoryGap{FirstVersion: after + 1, LastVersion: min(batch.After, through)})
		}
		after = response.Version
	}
	return skipped, nil
}

// isHistoryWithheld reports that a stream ended with streamErr at the end of an intact history, whose later entries
// are not yet secured.
func isHistoryWithheld(ctx context.Context, replica *client.Replica, streamErr error) bool {
	if client.GetRefusal(streamErr).GetCode() != fenmarkv1.Refusal_CODE_STALE {
		return false
	}
	status, err := replica.GetStatus(ctx, &fenmarkv1.GetStatusRequest{})
	return err == nil && status.HistoryProblem == ""
}

// convertToBatch takes the response that follows the version after in a stream.
func convertToBatch(after uint64, response *fenmarkv1.WatchEventsResponse) history.Batch {
	batch := history.Batch{Range: history.Range{After: after, Through: response.Version}, Events: response.Events}
	if gap := response.Gap; gap != nil {
		batch.After, batch.AfterMS = gap.LastVersion, gap.ToUnixMs
	}
	return batch
}
