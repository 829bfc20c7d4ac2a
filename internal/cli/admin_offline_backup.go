package cli

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/history"
	"fenmark.example/fenmark/internal/replica"
	"fenmark.example/fenmark/internal/replication/diskstore"
	"fenmark.example/fenmark/internal/util/input"
	"fenmark.example/fenmark/internal/util/pebblefs"
)

type offlineBackupCommand struct {
	Dir      string `required:"" placeholder:"DIR" help:"The directory of a stopped replica."`
	Diverged string `placeholder:"NAME" help:"Save the log that the replica has set aside under this name, such as diverged-3-120. The replica may run."`
	outputFileFlag
}

func (c *offlineBackupCommand) Run(_ context.Context, console *Console) error {
	directory, err := cluster.LoadStoppedReplica(c.Dir)
	if err != nil {
		return err
	}
	store, err := diskstore.OpenReadOnly(filepath.Join(directory.DataDirectory(), filepath.Base(c.Diverged)))
	if errors.Is(err, pebblefs.ErrLocked) {
		return fmt.Errorf("%w; the replica must be stopped", err)
	} else if err != nil {
		return input.Errorf(c.Dir, "%v", err)
	}
	defer store.Close()
	log, err := store.Load()
	if err != nil {
		return input.Errorf(c.Dir, "load store: %v", err)
	}
	// The replica may have lagged, so the backup is dated by its last entry.
	snapshot, lastEntryTime, err := replica.ReplayLog(directory.Model, log)
	if err != nil {
		return input.Errorf(c.Dir, "%v", err)
	}
	description := fmt.Sprintf("version %d, term %d, last entry at %s", snapshot.Index, snapshot.Term, lastEntryTime.Format(time.DateTime))
	data := cluster.EncodeBackup(snapshot, directory, lastEntryTime, false, log.State.Skips...)
	if c.Diverged != "" { // The replica's history follows the surviving log.
		err = saveDivergedBackup(c.Output, data)
	} else {
		err = saveBackup(console, c.Output, data, history.ReadStopped(directory.HistoryPath()), 0)
	}
	if err != nil {
		return fmt.Errorf("the backup with %s: %w", description, err)
	}
	_, err = fmt.Fprintf(console.Out, "wrote %s: %s\n", c.Output, description)
	return err
}
