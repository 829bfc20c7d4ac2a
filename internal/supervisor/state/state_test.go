package state

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

const (
	seedCount   = 40
	changeCount = 120
)

func mustSucceed[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

var testModel = mustSucceed(grid.Load("../../grid/testdata/two_feeders.json"))

// describeState prints all that the accessors return, the derived indexes included, but no local time.
func describeState(s *State) string {
	values := []any{s.lastID, s.Policy(), s.DeadSegments(), s.Tags(), s.ActivePlans(), append([]*statepb.Plan{}, s.FinishedPlans(0)...), s.PrunedVersion()}
	for sw := range grid.SwitchIndex(len(s.Model.Switches)) {
		plan, step := s.FindStep(sw)
		values = append(values, []any{s.Switch(sw), s.IsSwitchTagged(sw), s.IsReserved(sw), plan.GetId(), step})
	}
	for segment := range grid.SegmentIndex(len(s.Model.Segments)) {
		values = append(values, []any{s.Segment(segment), s.IsSegmentTagged(segment), s.PlansServing(segment), s.FailedTestsOf(segment)})
	}
	for feeder := range grid.FeederIndex(len(s.Model.Feeders)) {
		values = append(values, s.Feeder(feeder))
	}
	for index := range keyCount {
		values = append(values, s.FindReceipt("alice", formatKey(index)))
	}
	return string(mustSucceed(json.Marshal(values)))
}

func expectEqualStates(t *testing.T, context string, actual *State, expected string) {
	t.Helper()
	if described := describeState(actual); described != expected {
		t.Fatalf("%s:\nactual:   %s\nexpected: %s", context, described, expected)
	}
}

func encodeEntry(t *testing.T, draft *Draft) (encoded []byte) {
	t.Helper()
	if err := draft.Propose(func(data []byte) error { encoded = data; return nil }); err != nil {
		t.Fatal(err)
	}
	return encoded
}

func commitDraft(t *testing.T, draft *Draft, committed *State) {
	t.Helper()
	committed.Apply(draft.now, mustSucceed(Decode(encodeEntry(t, draft))))
}

func restoreSnapshot(s *State, now time.Duration) *State {
	return Restore(s.Model, now, s.Version, mustSucceed(Decode(mustSucceed(s.Snapshot().MarshalVT()))))
}

// The leader also changes at random, and the follower also restarts from its own snapshot.
func TestDraftAndEveryReplicaAgreeAfterEachCommit(t *testing.T) {
	for seed := range uint64(seedCount) {
		random := rand.New(rand.NewPCG(seed, 2))
		committed, follower := New(testModel, 0), New(testModel, 0)
		changes := newGenerator(seed, NewDraft(committed, nil))
		for index := uint64(1); index <= changeCount/4; index++ {
			context, now := fmt.Sprintf("seed %d, entry %d", seed, index), time.Duration(index)*time.Second
			if random.IntN(5) == 0 {
				changes.draft = NewDraft(committed, nil)
			}
			before := describeState(committed)
			changes.draft.Begin(now, time.UnixMilli(int64(index)), index)
			for range random.IntN(9) {
				changes.makeChange()
			}
			expectEqualStates(t, context+", before the commit", committed, before)
			data, expected := encodeEntry(t, changes.draft), describeState(changes.draft.State)
			committed.Apply(now, mustSucceed(Decode(data)))
			follower.Apply(now, mustSucceed(Decode(data)))
			if random.IntN(3) == 0 {
				follower = restoreSnapshot(follower, now)
			}
			expectEqualStates(t, context+", leader", committed, expected)
			expectEqualStates(t, context+", follower", follower, expected)
		}
	}
}

func TestBatchingAndRefusedProposalsDoNotChangeTheState(t *testing.T) {
	errRefused := errors.New("proposal refused")
	for seed := range uint64(seedCount) {
		var expected string
		for _, batchSize := range []int{1, 3, 40, changeCount} {
			committed := New(testModel, 0)
			changes := newGenerator(seed, NewDraft(committed, nil))
			changes.draft.Begin(0, time.UnixMilli(1), 1) // One index for all entries, since plans record it.
			for count := 1; count <= changeCount; count++ {
				changes.makeChange()
				if err := changes.draft.Propose(func([]byte) error { return errRefused }); !errors.Is(err, errRefused) {
					t.Fatalf("Propose returned %v, expected %v", err, errRefused)
				}
				if count%batchSize == 0 {
					commitDraft(t, changes.draft, committed)
				}
			}
			if batchSize == 1 {
				expected = describeState(committed)
			}
			expectEqualStates(t, fmt.Sprintf("seed %d, batches of %d", seed, batchSize), committed, expected)
		}
	}
}

func TestEntryThatReplacesAnOrderKeepsTheNewOrdersSwitch(t *testing.T) {
	committed := New(testModel, 0)
	draft, steps := NewDraft(committed, nil), []*statepb.OrderStep{{Switch: 1}}
	draft.Begin(time.Second, time.UnixMilli(1), 1)
	first := draft.AllocateID()
	draft.PutOrder(&statepb.Order{Id: first, Steps: steps})
	commitDraft(t, draft, committed)
	draft.Begin(2*time.Second, time.UnixMilli(2), 2)
	draft.Remove(first)
	second := draft.AllocateID()
	draft.PutOrder(&statepb.Order{Id: second, Steps: steps})
	commitDraft(t, draft, committed)
	if id := committed.FindSwitchOrder(1).GetId(); id != second {
		t.Errorf("switch 1 has a step in order %d, expected %d", id, second)
	}
}

func TestRetentionDropsTheOldestPlansAndReceipts(t *testing.T) {
	const excessCount = 3
	committed := New(testModel, 0)
	draft := NewDraft(committed, nil)
	for index := range max(maxFinishedPlans, maxReceipts) + excessCount {
		draft.Begin(0, time.UnixMilli(1), uint64(index+1))
		draft.PutPlan(&statepb.Plan{Id: draft.AllocateID(), State: statepb.PlanState_PLAN_STATE_APPLIED})
		draft.PutReceipt(&statepb.Receipt{Caller: "alice", IdempotencyKey: formatKey(index)})
		commitDraft(t, draft, committed)
	}
	for name, s := range map[string]*State{"draft": draft.State, "committed": committed, "restored": restoreSnapshot(committed, 0)} {
		if count := len(s.FinishedPlans(0)); count != maxFinishedPlans || s.PrunedVersion() != excessCount {
			t.Errorf("%s: %d plans and pruned version %d, expected %d and %d", name, count, s.PrunedVersion(), maxFinishedPlans, excessCount)
		}
		if s.FindReceipt("alice", formatKey(excessCount-1)) != nil || s.FindReceipt("alice", formatKey(excessCount)) == nil {
			t.Errorf("%s: expected exactly the first %d receipts to be dropped", name, excessCount)
		}
	}
}

func TestLogTimeStopsWhileNoReplicaRuns(t *testing.T) {
	committed := New(testModel, time.Hour)
	draft := NewDraft(committed, nil)
	draft.Begin(time.Hour+7*time.Second, time.UnixMilli(1), 1)
	commitDraft(t, draft, committed)
	if actual := restoreSnapshot(committed, 9*time.Hour).LogTime(9*time.Hour + time.Second); actual != 8*time.Second {
		t.Errorf("log time 1 s after the restore is %v, expected 8s", actual)
	}
}

func TestDecodeRefusesUnknownFormatsAndDamage(t *testing.T) {
	valid := mustSucceed((&statepb.Entry{Format: Format, Tags: []*statepb.Tag{{Holder: "alice"}}}).MarshalVT())
	for _, c := range []struct {
		data     []byte
		expected string
	}{
		{mustSucceed((&statepb.Entry{Format: Format + 1}).MarshalVT()), fmt.Sprintf("has format %d", Format+1)},
		{nil, "has format 0"},
		{valid[:len(valid)-1], "decode supervisor state"},
	} {
		if _, err := Decode(c.data); err == nil || !strings.Contains(err.Error(), c.expected) {
			t.Errorf("Decode(%x) returned %v, expected an error with %q", c.data, err, c.expected)
		}
	}
}

func TestMostRestrictiveModeApplies(t *testing.T) {
	const modeCount = int32(Disabled) + 1 // 0 is unset.
	feeder, other := testModel.FeederByID["f1"], testModel.FeederByID["f2"]
	for combination := range modeCount * modeCount * modeCount {
		system, substation, own := combination%modeCount, combination/modeCount%modeCount, combination/modeCount/modeCount
		draft := NewDraft(New(testModel, 0), nil)
		draft.UpdatePolicy(func(policy *statepb.Policy) { policy.Mode, policy.SubstationModes = system, []int32{substation} })
		draft.UpdateFeeder(feeder, func(record *statepb.Feeder) { record.Mode = own })
		restricted := max(Automatic, Mode(system), Mode(substation), Mode(own))
		actual := [3]Mode{draft.FeederMode(feeder), draft.SwitchMode(testModel.SwitchByID["tie"]), draft.FeederMode(other)}
		if expected := [3]Mode{restricted, restricted, max(Automatic, Mode(system))}; actual != expected {
			t.Errorf("system %d, substation %d, feeder %d: f1, the tie and f2 have the modes %v, expected %v", system, substation, own, actual, expected)
		}
	}
}

func TestSnapshotInPartsHoldsTheChangesBetweenThem(t *testing.T) {
	for seed := range uint64(seedCount) {
		committed := New(testModel, 0)
		changes := newGenerator(seed, NewDraft(committed, nil))
		for index := uint64(1); index <= changeCount/4; index++ {
			changes.draft.Begin(0, time.UnixMilli(int64(index)), index)
			changes.makeChange()
			changes.makeChange()
			if commitDraft(t, changes.draft, committed); !mustSucceed(committed.PrepareSnapshot(2, 1)) {
				continue
			}
			restored := Restore(testModel, 0, index, mustSucceed(Decode(mustSucceed(committed.EncodeSnapshot(2)))))
			if !slices.Equal(mustSucceed(restored.Snapshot().MarshalVT()), mustSucceed(restoreSnapshot(committed, 0).Snapshot().MarshalVT())) {
				t.Fatalf("seed %d, entry %d:\nactual:   %s\nexpected: %s", seed, index, describeState(restored), describeState(committed))
			}
		}
	}
}
