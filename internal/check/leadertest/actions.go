package leadertest

import (
	"fmt"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/replication/memstore"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/supervisor"
	"fenmark.example/fenmark/internal/supervisor/advice"
	"fenmark.example/fenmark/internal/supervisor/execute/release"
	"fenmark.example/fenmark/internal/supervisor/modelchange"
	"fenmark.example/fenmark/internal/supervisor/topology"
	"fenmark.example/fenmark/internal/switchio"
)

func (f *Fixture) TakeBackup() replication.Snapshot {
	f.T.Helper()
	backup, isFresh := f.Replica.Backup(f.Now)
	ExpectEqual(f.T, "the backup's freshness", isFresh, true)
	return backup
}

func (f *Fixture) RestoreBackup(backup replication.Snapshot) {
	f.T.Helper()
	f.RestoreSnapshot(backup, backup.Index)
}

func (f *Fixture) RestoreSnapshot(backup replication.Snapshot, committedIndex uint64) {
	f.T.Helper()
	var err error
	restoredAt := time.Unix(1.8e9, 0).Add(f.Now)
	backup.Data, err = supervisor.PrepareRestore(backup.Data, committedIndex, restoredAt)
	f.CheckError(err)
	f.Store = memstore.New()
	f.CheckError(replication.InitializeFromSnapshot(f.Store, 1, backup, restoredAt))
	f.RestartReplica()
	f.AdvanceTime(15 * time.Second)
}

var FeederASwitches = []string{"a-cb", "a12", "a23", "a34", "ab", "ac"}

func (f *Fixture) FailControllerDisk(id string) (repairDisk func()) {
	store := &f.Cabinets[f.Model.SwitchByID[id]].store
	store.hasFailed = true
	return func() { store.hasFailed = false }
}

func (f *Fixture) CompleteClose(id string) {
	f.T.Helper()
	f.CloseSwitch(id, "")
	f.AdvanceTime(SettleTime)
}

func (f *Fixture) CheckLoggedDead(bus string) error {
	if !f.GetSegment(bus).Dead {
		return fmt.Errorf("%s is logged as live, expected dead", bus)
	}
	return nil
}

func (f *Fixture) ScaleLoads(factor float64, buses ...string) {
	for _, bus := range buses {
		f.BeginEvent(scenario.Event{Type: scenario.LoadChange, Bus: bus, Factor: factor})
	}
}

// OverflowEvents interrupts feeder a until its switches retain no earlier event.
func (f *Fixture) OverflowEvents() {
	for range switchio.RetainedEventCount/2 + 1 {
		f.MoveByHand("a-cb", scenario.PositionOpen)
		f.MoveByHand("a-cb", scenario.PositionClosed)
	}
	f.AdvanceTime(SettleTime)
}

// ApplyModelEdit commits an edit of the supervisor's model. The plant keeps its own, so the edit must keep the
// fixture's indexes valid.
func (f *Fixture) ApplyModelEdit(edit func(*grid.Network)) {
	f.T.Helper()
	ExpectEqual(f.T, "the refusal of the model", f.RequestModelEdit(edit), "")
	f.AdvanceTime(SettleTime)
}

// RequestModelEdit returns the reason for which edit was refused, or "".
func (f *Fixture) RequestModelEdit(edit func(*grid.Network)) string {
	f.T.Helper()
	base, _ := f.Replica.GetModelVersion(f.Now)
	network := base.Model.Network()
	edit(network)
	next, err := network.Build()
	f.CheckError(err)
	change, err := modelchange.Prepare(base, next, nil, 0)
	f.CheckError(err)
	f.LastID++
	id := f.LastID
	f.Replica.HandleModelRequest(f.Now, id, Administrator, supervisor.ModelRequest{Change: change})
	f.WaitUntil(func() bool { return f.Response.ID == id })
	return f.Response.Refusal.GetReason()
}

// CompactionTime is enough for the leader to drop every event that it no longer needs.
const CompactionTime = time.Minute

// CycleByHand interrupts the supply through a switch count times.
func (f *Fixture) CycleByHand(id string, count int) {
	for range count {
		f.MoveByHand(id, scenario.PositionOpen)
		f.MoveByHand(id, scenario.PositionClosed)
	}
}

func (f *Fixture) NewStateAdvisor() *advice.Advisor {
	return advice.New(f.GetTerm().Committed, topology.NewWalker(f.Model), func(grid.SwitchIndex) bool { return false })
}

// OpenUnderOrder has a crew open the manual switch id under a switching order.
func (f *Fixture) OpenUnderOrder(id string) {
	f.T.Helper()
	orderID := f.OpenOrder("open " + id)
	f.MoveByHand(id, scenario.PositionOpen)
	f.CompleteOrder(orderID)
}

func (f *Fixture) WaitForLockout() {
	f.T.Helper()
	f.WaitUntil(func() bool {
		return f.CountRecords(func(record trace.Record) bool { return record.Type == trace.TypeLockout }) > 0
	})
}

// LeaveCloseInDoubt closes ab onto a4, and cuts off its controller and those of others during the travel.
func (f *Fixture) LeaveCloseInDoubt(others ...string) (restoreRadio func()) {
	f.OpenSwitch("a34")
	f.CloseSwitch("ab", "")
	f.AdvanceTime(300 * time.Millisecond)
	defer f.AdvanceTime(SettleTime)
	return f.CutRadio(append(others, "ab")...)
}

// CheckSecondSupply returns the result of admission for ac, while ab is in doubt.
// Only the doubt may refuse it: ab has no line test that could be unanswered, and that of ac covers an unproved a4.
func CheckSecondSupply(t *testing.T) error {
	f := StartFixture(t, ChangeSwitch("ab", func(record *grid.SwitchRecord) { record.LineTest = new(false) }))
	f.LeaveCloseInDoubt("a34", "ac")
	return release.New(f.GetTerm()).CheckClose(f.Model.SwitchByID["ac"], release.ByOperator)
}

func (f *Fixture) CheckLoggedLive(bus string) error {
	if record := f.GetSegment(bus); record.Dead {
		return fmt.Errorf("segment %s is logged as dead with %v, expected live", bus, record.Condition)
	}
	return nil
}
