package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"fenmark.example/fenmark/api/client"
	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/history"
)

// historySuffix names the history file beside a backup. The history has no
// size limit, so it is not part of the backup file, which is read into memory.
const historySuffix = ".history"

// writeBackupFile also removes the history of an earlier backup at path, which a restore would take for this one's.
func writeBackupFile(path string, data []byte) error {
	if err := cluster.WriteSecret(path, data); err != nil {
		return usageError("--output: %w", err)
	}
	if err := os.Remove(path + historySuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return usageError("--output: %w", err)
	}
	return nil
}

// downloadHistory writes the replica's history up to the version through beside the
// backup at backupPath. timeout bounds the time in which the download makes no progress.
func downloadHistory(ctx context.Context, replica *client.Replica, backupPath string, through uint64, timeout time.Duration) ([]*fenmarkv1.HistoryGap, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(timeout, cancel)
	defer watchdog.Stop()
	stream, err := replica.WatchEvents(ctx, &fenmarkv1.WatchEventsRequest{AfterVersion: new(uint64(0))})
	if err != nil {
		return nil, err
	}
	return history.WriteArchive(backupPath+historySuffix, func(visit func(history.Batch) error) error {
		for after := uint64(0); after < through; {
			if !stream.Receive() {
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

// convertToBatch takes the response that follows the version after in a stream.
func convertToBatch(after uint64, response *fenmarkv1.WatchEventsResponse) history.Batch {
	batch := history.Batch{Range: history.Range{After: after, Through: response.Version}, Events: response.Events}
	if gap := response.Gap; gap != nil {
		batch.After, batch.AfterMS = gap.LastVersion, gap.ToUnixMs
	}
	return batch
}

// reportHistoryCopy prints the outcome of writing the history beside the backup at backupPath.
func reportHistoryCopy(console *Console, backupPath string, gaps []*fenmarkv1.HistoryGap, err error) error {
	if err != nil {
		return fmt.Errorf("%s can be restored, but has no history: %w", backupPath, err)
	}
	printGaps(console, gaps)
	_, err = fmt.Fprintln(console.Err, "wrote", backupPath+historySuffix)
	return err
}

// restoreHistory gives every replica the history beside the backup at backupPath.
// A restore is urgent and the history is not, so a failure is only a warning.
func (s *adminSession) restoreHistory(backupPath string, through uint64) {
	for index := range s.Manifest.Replicas {
		if err := history.RestoreArchive(s.HistoryPath(index), backupPath+historySuffix, through); err != nil {
			fmt.Fprintln(s.console.Err, "warning: the history is not restored:", err)
			return
		}
	}
}
