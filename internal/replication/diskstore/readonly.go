package diskstore

import (
	"fmt"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"

	"fenmark.example/fenmark/internal/util/pebblefs"
)

// OpenReadOnly opens the store of a stopped replica for Load. It changes no file:
// a store that is absent or damaged is an error, here or from Load.
func OpenReadOnly(directory string) (*Store, error) {
	if _, err := checkNewestWAL(pebblefs.ReadOnly, filepath.Join(directory, databaseName)); err != nil {
		return nil, fmt.Errorf("open store %s: %w", directory, err)
	}
	database, err := pebble.Open(filepath.Join(directory, databaseName), &pebble.Options{
		FS: pebblefs.Checked{FS: pebblefs.ReadOnly}, ReadOnly: true, Logger: pebblefs.DiscardLogger,
		// The default handler is fatal. The read that found the damage fails too.
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}},
	})
	if err != nil {
		return nil, fmt.Errorf("open store %s: %w", directory, err)
	}
	return &Store{database: database}, nil
}
