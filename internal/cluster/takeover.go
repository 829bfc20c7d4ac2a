package cluster

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"fenmark.example/fenmark/internal/replication"
)

// A takeover first stages one state at every survivor, and then gives them a manifest that names that state and
// removes the other replicas. Each survivor then restarts from it. An earlier interruption changes nothing.

// Takeover records that a minority of the replicas, or a restored group, has become the cluster.
type Takeover struct {
	Time time.Time `json:"time"`
	// Term and Index are where the log resumed, from the state with StateSHA256.
	Term        uint64 `json:"term"`
	Index       uint64 `json:"index"`
	StateSHA256 string `json:"state_sha256"`
	// Skips are those of the resumed log. They tell which entries and events of the earlier one it lacks.
	Skips []replication.Skip `json:"skips,omitempty"`
	// IsFinished is an administrator's statement that the removed replicas will never again form a majority.
	IsFinished bool `json:"finished,omitempty"`
}

// GetIndex returns 0 for nil. A later takeover has a higher index.
func (t *Takeover) GetIndex() uint64 {
	if t == nil {
		return 0
	}
	return t.Index
}

// GetSkips returns nil for nil.
func (t *Takeover) GetSkips() []replication.Skip {
	if t == nil {
		return nil
	}
	return t.Skips
}

// completeSkips is replication.Resumption.CompleteSkips. t may be nil.
func (t *Takeover) completeSkips(skips []replication.Skip, lastIndex uint64) []replication.Skip {
	return replication.Resumption{Index: t.GetIndex(), Skips: t.GetSkips()}.CompleteSkips(skips, lastIndex)
}

// HashState returns the value of Takeover.StateSHA256 for state.
func HashState(state []byte) string { return fmt.Sprintf("%x", sha256.Sum256(state)) }

// SignTakeover makes the directory's manifest one in which only survivors remain, and resume from log. It does
// not store it, since a later command would deliver a stored one: call AdoptManifest once a survivor has it.
// Until then CheckTakeoverAttempt fails.
func (d *Directory) SignTakeover(survivors []int, log *Backup, now time.Time) error {
	d.Manifest.foundGroup(survivors)
	d.Manifest.Takeover = describeTakeover(d.Manifest.Takeover, log, now)
	if err := d.signSuccessor(nil); err != nil {
		return err
	}
	return d.saveTakeoverAttempt(survivors)
}

// describeTakeover returns the record of a cluster that resumes from log at the time now.
// A log of an earlier release lacks the skips of the previous takeover.
func describeTakeover(previous *Takeover, log *Backup, now time.Time) *Takeover {
	state := log.GetSnapshot()
	resumed := replication.AdvanceSnapshot(state, now)
	return &Takeover{
		Time: now.UTC(), Term: resumed.Term, Index: resumed.Index, StateSHA256: HashState(state.Data),
		Skips: replication.ExtendSkips(previous.completeSkips(log.Skips, log.Index), state, resumed),
	}
}

// adoptLaterTakeover takes the one of held with a takeover that the directory lacks. That outranks any majority.
func (d *Directory) adoptLaterTakeover(held []*Manifest, discardsStaged bool) (isAdopted bool, err error) {
	latest := d.Manifest
	for _, manifest := range held {
		if manifest != nil && manifest.Takeover.GetIndex() > latest.Takeover.GetIndex() {
			latest = manifest
		}
	}
	if latest == d.Manifest {
		return false, nil
	}
	if !latest.Includes(d.Manifest) && !discardsStaged {
		return false, fmt.Errorf("%w: a takeover has followed it", ErrDiverged)
	}
	return true, d.AdoptManifest(latest)
}

// StageTakeover stores state for CompleteTakeover.
func (r *Replica) StageTakeover(state []byte) error {
	return WriteSecret(filepath.Join(r.Path, takeoverFile), state)
}

// CompleteTakeover runs before each start. It gives store the staged state, if the manifest names that. It first
// passes recordKept the log from which that state was built, if store holds it.
func (r *Replica) CompleteTakeover(store replication.Store, recordKept func(replication.Contents)) error {
	path, takeover := filepath.Join(r.Path, takeoverFile), r.Manifest().Takeover
	state, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && (takeover == nil || takeover.StateSHA256 != HashState(state)) {
		return nil
	} else if err != nil {
		return err
	}
	contents, err := store.Load()
	if err != nil {
		return fmt.Errorf("%s: %w", r.DataDirectory(), err)
	}
	if kept, isHeld := replication.SelectKeptLog(contents, takeover.Skips); isHeld {
		recordKept(kept)
	}
	resumed := replication.Snapshot{Term: takeover.Term, Index: takeover.Index, Data: state}
	if err := replication.ResumeFromSnapshot(store, len(r.Manifest().Replicas), resumed, takeover.Skips); err != nil {
		return fmt.Errorf("%s: %w", r.DataDirectory(), err)
	}
	return errors.Join(os.Remove(path), syncDirectory(r.Path))
}
