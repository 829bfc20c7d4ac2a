package cluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/util/input"
)

// A survivor stores the manifest of a takeover before the cluster directory does. If both then stop, the lost majority
// can return and go on, until that survivor starts and replaces it. So the directory first records the attempt.

type takeoverAttempt struct {
	Time      time.Time `json:"time"`
	Index     uint64    `json:"index"`
	Survivors []int     `json:"survivors"`
}

func (d *Directory) getTakeoverAttemptPath() string {
	return filepath.Join(d.Path, takeoverAttemptFile)
}

func (d *Directory) saveTakeoverAttempt(survivors []int) error {
	takeover := d.Manifest.Takeover
	return WriteSecret(d.getTakeoverAttemptPath(), encodeJSON(takeoverAttempt{takeover.Time, takeover.Index, survivors}))
}

// loadTakeoverAttempt returns nil if there is none.
func (d *Directory) loadTakeoverAttempt() (*takeoverAttempt, error) {
	data, err := os.ReadFile(d.getTakeoverAttemptPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	attempt := new(takeoverAttempt)
	if err := json.Unmarshal(data, attempt); err != nil {
		return nil, input.Errorf(d.getTakeoverAttemptPath(), "%v", err)
	}
	return attempt, nil
}

// ResolveTakeoverAttempt deletes the record of a takeover that the directory's manifest has reached, or that none of
// its survivors holds. held is nil for a replica that did not answer.
func (d *Directory) ResolveTakeoverAttempt(held []*Manifest) error {
	attempt, err := d.loadTakeoverAttempt()
	if attempt == nil {
		return err
	}
	mayHold := func(index int) bool {
		return index >= len(held) || held[index] == nil || held[index].Takeover.GetIndex() >= attempt.Index
	}
	if d.Manifest.Takeover.GetIndex() < attempt.Index && slices.ContainsFunc(attempt.Survivors, mayHold) {
		return nil
	}
	return errors.Join(os.Remove(d.getTakeoverAttemptPath()), syncDirectory(d.Path))
}

// CheckTakeoverAttempt returns an error if a replica may hold a takeover that the directory's manifest lacks.
func (d *Directory) CheckTakeoverAttempt() error {
	attempt, err := d.loadTakeoverAttempt()
	if attempt == nil || d.Manifest.Takeover.GetIndex() >= attempt.Index {
		return err
	}
	return fmt.Errorf("the takeover of %s was interrupted, and replicas %v may hold it. Once one of them runs, it "+
		"replaces the cluster, and every later write and revocation is LOST. To keep those, destroy the directories of "+
		"these replicas, delete %s, and run `fenmark admin replace-replica` for each. Otherwise start them, and run "+
		"`fenmark admin sync`", attempt.Time.Local().Format(time.DateTime), attempt.Survivors, d.getTakeoverAttemptPath())
}
