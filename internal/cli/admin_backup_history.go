package cli

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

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
	// incompleteSuffix names a backup that lacks entries of the one at the requested path.
	incompleteSuffix = ".incomplete"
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

// saveBackup writes the backup data to path, and the history of source beside it. After an interruption at any point,
// path holds the earlier backup or this one, each with its own history. The versions up to expiredVersion need not be
// kept.
func saveBackup(console *Console, path string, data []byte, source history.BatchSource, expiredVersion uint64) error {
	backup, err := cluster.ParseBackup(path, data)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return usageError("--output: %w", err)
	}
	stagedPath := getStagedHistoryPath(path, data)
	gaps, historyErr := history.WriteArchive(stagedPath, source, backup.Index)
	if historyErr != nil {
		return saveStateOnly(path, data, backup, historyErr)
	}
	printGaps(console, gaps)
	target, lossErr := path, checkEarlierBackup(path, backup, gaps, expiredVersion)
	if lossErr != nil {
		target += incompleteSuffix
	}
	if err := cluster.WriteSecret(target, data); err != nil {
		return errors.Join(usageError("--output: %w", err), os.Remove(stagedPath))
	}
	if err := cluster.RenameDurably(stagedPath, target+historySuffix); err != nil {
		return usageError("--output: %w", err)
	}
	if lossErr != nil {
		return fmt.Errorf("%s keeps the earlier backup, since %w. This one is in %s, and can be restored. "+
			"Repeat the command once every replica runs, or move the earlier backup away", path, lossErr, target)
	}
	if err := removeStagedHistories(path); err != nil {
		return usageError("--output: %w", err)
	}
	_, err = fmt.Fprintln(console.Err, "wrote", path+historySuffix)
	return err
}

// checkEarlierBackup returns an error if the backup at path has entries that next, whose history has gaps, lacks.
// A file that cannot be restored, or that is of another cluster, has none.
func checkEarlierBackup(path string, next *cluster.Backup, gaps []*fenmarkv1.HistoryGap, expiredVersion uint64) error {
	data, _ := os.ReadFile(path) // An absent file does not parse.
	earlier, _ := cluster.ParseBackup(path, data)
	if earlier == nil || earlier.Manifest.IsOfAnotherCluster(next.Manifest) {
		return nil
	}
	if earlier.Index > next.Index && earlier.Term >= next.Term {
		return fmt.Errorf("it has version %d, and this one only %d", earlier.Index, next.Index)
	}
	if len(gaps) == 0 {
		return nil
	}
	for _, held := range history.ListArchiveRanges(findHistoryPath(path, data)) {
		for _, gap := range gaps {
			first, last := max(gap.FirstVersion, held.After+1, expiredVersion+1), min(gap.LastVersion, held.Through)
			if first <= last {
				return fmt.Errorf("its history has versions %d to %d, which this one lacks", first, last)
			}
		}
	}
	return nil
}

// saveStateOnly writes data, the encoding of backup, whose history failed with historyErr. It replaces no backup that
// has a history or later entries.
func saveStateOnly(path string, data []byte, backup *cluster.Backup, historyErr error) error {
	earlier, _ := os.ReadFile(path) // An absent backup has no staged history.
	if _, err := os.Lstat(findHistoryPath(path, earlier)); err == nil || checkEarlierBackup(path, backup, nil, 0) != nil {
		historyErr = fmt.Errorf("%w\n%s keeps the earlier backup", historyErr, path)
		path += stateOnlySuffix
	}
	if err := cluster.WriteSecret(path, data); err != nil {
		return usageError("--output: %w", err)
	}
	return fmt.Errorf("%s can be restored, but has no history: %w", path, historyErr)
}

// saveDivergedBackup writes the backup of a log that was set aside. That log has no history, and lacks the entries
// that followed its loss, so it replaces no other backup and adopts no history.
func saveDivergedBackup(path string, data []byte) error {
	earlier, err := os.ReadFile(path)
	if _, historyErr := os.Lstat(findHistoryPath(path, earlier)); historyErr == nil ||
		err == nil && len(earlier) > 0 && !bytes.Equal(earlier, data) {
		return usageError("--output: %s or its history exists, and a diverged log replaces neither: "+
			"choose another path", path)
	}
	return cluster.WriteSecret(path, data)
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
