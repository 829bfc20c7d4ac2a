package execute_test

import (
	"flag"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/replica"
	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/replication/memstore"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/generate"
	"fenmark.example/fenmark/internal/supervisor"
	"fenmark.example/fenmark/internal/supervisor/execute"
	"fenmark.example/fenmark/internal/supervisor/state"
)

var splitSeedCount = flag.Int("split-seeds", 60, "number of seeds of the test with two clusters")

// splitField runs the cluster from before a takeover beside the fixture's, on a radio with no delay.
type splitField struct {
	*fixture
	earlier *replica.Replica
	fence   execute.Fence
	// The earlier cluster reaches the controllers of earlierIDs, and the fixture's reaches all but those of hiddenIDs.
	earlierIDs, hiddenIDs []string
}

// takeOver starts a new cluster from the present state. Only the earlier one reaches the controllers of ids.
func takeOver(f *fixture, ids ...string) *splitField { return takeOverFrom(f, f.takeBackup(), ids...) }

// takeOverFrom is takeOver with a survivor whose log ends with backup.
func takeOverFrom(f *fixture, backup replication.Snapshot, ids ...string) *splitField {
	return splitCluster(f, backup, false, ids...)
}

// splitCluster is takeOverFrom or, with isRestore, the same with a new cluster that is restored from backup.
func splitCluster(f *fixture, backup replication.Snapshot, isRestore bool, ids ...string) *splitField {
	s := &splitField{fixture: f, earlier: f.replica, earlierIDs: ids, hiddenIDs: ids}
	now := time.Unix(1.8e9, 0)
	var err error
	backup.Data, err = supervisor.PrepareRestore(backup.Data, 0, now)
	f.checkError(err)
	backup.Data, err = supervisor.PrepareFencing(backup.Data, f.model, supervisor.TakeoverStopReason)
	f.checkError(err)
	kept := backup
	backup = replication.AdvanceSnapshot(backup, now)
	f.store, f.divertDatagram = memstore.New(), s.routeDatagram
	if f.resumedSkips = replication.ExtendSkips(nil, kept, backup); isRestore {
		f.checkError(replication.InitializeFromSnapshot(f.store, 1, kept, now))
	} else {
		f.checkError(replication.ResumeFromSnapshot(f.store, 1, backup, f.resumedSkips))
	}
	f.keys = &fieldlink.Keyring{Secrets: f.keys.Secrets, AddressSalts: []fieldlink.AddressSalt{{FirstAddress: 1000}}}
	s.fence = execute.Fence{Term: backup.Term, Index: backup.Index}
	s.restartNewCluster()
	f.sendWrite(&fenmarkv1.SetClosingStoppedRequest{}, "")
	return s
}

func (s *splitField) restartNewCluster() {
	s.restartReplica()
	s.replica.SetManifest(replica.InstalledManifest{Fence: s.fence})
	s.runBothClusters(15 * time.Second)
}

func (s *splitField) isListed(ids []string, address fieldlink.Address) bool {
	return !address.IsReplica() && slices.Contains(ids, s.model.Switches[address.Index()].ID)
}

// routeDatagram also drops the detours to and from a hidden controller.
func (s *splitField) routeDatagram(datagram fieldlink.Datagram) (isTaken bool) {
	from, _, _ := fieldlink.ParseHeader(datagram.Data)
	if datagram.To.IsReplica() && s.isListed(s.earlierIDs, from) {
		s.earlier.HandleDatagram(s.now, datagram.Data)
	}
	return s.isListed(s.hiddenIDs, from) || s.isListed(s.hiddenIDs, datagram.To)
}

func (s *splitField) runBothClusters(duration time.Duration) {
	for end := s.now + duration; s.now < end; {
		s.runTick()
		output, err := s.earlier.Flush(s.now, time.UnixMilli(s.now.Milliseconds()))
		s.checkError(err)
		for _, datagram := range output.Datagrams {
			if s.isListed(s.earlierIDs, datagram.To) {
				s.cabinets[datagram.To.Index()].HandleDatagram(s.now, datagram.Data)
			}
		}
	}
}

func (s *splitField) sendToEarlierCluster(request proto.Message) {
	s.lastID++
	s.earlier.HandleRequest(s.now, s.lastID, administrator, request)
	s.runBothClusters(settleTime)
}

func (s *splitField) listUnfenced() (ids []string) {
	for sw, device := range s.model.Switches {
		if state.IsUnfenced(s.getTerm().Committed.Switch(grid.SwitchIndex(sw))) {
			ids = append(ids, device.ID)
		}
	}
	return ids
}

// strandLoad leaves a2 to a4 dead beside the tie ac, which only the earlier cluster reaches.
func strandLoad(t *testing.T) *splitField {
	s := takeOver(startFixture(t), "ac")
	s.playFault("a1")
	s.runBothClusters(time.Minute)
	s.expectDead("a1 a2 a3 a4")
	expectEqual(t, "the number of moves of ab", s.countMovesOf("ab"), 0)
	return s
}

func TestTakeoverRestoresLoadOnceEveryControllerIsFenced(t *testing.T) {
	s := takeOver(startFixture(t))
	expectEqual(t, "the number of unfenced switches", len(s.listUnfenced()), 0)
	s.playFault("a1")
	s.expectDead("a1")
}

// The survivor's log may end with a command that never committed, and the takeover may end within its lifetime.
func TestTakeoverCancelsTheCommandsInItsLog(t *testing.T) {
	f := startFixture(t)
	f.divertDatagram = func(datagram fieldlink.Datagram) bool {
		return fieldlink.PeekPriority(datagram.Data) == fieldlink.PriorityUrgent && !datagram.To.IsReplica() &&
			f.getSwitch("a-cb").Pending.GetClose()
	}
	f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a4"})
	f.waitUntil(func() bool { return f.getSwitch("a-cb").Pending.GetClose() })
	f.advanceTime(20 * time.Millisecond)
	s := takeOver(f)
	s.runBothClusters(settleTime)
	expectEqual(t, "the number of moves by the earlier cluster's commands", f.countRecords(func(r trace.Record) bool {
		return r.Switch == "a-cb" && r.Cause == trace.CauseCommand && r.Epoch < s.fence.Index
	}), 0)
	s.expectDead("a4")
}

func TestTakeoverBlocksReclosingOnlyBehindATieThatStaysUnverified(t *testing.T) {
	for hiddenTie, expected := range map[string]string{"": "a-cb", "ac": "a-cb c-cb"} {
		f := startFixture(t, addReclosing("a-cb", "b-cb", "c-cb"))
		f.placeConfirmedTag(buildLiveLineTag("a2"))
		takeOver(f, hiddenTie).runBothClusters(settleTime)
		f.expectBlocked(expected)
		expectEqual(t, "the number of changes of a block", f.countRecords(func(r trace.Record) bool {
			return r.Type == trace.TypeRecloseBlock
		}), len(strings.Fields(expected)))
	}
}

func TestEarlierClusterCommandsOnlyAnUnfencedSwitchUntilItHearsAFencedOne(t *testing.T) {
	s := takeOver(startFixture(t), "c-cb", "b-cb")
	s.sendToEarlierCluster(&fenmarkv1.OperateSwitchRequest{Switch: "c-cb", Position: fenmarkv1.Position_POSITION_OPEN})
	expectEqual(t, "the number of moves of c-cb", s.countMovesOf("c-cb"), 1)
	s.earlierIDs = []string{"c-cb", "b-cb", "a12"}
	s.runBothClusters(5 * time.Second)
	s.sendToEarlierCluster(&fenmarkv1.OperateSwitchRequest{Switch: "b-cb", Position: fenmarkv1.Position_POSITION_OPEN})
	expectEqual(t, "the number of moves of b-cb", s.countMovesOf("b-cb"), 0)
	expectEqual(t, "the earlier cluster's leadership", s.earlier.Status().Leading, false)
}

func TestUnfencedTieBlocksClosesAndTagsUntilItIsFenced(t *testing.T) {
	s := strandLoad(t)
	s.sendWrite(&fenmarkv1.PlaceTagRequest{Bus: "a4"}, "")
	id := s.response.Message.(*fenmarkv1.WriteResponse).Id
	s.restartNewCluster()
	expectEqual(t, "the confirmation beside an unfenced tie", s.getTerm().Committed.Tag(id).Confirmed, false)
	s.hiddenIDs = nil
	s.runBothClusters(settleTime)
	expectEqual(t, "the confirmation beside a fenced tie", s.getTerm().Committed.Tag(id).Confirmed, true)
	s.sendWrite(&fenmarkv1.ReleaseTagRequest{Id: id}, "")
	s.sendWrite(&fenmarkv1.SetClosingStoppedRequest{}, "") // The tie has shown later entries of the earlier cluster.
	s.runBothClusters(settleTime)
	s.expectDead("a1")
}

// The tag follows the takeover, and the operator's resume.
func TestTagThatTheEarlierClusterConfirmsStopsClosingOnceItsControllerIsHeard(t *testing.T) {
	s := strandLoad(t)
	s.sendToEarlierCluster(&fenmarkv1.PlaceTagRequest{Switch: "ac"})
	s.earlierIDs, s.hiddenIDs = nil, nil
	s.runBothClusters(time.Minute)
	expectEqual(t, "the number of unfenced switches", len(s.listUnfenced()), 0)
	expectEqual(t, "the stop of closing", s.getTerm().Committed.Policy().ClosingStopped, true)
	s.expectDead("a1 a2 a3 a4")
	s.sendWrite(&fenmarkv1.SetClosingStoppedRequest{}, "")
	s.runBothClusters(time.Minute)
	s.expectDead("a1")
}

func TestTagThatTheClusterFromBeforeARestoreConfirmsStopsClosing(t *testing.T) {
	f := startFixture(t)
	s := splitCluster(f, f.takeBackup(), true, "ac")
	s.playFault("a1")
	s.sendToEarlierCluster(&fenmarkv1.PlaceTagRequest{Switch: "ac"})
	expectEqual(t, "the stop of closing before ac is heard", s.getTerm().Committed.Policy().ClosingStopped, false)
	s.earlierIDs, s.hiddenIDs = nil, nil
	s.runBothClusters(time.Minute)
	expectEqual(t, "the stop of closing", s.getTerm().Committed.Policy().ClosingStopped, true)
	s.expectDead("a1 a2 a3 a4")
}

func TestResumeAtTheStartOfARestoredClusterCoversTheFirstReports(t *testing.T) {
	f := startFixture(t)
	backup, restoredAt := f.takeBackup(), time.Unix(1.8e9, 0)
	f.placeConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "a4"})
	f.advanceTime(settleTime)
	var err error
	backup.Data, err = supervisor.PrepareRestore(backup.Data, backup.Index, restoredAt)
	f.checkError(err)
	f.store = memstore.New()
	f.resumedSkips = replication.ExtendSkips(nil, backup, replication.AdvanceSnapshot(backup, restoredAt))
	f.checkError(replication.InitializeFromSnapshot(f.store, 1, backup, restoredAt))
	f.divertDatagram = func(fieldlink.Datagram) bool { return true }
	f.restartReplica()
	f.waitUntil(func() bool { return f.replica.GetActiveLeader() != nil })
	f.sendWrite(&fenmarkv1.SetClosingStoppedRequest{}, "")
	expectEqual(t, "the number of losses before any report", len(f.getTerm().Committed.Policy().LostPositions), 0)
	f.divertDatagram = nil
	f.advanceTime(time.Minute)
	expectEqual(t, "the number of losses", len(f.getTerm().Committed.Policy().LostPositions), 1)
	expectEqual(t, "the stop of closing", f.getTerm().Committed.Policy().ClosingStopped, false)
}

func TestFinishedTakeoverEndsTheDoubtAboutASilentTie(t *testing.T) {
	s := strandLoad(t)
	s.fence.IsEarlierClusterStopped = true
	s.replica.SetManifest(replica.InstalledManifest{Fence: s.fence})
	s.advanceTime(2 * time.Second)
	expectEqual(t, "the number of moves of ab within a command's lifetime", s.countMovesOf("ab"), 0)
	s.advanceTime(settleTime)
	s.expectDead("a1")
}

func TestUnfencedBreakerBlocksATagOnItsLiveFeeder(t *testing.T) {
	s := takeOver(startFixture(t), "a-cb")
	s.sendWrite(&fenmarkv1.PlaceTagRequest{Bus: "a3"}, "")
	id := s.response.Message.(*fenmarkv1.WriteResponse).Id
	s.runBothClusters(settleTime)
	expectEqual(t, "the confirmation", s.getTerm().Committed.Tag(id).Confirmed, false)
}

func TestControllerThatLosesItsDiskIsUnfencedAgain(t *testing.T) {
	s := takeOver(startFixture(t))
	s.divertDatagram = func(datagram fieldlink.Datagram) bool { return !datagram.To.IsReplica() }
	s.startController(s.model.SwitchByID["ac"])
	s.advanceTime(5 * time.Second)
	expectEqual(t, "the list of unfenced switches is ac", slices.Equal(s.listUnfenced(), []string{"ac"}), true)
}

// Each controller reaches only one of the clusters, and both restore what they can.
func TestTwoClustersWithSplitFieldsCloseOntoNoFaultAndKeepTheRatings(t *testing.T) {
	t.Parallel()
	var earlierCloseCount, laterCloseCount int
	for seed := range uint64(*splitSeedCount) {
		generated, err := generate.Network(generate.NetworkOptions{FeederCount: 6, SwitchCount: 48, Seed: seed})
		if err != nil {
			t.Fatal(err)
		}
		f, random := startFixture(
			t,
			func(network *grid.Network) { *network = *generated },
		), rand.New(
			rand.NewPCG(seed, 0),
		)
		var ids []string
		earlierFeeders := random.Uint64()
		for _, device := range f.model.Switches {
			if isEarlier := earlierFeeders>>device.Feeder&1 != 0; isEarlier != (random.IntN(20) == 0) {
				ids = append(ids, device.ID)
			}
		}
		s := takeOver(f, ids...)
		for range 4 {
			feeder := f.model.Feeders[random.IntN(len(f.model.Feeders))].ID
			f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: feeder + "-b1"})
			s.runBothClusters(time.Duration(random.IntN(8000)) * time.Millisecond)
		}
		s.runBothClusters(settleTime)
		played := scenario.Default()
		played.DurationS = f.now.Seconds()
		records := append(f.records, trace.Record{T: f.now, Type: trace.TypeEnd})
		for _, violation := range audit.Check(f.model, played, records).Violations {
			if violation.Promise <= 3 { // The others are about one cluster's times and answers.
				t.Errorf("seed %d: %v", seed, violation)
			}
		}
		for _, record := range f.records {
			if record.Position == "closed" && record.Epoch > s.fence.Index {
				laterCloseCount++
			} else if record.Position == "closed" {
				earlierCloseCount++
			}
		}
	}
	if t.Logf("closes: %d and %d", earlierCloseCount, laterCloseCount); min(earlierCloseCount, laterCloseCount) == 0 {
		t.Error("a cluster has closed no switch, expected closes by both")
	}
}
