// Package replicacmd is the command line of a replica, for fenmark-replica and `fenmark replica`.
package replicacmd

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/replication/diskstore"
	"fenmark.example/fenmark/internal/server"
	"fenmark.example/fenmark/internal/server/slowdisk"
)

// Flags is a kong command line.
type Flags struct {
	Dir              string     `required:"" placeholder:"DIR" help:"The replica directory, from init."`
	Check            bool       `help:"Check the directory's files and exit."`
	LogLevel         slog.Level `default:"info" help:"debug, info, warn or error. Logs are JSON lines on standard error."`
	SimulateDiskFull bool       `hidden:"" help:"Fail writes while DIR/disk-full exists."`
	SimulateDiskSlow bool       `hidden:"" help:"Make each sync take the time in DIR/disk-sync-time."`
}

// RunReplica runs the replica until ctx ends. output receives the result of a check, and log the replica's log.
func (c *Flags) RunReplica(ctx context.Context, output, log io.Writer) error {
	prepareHeap((&cluster.Directory{Path: c.Dir}).NetworkPath())
	for {
		if err := c.loadAndRun(ctx, output, log); !errors.Is(err, server.ErrTakeover) {
			return err
		}
	}
}

func (c *Flags) loadAndRun(ctx context.Context, output, log io.Writer) (err error) {
	directory, err := cluster.LoadReplica(c.Dir)
	if err != nil {
		return err
	}
	if c.Check {
		_, err := fmt.Fprintf(output, "%s is valid: replica %d of %d, manifest version %d\n",
			c.Dir, directory.Config.Index, len(directory.Manifest().Replicas), directory.Manifest().Version)
		return err
	}
	go directory.Model.GetDigest() // It takes seconds at 200,000 controllers, as does the rest of the start.
	queue := startLogQueue(log)
	defer queue.closeQueue()
	logger := slog.New(slog.NewJSONHandler(queue, &slog.HandlerOptions{Level: c.LogLevel})).With("replica", directory.Config.Index)
	fileSystem := vfs.Default
	if c.SimulateDiskSlow {
		fileSystem = slowdisk.NewFS(c.Dir)
	}
	disk, err := diskstore.OpenOnFS(fileSystem, directory.DataDirectory(), logger)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, disk.Close()) }()
	var store replication.Store = disk
	if c.SimulateDiskFull {
		store = fillableStore{store, filepath.Join(c.Dir, "disk-full")}
	}
	replica, err := server.New(directory, store, fileSystem, logger)
	if err != nil {
		return err
	}
	return replica.Run(ctx)
}

// fillableStore is full while a file exists at markerPath.
type fillableStore struct {
	replication.Store
	markerPath string
}

func (s fillableStore) Save(update replication.Update) error {
	if _, err := os.Stat(s.markerPath); err == nil {
		return replication.ErrFull
	}
	return s.Store.Save(update)
}
