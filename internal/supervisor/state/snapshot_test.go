package state

import (
	"slices"
	"testing"

	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/util/workers"
)

func TestSnapshotOfSeveralPartsDoesNotDependOnTheWorkers(t *testing.T) {
	var snapshots [][]byte
	for _, pool := range []workers.Pool{1, 4} {
		s := newOrdinaryState(200)
		changeRecords := func(stride int) {
			entry := &statepb.Entry{LastId: uint64(stride)}
			for index := 0; index < len(s.Model.Segments); index += stride {
				entry.Segments = append(entry.Segments, &statepb.Segment{Index: int32(index), ProvedMs: uint64(stride)})
				entry.Switches = append(entry.Switches, &statepb.Switch{Index: int32(index), Sequence: uint64(stride)})
			}
			s.Apply(0, entry)
		}
		changeRecords(3)
		if mustSucceed(s.PrepareSnapshot(pool, 2*indexesPerPart+1)) {
			t.Fatal("the first step has prepared the whole snapshot")
		}
		changeRecords(2)
		snapshots = append(snapshots, mustSucceed(s.EncodeSnapshot(pool)))
		restored := Restore(s.Model, 0, 0, mustSucceed(Decode(snapshots[len(snapshots)-1])))
		if describeState(restored) != describeState(s) {
			t.Errorf("%d workers: the restored state differs", pool)
		}
	}
	if !slices.Equal(snapshots[0], snapshots[1]) {
		t.Error("the snapshots of 1 and of 4 workers differ")
	}
}
