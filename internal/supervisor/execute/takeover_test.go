package execute_test

import (
	"flag"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/replica"
	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/replication/memstore"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/generate"
	"fenmark.example/fenmark/internal/supervisor"
	"fenmark.example/fenmark/internal/supervisor/state"
)

var splitSeedCount = flag.Int("split-seeds", 60, "number of seeds of the test with two clusters")

// takeOver starts a new cluster from the present state. Only the earlier one reaches the controllers of ids.
func takeOver(f *leadertest.Fixture, ids ...string) *leadertest.SplitField {
	return leadertest.TakeOverFrom(f, f.TakeBackup(), ids...)
}

// strandLoad leaves a2 to a4 dead beside the tie ac, which only the earlier cluster reaches.
func strandLoad(t *testing.T) *leadertest.SplitField {
	s := takeOver(leadertest.StartFixture(t), "ac")
	s.PlayFault("a1")
	s.RunBothClusters(time.Minute)
	s.ExpectDead("a1 a2 a3 a4")
	leadertest.ExpectEqual(t, "the number of moves of ab", s.CountMovesOf("ab"), 0)
	return s
}

func TestTakeoverRestoresLoadOnceEveryControllerIsFenced(t *testing.T) {
	s := takeOver(leadertest.StartFixture(t))
	leadertest.ExpectEqual(t, "the number of unfenced switches", len(s.ListUnfenced()), 0)
	s.PlayFault("a1")
	s.ExpectDead("a1")
}

// The survivor's log may end with a command that never committed, and the takeover may end within its lifetime.
func TestTakeoverCancelsTheCommandsInItsLog(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.DivertDatagram = func(datagram fieldlink.Datagram) bool {
		return fieldlink.PeekPriority(datagram.Data) == fieldlink.PriorityUrgent && !datagram.To.IsReplica() &&
			f.GetSwitch("a-cb").Pending.GetClose()
	}
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a4"})
	f.WaitUntil(func() bool { return f.GetSwitch("a-cb").Pending.GetClose() })
	f.AdvanceTime(20 * time.Millisecond)
	s := takeOver(f)
	s.RunBothClusters(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "the number of moves by the earlier cluster's commands",
		f.CountRecords(func(r trace.Record) bool {
			return r.Switch == "a-cb" && r.Cause == trace.CauseCommand && r.Epoch < s.Fence.Index
		}), 0)
	s.ExpectDead("a4")
}

func TestTakeoverBlocksReclosingOnlyBehindATieThatStaysUnverified(t *testing.T) {
	for hiddenTie, expected := range map[string]string{"": "a-cb b-cb", "ab": "a-cb b-cb c-cb"} {
		f := leadertest.StartFixture(t, leadertest.ChainFeeders, leadertest.AddReclosing("a-cb", "b-cb", "c-cb"))
		f.PlaceConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "a2"})
		takeOver(f, hiddenTie).RunBothClusters(leadertest.SettleTime)
		f.ExpectBlocked(expected)
		leadertest.ExpectEqual(t, "the number of changes of a block", f.CountRecords(func(r trace.Record) bool {
			return r.Type == trace.TypeRecloseBlock
		}), len(strings.Fields(expected)))
	}
}

func TestEarlierClusterCommandsOnlyAnUnfencedSwitchUntilItHearsAFencedOne(t *testing.T) {
	s := takeOver(leadertest.StartFixture(t), "c-cb", "b-cb")
	s.SendToEarlierCluster(&fenmarkv1.OperateSwitchRequest{Switch: "c-cb", Position: fenmarkv1.Position_POSITION_OPEN})
	leadertest.ExpectEqual(t, "the number of moves of c-cb", s.CountMovesOf("c-cb"), 1)
	s.EarlierIDs = []string{"c-cb", "b-cb", "a12"}
	s.RunBothClusters(5 * time.Second)
	s.SendToEarlierCluster(&fenmarkv1.OperateSwitchRequest{Switch: "b-cb", Position: fenmarkv1.Position_POSITION_OPEN})
	leadertest.ExpectEqual(t, "the number of moves of b-cb", s.CountMovesOf("b-cb"), 0)
	leadertest.ExpectEqual(t, "the earlier cluster's leadership", s.Earlier.Status().Leading, false)
}

func TestUnfencedTieBlocksClosesAndTagsUntilItIsFenced(t *testing.T) {
	s := strandLoad(t)
	s.SendWrite(&fenmarkv1.PlaceTagRequest{Bus: "a4"}, "")
	id := s.Response.Message.(*fenmarkv1.WriteResponse).Id
	s.RestartNewCluster()
	leadertest.ExpectEqual(t, "the confirmation beside an unfenced tie", s.GetTerm().Committed.Tag(id).Confirmed, false)
	s.HiddenIDs = nil
	s.RunBothClusters(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "the confirmation beside a fenced tie", s.GetTerm().Committed.Tag(id).Confirmed, true)
	s.SendWrite(&fenmarkv1.ReleaseTagRequest{Id: id}, "")
	s.SendWrite(&fenmarkv1.SetClosingStoppedRequest{}, "") // The tie has shown later entries of the earlier cluster.
	s.RunBothClusters(leadertest.SettleTime)
	s.ExpectDead("a1")
}

// The tag follows the takeover, and the operator's resume.
func TestTagThatTheEarlierClusterConfirmsStopsClosingOnceItsControllerIsHeard(t *testing.T) {
	s := strandLoad(t)
	s.SendToEarlierCluster(&fenmarkv1.PlaceTagRequest{Switch: "ac"})
	s.EarlierIDs, s.HiddenIDs = nil, nil
	s.RunBothClusters(time.Minute)
	leadertest.ExpectEqual(t, "the number of unfenced switches", len(s.ListUnfenced()), 0)
	leadertest.ExpectEqual(t, "the stop of closing", s.GetTerm().Committed.Policy().ClosingStopped, true)
	s.ExpectDead("a1 a2 a3 a4")
	s.SendWrite(&fenmarkv1.SetClosingStoppedRequest{}, "")
	s.RunBothClusters(time.Minute)
	s.ExpectDead("a1")
}

func TestTagThatTheClusterFromBeforeARestoreConfirmsStopsClosing(t *testing.T) {
	f := leadertest.StartFixture(t)
	s := leadertest.SplitCluster(f, f.TakeBackup(), true, "ac")
	s.PlayFault("a1")
	s.SendToEarlierCluster(&fenmarkv1.PlaceTagRequest{Switch: "ac"})
	leadertest.ExpectEqual(t, "the stop of closing before ac is heard", s.GetTerm().Committed.Policy().ClosingStopped,
		false)
	s.EarlierIDs, s.HiddenIDs = nil, nil
	s.RunBothClusters(time.Minute)
	leadertest.ExpectEqual(t, "the stop of closing", s.GetTerm().Committed.Policy().ClosingStopped, true)
	s.ExpectDead("a1 a2 a3 a4")
}

func TestResumeAtTheStartOfARestoredClusterCoversTheFirstReports(t *testing.T) {
	f := leadertest.StartFixture(t)
	backup, restoredAt := f.TakeBackup(), time.Unix(1.8e9, 0)
	f.PlaceConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "a4"})
	f.AdvanceTime(leadertest.SettleTime)
	var err error
	backup.Data, err = supervisor.PrepareRestore(backup.Data, backup.Index, restoredAt)
	f.CheckError(err)
	f.Store = memstore.New()
	f.ResumedSkips = replication.ExtendSkips(nil, backup, replication.AdvanceSnapshot(backup, restoredAt))
	f.CheckError(replication.InitializeFromSnapshot(f.Store, 1, backup, restoredAt))
	f.DivertDatagram = func(fieldlink.Datagram) bool { return true }
	f.RestartReplica()
	f.WaitUntil(func() bool { return f.Replica.GetActiveLeader() != nil })
	f.SendWrite(&fenmarkv1.SetClosingStoppedRequest{}, "")
	leadertest.ExpectEqual(t, "the number of losses before any report", len(f.GetTerm().Committed.Policy().LostPositions),
		0)
	f.DivertDatagram = nil
	f.AdvanceTime(time.Minute)
	leadertest.ExpectEqual(t, "the number of losses", len(f.GetTerm().Committed.Policy().LostPositions), 1)
	leadertest.ExpectEqual(t, "the stop of closing", f.GetTerm().Committed.Policy().ClosingStopped, false)
}

func TestFinishedTakeoverEndsTheDoubtAboutASilentTie(t *testing.T) {
	s := strandLoad(t)
	s.Fence.IsEarlierClusterStopped = true
	s.Replica.SetManifest(replica.InstalledManifest{Fence: s.Fence})
	s.AdvanceTime(2 * time.Second)
	leadertest.ExpectEqual(t, "the number of moves of ab within a command's lifetime", s.CountMovesOf("ab"), 0)
	s.AdvanceTime(leadertest.SettleTime)
	s.ExpectDead("a1")
}

func TestUnfencedBreakerBlocksATagOnItsLiveFeeder(t *testing.T) {
	s := takeOver(leadertest.StartFixture(t), "a-cb")
	s.SendWrite(&fenmarkv1.PlaceTagRequest{Bus: "a3"}, "")
	id := s.Response.Message.(*fenmarkv1.WriteResponse).Id
	s.RunBothClusters(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "the confirmation", s.GetTerm().Committed.Tag(id).Confirmed, false)
}

func TestControllerThatLosesItsDiskIsUnfencedAgain(t *testing.T) {
	s := takeOver(leadertest.StartFixture(t))
	s.DivertDatagram = func(datagram fieldlink.Datagram) bool { return !datagram.To.IsReplica() }
	s.StartController(s.Model.SwitchByID["ac"])
	s.AdvanceTime(5 * time.Second)
	leadertest.ExpectEqual(t, "the list of unfenced switches is ac", slices.Equal(s.ListUnfenced(), []string{"ac"}), true)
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
		f, random := leadertest.StartFixture(
			t,
			func(network *grid.Network) { *network = *generated },
		), rand.New(
			rand.NewPCG(seed, 0),
		)
		var ids []string
		earlierFeeders := random.Uint64()
		for _, device := range f.Model.Switches {
			if isEarlier := earlierFeeders>>device.Feeder&1 != 0; isEarlier != (random.IntN(20) == 0) {
				ids = append(ids, device.ID)
			}
		}
		s := takeOver(f, ids...)
		for range 4 {
			feeder := f.Model.Feeders[random.IntN(len(f.Model.Feeders))].ID
			f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: feeder + "-b1"})
			s.RunBothClusters(time.Duration(random.IntN(8000)) * time.Millisecond)
		}
		s.RunBothClusters(leadertest.SettleTime)
		played := scenario.Default()
		played.DurationS = f.Now.Seconds()
		records := append(f.Records, trace.Record{T: f.Now, Type: trace.TypeEnd})
		for _, violation := range audit.Check(f.Model, played, records).Violations {
			if violation.Promise <= 3 { // The others are about one cluster's times and answers.
				t.Errorf("seed %d: %v", seed, violation)
			}
		}
		for _, record := range f.Records {
			if record.Position == "closed" && record.Epoch > s.Fence.Index {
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

func TestFinishedTakeoverConfirmsATagBehindASilentClosedSwitch(t *testing.T) {
	s := takeOver(leadertest.StartFixture(t), "a12")
	s.SendWrite(leadertest.BuildLiveLineTag("a3"), "")
	id := s.Response.Message.(*fenmarkv1.WriteResponse).Id
	s.RunBothClusters(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "the confirmation before the finish", s.GetTerm().Committed.Tag(id).Confirmed, false)
	s.EarlierIDs, s.Fence.IsEarlierClusterStopped = nil, true
	s.Replica.SetManifest(replica.InstalledManifest{Fence: s.Fence})
	s.WaitUntil(func() bool { return s.GetTerm().Committed.Tag(id).Confirmed })
}

// The earlier cluster lacks the tag, so it would close the tie after a trip.
func TestLiveLineTagAwaitsTheFencingOfAnOpenTie(t *testing.T) {
	s := takeOver(leadertest.StartFixture(t, leadertest.AddLateral("a4", "x")), "ab")
	s.SendWrite(leadertest.BuildLiveLineTag("x"), "")
	id := s.Response.Message.(*fenmarkv1.WriteResponse).Id
	s.RunBothClusters(time.Minute)
	leadertest.ExpectEqual(t, "the confirmation", s.GetTerm().Committed.Tag(id).Confirmed, false)
	s.EarlierIDs, s.HiddenIDs = nil, nil
	s.AdvanceTime(leadertest.SettleTime)
	s.WaitUntil(func() bool { return s.GetTerm().Committed.Tag(id).Confirmed })
}

func TestRestoreTrustsNoBlockOfASilentRecloser(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddReclosing("a-cb"))
	id := f.PlaceConfirmedTag(leadertest.BuildLiveLineTag("a2"))
	backup := f.TakeBackup()
	f.SendWrite(&fenmarkv1.ReleaseTagRequest{Id: id}, "")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectBlocked("")
	restoreRadio := f.CutRadio("a-cb")
	f.RestoreBackup(backup)
	f.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "the confirmation", f.GetTerm().Committed.Tag(id).Confirmed, false)
	restoreRadio()
	f.AdvanceTime(leadertest.SettleTime)
	f.WaitUntil(func() bool { return f.GetTerm().Committed.Tag(id).Confirmed })
	f.ExpectBlocked("a-cb")
}

func TestTakeoverKeepsTheReasonOfAnEarlierStop(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.SendWrite(&fenmarkv1.SetClosingStoppedRequest{Stopped: true, Options: &fenmarkv1.WriteOptions{Reason: "flood"}},
		"")
	data := f.TakeBackup().Data
	for range 2 {
		var err error
		data, err = supervisor.PrepareRestore(data, 0, time.Unix(1.8e9, 0))
		f.CheckError(err)
		data, err = supervisor.PrepareFencing(data, f.Model, supervisor.TakeoverStopReason)
		f.CheckError(err)
		snapshot, err := state.Decode(data)
		f.CheckError(err)
		f.ExpectMatch(snapshot.Policy.StopReason,
			"^a minority has taken over; [^;]*; closing was ALREADY stopped: flood$")
	}
}

func TestCompleteRecordsRefuteALostLineTestBesideSwitchesWithNoController(t *testing.T) {
	for _, kind := range []string{"fuse", "sectionalizer"} {
		f := leadertest.StartFixture(t, leadertest.RemoveLineTests, leadertest.AddLateral("a4", "x"),
			leadertest.MakeManual("s-x", kind))
		f.SendWrite(&fenmarkv1.SetClosingStoppedRequest{Stopped: true}, "")
		backup := f.TakeBackup()
		f.PlayFault("a2")
		restoreRadio := f.CutRadio("a34")
		f.RestoreBackup(backup)
		f.SendWrite(&fenmarkv1.SetClosingStoppedRequest{}, "")
		f.AdvanceTime(leadertest.SettleTime)
		f.ExpectDead("a1 a2 a3 a4 x")
		restoreRadio()
		f.AdvanceTime(leadertest.SettleTime)
		f.ExpectDead("a2")
		f.ExpectTripsAndFailedTests(1, 0)
	}
}
