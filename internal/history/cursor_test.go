package history

import (
	"errors"
	"slices"
	"testing"

	"fenmark.example/fenmark/internal/replica"
	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// readToEnd returns the callers of the writes after cursor.
func (f fixture) readToEnd(cursor *Cursor) (callers []string) {
	for {
		check(f, f.RewindCursor(cursor))
		batch, ok, err := f.ReadAtCursor(cursor, 100)
		if check(f, err); !ok {
			return callers
		}
		for _, event := range batch.Events {
			if event.Caller != "" {
				callers = append(callers, event.Caller)
			}
		}
		cursor.Version = batch.Through
	}
}

func (f fixture) resumeCursor(earlier *Cursor) *Cursor {
	cursor, err := f.OpenCursor(earlier.Version, earlier.GetLogIdentity())
	check(f, err)
	return cursor
}

// createDivergedRecorders returns two replicas whose logs share 2 entries. The third entry of intact is a write by bob.
func createDivergedRecorders(t *testing.T) (intact, diverged fixture) {
	lost := buildStories(2)
	surviving := append(slices.Clone(lost[:2]), newWriteEntry("bob", originMS+5000))
	surviving = append(surviving, slices.Repeat([]*statepb.Entry{{WallMs: originMS + 6000}}, len(lost))...)
	intact, diverged = createRecorder(t, 0), createRecorder(t, 1)
	for i, entry := range surviving {
		intact.ObserveEntry(intact.Model, uint64(i+1), intact.encodeEntry(entry))
	}
	intact.ObserveProgress(replica.Progress{
		PublishableIndex: uint64(len(surviving)), AppliedTerm: 1 << 20,
		Skips: []replication.Skip{{LastTerm: 1, LastIndex: 2, NextTerm: 1 << 20}},
	})
	check(t, intact.saveEvents())
	diverged.applyEntries(lost, 0)
	return intact, diverged
}

func TestStreamReturnsToTheVersionsThatTheLogReuses(t *testing.T) {
	intact, diverged := createDivergedRecorders(t)
	cursor, err := diverged.OpenCursor(0, "")
	check(t, err)
	diverged.readToEnd(cursor)
	cursor = intact.resumeCursor(cursor)
	expectTexts(t, intact.readToEnd(cursor), []string{"bob"})
	expectTexts(t, intact.readToEnd(intact.resumeCursor(cursor)), nil)
	if err := diverged.RewindCursor(diverged.resumeCursor(cursor)); !errors.Is(err, ErrBehindCursor) {
		t.Errorf("the diverged replica's error is %v, expected %v", err, ErrBehindCursor)
	}
	for _, identity := range []string{"2", "1-", "1-5", "1-5.6x", "x"} {
		if _, err := intact.OpenCursor(0, identity); err == nil {
			t.Errorf("the identity %q is accepted", identity)
		}
	}
}

func TestStreamThatResumesWithNoLogIdentitySkipsNoEvent(t *testing.T) {
	intact, diverged := createDivergedRecorders(t)
	earlier, err := diverged.OpenCursor(0, "")
	check(t, err)
	diverged.readToEnd(earlier)
	cursor, err := intact.OpenCursor(earlier.Version, "")
	check(t, err)
	expectTexts(t, intact.readToEnd(cursor), []string{"bob"})
}

// Once every replica has matched the log, only the versions that one of them has discarded are ambiguous.
func TestStreamWithNoLogIdentityRepeatsOnlyForAVersionThatMayBeReused(t *testing.T) {
	intact, _ := createDivergedRecorders(t)
	for _, c := range []struct {
		version  uint64
		reuse    state.VersionReuse
		expected []string
	}{
		{5, state.VersionReuse{MatchedVersion: 3}, nil},
		{5, state.VersionReuse{MatchedVersion: 3, LastLostVersion: 4}, nil},
		{5, state.VersionReuse{MatchedVersion: 3, LastLostVersion: 5}, []string{"bob"}},
		{5, state.VersionReuse{MatchedVersion: 2}, []string{"bob"}},
	} {
		progress := intact.progress
		progress.Reuse = c.reuse
		intact.ObserveProgress(progress)
		check(t, intact.saveEvents())
		cursor, err := intact.OpenCursor(c.version, "")
		check(t, err)
		expectTexts(t, intact.readToEnd(cursor), c.expected)
	}
}
