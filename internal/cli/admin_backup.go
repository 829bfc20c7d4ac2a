package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"fenmark.example/fenmark/api/client"
	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/input"
	"fenmark.example/fenmark/internal/supervisor"
)

type backupCommand struct {
	remoteFlags
	outputFileFlag
}

func (c *backupCommand) Run(ctx context.Context, console *Console) error {
	return c.useClient(ctx, func(timeout context.Context, api *client.Client) error {
		// A linearizable read finds the leader, and a version that the backup must reach.
		version, err := readLeaderVersion(timeout, api)
		if err != nil {
			return err
		}
		leader := api.Replica(api.LastReplica())
		data, err := downloadBackup(timeout, leader)
		if err != nil {
			return err
		}
		backup, err := cluster.ParseBackup(c.Output, data)
		if err != nil {
			return err
		}
		if backup.Index < version {
			return errors.New("the replica lost state during the backup; try again")
		}
		err = saveBackup(console, c.Output, data, func(path string) ([]*fenmarkv1.HistoryGap, error) {
			return downloadHistory(ctx, leader, path, backup.Index, c.Timeout)
		})
		if err != nil {
			return err
		}
		if c.JSON {
			return console.printJSON(backup)
		}
		_, err = fmt.Fprintf(console.Out, "wrote %s: version %d, %d bytes\n", c.Output, backup.Index, len(data))
		return err
	})
}

func downloadBackup(ctx context.Context, replica *client.Replica) (data []byte, err error) {
	stream, err := replica.Backup(ctx, &fenmarkv1.BackupRequest{})
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	for stream.Receive() {
		data = append(data, stream.Msg().Chunk...)
	}
	return data, stream.Err()
}

type restoreCommand struct {
	clusterFlag
	File string `arg:"" help:"The backup."`
}

func (c *restoreCommand) Run(ctx context.Context, console *Console) error {
	data, err := input.ReadFile(c.File)
	if err != nil {
		return err
	}
	backup, err := cluster.ParseBackup(c.File, data)
	if err != nil {
		return err
	}
	if backup.Data, err = supervisor.PrepareRestore(backup.Data, backup.Index, time.Now()); err != nil {
		return input.Errorf(c.File, "%v", err)
	}
	return c.useSession(console, func(session *adminSession) error {
		for index, result := range getStatuses(ctx, session.api) {
			if result.err == nil {
				return usageError("replica %d still runs: stop every replica before a restore", index)
			}
		}
		model, err := session.prepareRestoredModel(backup)
		if err != nil {
			return err
		}
		err = session.Restore(backup, func() error {
			session.restoreHistory(findHistoryPath(c.File, data), backup.Index)
			return session.SaveModel(model)
		})
		if err != nil {
			return err
		}
		for index := range session.Manifest.Replicas {
			printReplicaDirectory(console, session.Directory, index)
		}
		_, err = fmt.Fprintf(console.Out, "Closing is stopped, and a switch that may have been tagged does not open. Tags, holds, modes and marks set after %s are LOST: set them again, then run `fenmark closing resume`.\n",
			backup.Created.Local().Format(time.DateTime))
		return err
	})
}
