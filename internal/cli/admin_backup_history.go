package cli

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"fenmark.example/fenmark/api/client"
	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/history"
)

const (
	// historySuffix names the history file beside a backup. The history has no
	// size limit, so it is not part of the backup file, which is read into memory.
	historySuffix = ".history"
	// stateOnlySuffix names a backup that has no history, if a whole one is at the requested path.
	stateOnlySuffix = ".state-only"
	// stagedHistoryInfix is followed by a digest of the backup that the history belongs to.
	stagedHistoryInfix = historySuffix + "-staged-"
)

// getStagedHistoryPath returns where the history of the backup with the contents data is until it replaces the earlier backup's.
func getStagedHistoryPath(backupPath string, data []byte) string {
	return fmt.Sprintf("%s%s%.8x", backupPath, stagedHistoryInfix, sha256.Sum256(data))
}

// findHistoryPath returns the history of the backup at backupPath, which has the contents data.
func findHistoryPath(backupPath string, data []byte) string {
	staged := getStagedHistoryPath(backupPath, data)
	if _, err := os.Lstat(staged); err == nil {
		return staged
	}
	return backupPath + historySuffix
}

// saveBackup writes the backup data to path, and has writeHistory write its history. After an
// interruption at any point, path holds the earlier backup or this one, each with its own history.
func saveBackup(console *Console, path string, data []byte, writeHistory func(path string) ([]*fenmarkv1.HistoryGap, error)) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return usageError("--output: %w", err)
	}
	stagedPath := getStagedHistoryPath(path, data)
	gaps, historyErr := writeHistory(stagedPath)
	if historyErr != nil {
		return saveStateOnly(path, data, historyErr)
	}
	if err := cluster.WriteSecret(path, data); err != nil {
		return errors.Join(usageError("--output: %w", err), os.Remove(stagedPath))
	}
	if err := errors.Join(cluster.RenameDurably(stagedPath, path+historySuffix), removeStagedHistories(path)); err != nil {
		return usageError("--output: %w", err)
	}
	printGaps(console, gaps)
	_, err := fmt.Fprintln(console.Err, "wrote", path+historySuffix)
	return err
}

// saveStateOnly writes a backup whose history failed with historyErr. It replaces no backup that has a history.
func saveStateOnly(path string, data []byte, historyErr error) error {
	earlier, _ := os.ReadFile(path) // An absent backup has no staged history.
	if _, err := os.Lstat(findHistoryPath(path, earlier)); err == nil {
		historyErr = fmt.Errorf("%w\n%s keeps the earlier backup", historyErr, path)
		path += stateOnlySuffix
	}
	if err := cluster.WriteSecret(path, data); err != nil {
		return usageError("--output: %w", err)
	}
	return fmt.Errorf("%s can be restored, but has no history: %w", path, historyErr)
}

// removeStagedHistories deletes what interrupted backups to backupPath have left.
func removeStagedHistories(backupPath string) error {
	entries, err := os.ReadDir(filepath.Dir(backupPath))
	for _, entry := range entries {
		// A file that was still being written has a leading dot.
		if strings.HasPrefix(strings.TrimPrefix(entry.Name(), "."), filepath.Base(backupPath)+stagedHistoryInfix) {
			err = errors.Join(err, os.Remove(filepath.Join(filepath.Dir(backupPath), entry.Name())))
		}
	}
	return err
}

// downloadHistoryWithFailover is downloadHistory from the replica at leaderIndex or, if that fails, from the first other serving replica that succeeds.
func downloadHistoryWithFailover(ctx context.Context, api *client.Client, leaderIndex int, path string, through uint64, timeout time.Duration) ([]*fenmarkv1.HistoryGap, error) {
	gaps, err := downloadHistory(ctx, api.Replica(leaderIndex), path, through, timeout)
	if err == nil {
		return gaps, nil
	}
	failures := []error{fmt.Errorf("replica %d: %w", leaderIndex, err)}
	for index, status := range getStatuses(ctx, api) {
		// The stream of a replica outside the majority would end early, and count as withheld.
		if index == leaderIndex || !status.response.GetServing() {
			continue
		}
		if gaps, err = downloadHistory(ctx, api.Replica(index), path, through, timeout); err == nil {
			return gaps, nil
		}
		failures = append(failures, fmt.Errorf("replica %d: %w", index, err))
	}
	return nil, errors.Join(failures...)
}

// downloadHistory writes the replica's history up to the version through to
// path. timeout bounds the time in which the download makes no progress.
func downloadHistory(ctx context.Context, replica *client.Replica, path string, through uint64, timeout time.Duration) ([]*fenmarkv1.HistoryGap, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(timeout, cancel)
	defer watchdog.Stop()
	stream, err := replica.WatchEvents(ctx, &fenmarkv1.WatchEventsRequest{AfterVersion: new(uint64(0))})
	if err != nil {
		return nil, err
	}
	return history.WriteArchive(path, func(visit func(history.Batch) error) error {
		for after := uint64(0); after < through; {
			if !stream.Receive() {
				if isHistoryWithheld(ctx, replica, stream.Err()) {
					return visit(history.Batch{Range: history.Range{After: through, Through: through, AfterMS: time.Now().UnixMilli()}})
				}
				return cmp.Or(stream.Err(), io.ErrUnexpectedEOF)
			}
			if response := stream.Msg(); response.Version > after {
				watchdog.Reset(timeout)
				if err := visit(convertToBatch(after, response)); err != nil {
					return err
				}
				after = response.Version
			}
		}
		return nil
	}, through)
}

// isHistoryWithheld reports that a stream ended with streamErr at the end of an intact history, whose later entries are not yet secured.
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

// restoreHistory gives every replica the history at path.
// A restore is urgent and the history is not, so a failure is only a warning.
func (s *adminSession) restoreHistory(path string, through uint64) {
	for _, index := range s.Manifest.ListAdmitted() {
		if err := history.RestoreArchive(s.HistoryPath(index), path, through); err != nil {
			fmt.Fprintln(s.console.Err, "warning: the history is not restored:", err)
			return
		}
	}
}
