package history

import (
	"context"
	"slices"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
)

// catchUpTimeout is how long a read waits for the Store. It is below the 2 s after which a client leaves a replica.
const catchUpTimeout = 5 * writeInterval

// View is the history up to one version of the log. It has the events of every such entry that is not in Gaps.
type View struct {
	Gaps     []*fenmarkv1.HistoryGap
	version  uint64
	database *database
}

// OpenView waits briefly for the events up to version, and names those that are still missing as a gap.
func (r *Recorder) OpenView(ctx context.Context, version uint64) (*View, error) {
	d, err := r.Store.waitForDatabase()
	if err != nil {
		return nil, err
	}
	getCoverage := func() coverage {
		lastTrusted := r.getLastTrusted(d)
		return d.coverage.Load().removeAfter(lastTrusted)
	}
	for deadline := time.Now().Add(catchUpTimeout); getCoverage().getLastVersion() < version && r.Store.GetProblem() == nil && ctx.Err() == nil && time.Now().Before(deadline); {
		time.Sleep(writeInterval / 10)
	}
	covered := getCoverage()
	view := &View{Gaps: covered.listGaps(), version: covered.getLastVersion(), database: d}
	if view.version < version {
		view.Gaps = append(view.Gaps, &fenmarkv1.HistoryGap{FirstVersion: view.version + 1, LastVersion: version, ToUnixMs: time.Now().UnixMilli()})
	}
	return view, nil
}

// GetLastVersion returns the index of the newest log entry whose events the View has.
func (v *View) GetLastVersion() uint64 { return v.version }

// ScanBackward visits the events of topic with a version below before, newest first, until visit returns false.
func (v *View) ScanBackward(topic Topic, before uint64, visit func(*fenmarkv1.Event) bool) error {
	return v.database.scanBackward(topic, min(before, v.version+1), visit)
}

// selectGapsAfter returns the gaps that may end at or after the wall time unixMS. It reuses the memory of gaps.
func selectGapsAfter(gaps []*fenmarkv1.HistoryGap, unixMS int64) []*fenmarkv1.HistoryGap {
	return slices.DeleteFunc(gaps, func(gap *fenmarkv1.HistoryGap) bool { return gap.ToUnixMs != 0 && gap.ToUnixMs < unixMS })
}

// ReadBatch returns the first stored entries above after and up to through. It
// stops at a gap, and at the end of the entry with which it reaches eventLimit.
// The batch's After exceeds after if a gap comes first. ok is false if there is no such entry.
func (r *Recorder) ReadBatch(after, through uint64, eventLimit int) (batch Batch, ok bool, err error) {
	d, err := r.Store.waitForDatabase()
	if err != nil {
		return Batch{}, false, err
	}
	return d.readBatch(after, min(through, r.getLastTrusted(d)), eventLimit)
}
