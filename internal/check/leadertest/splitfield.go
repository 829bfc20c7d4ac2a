package leadertest

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/replica"
	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/replication/memstore"
	"fenmark.example/fenmark/internal/supervisor"
	"fenmark.example/fenmark/internal/supervisor/execute"
	"fenmark.example/fenmark/internal/supervisor/state"
)

// SplitField runs the cluster from before a takeover beside the fixture's, on a radio with no delay.
type SplitField struct {
	*Fixture
	Earlier *replica.Replica
	Fence   execute.Fence
	// The earlier cluster reaches the controllers of EarlierIDs, and the fixture's reaches all but those of HiddenIDs.
	EarlierIDs, HiddenIDs []string
}

// TakeOverFrom is takeOver with a survivor whose log ends with backup.
func TakeOverFrom(f *Fixture, backup replication.Snapshot, ids ...string) *SplitField {
	return SplitCluster(f, backup, false, ids...)
}

// SplitCluster is TakeOverFrom or, with isRestore, the same with a new cluster that is restored from backup.
func SplitCluster(f *Fixture, backup replication.Snapshot, isRestore bool, ids ...string) *SplitField {
	s := &SplitField{Fixture: f, Earlier: f.Replica, EarlierIDs: ids, HiddenIDs: ids}
	now := time.Unix(1.8e9, 0)
	var err error
	backup.Data, err = supervisor.PrepareRestore(backup.Data, 0, now)
	f.CheckError(err)
	backup.Data, err = supervisor.PrepareFencing(backup.Data, f.Model, supervisor.TakeoverStopReason)
	f.CheckError(err)
	kept := backup
	backup = replication.AdvanceSnapshot(backup, now)
	f.Store, f.DivertDatagram = memstore.New(), s.routeDatagram
	if f.ResumedSkips = replication.ExtendSkips(nil, kept, backup); isRestore {
		f.CheckError(replication.InitializeFromSnapshot(f.Store, 1, kept, now))
	} else {
		f.CheckError(replication.ResumeFromSnapshot(f.Store, 1, backup, f.ResumedSkips))
	}
	f.Keys = &fieldlink.Keyring{Secrets: f.Keys.Secrets, AddressSalts: []fieldlink.AddressSalt{{FirstAddress: 1000}}}
	s.Fence = execute.Fence{Term: backup.Term, Index: backup.Index}
	s.RestartNewCluster()
	f.SendWrite(&fenmarkv1.SetClosingStoppedRequest{}, "")
	return s
}

func (s *SplitField) RestartNewCluster() {
	s.RestartReplica()
	s.Replica.SetManifest(replica.InstalledManifest{Fence: s.Fence})
	s.RunBothClusters(15 * time.Second)
}

func (s *SplitField) isListed(ids []string, address fieldlink.Address) bool {
	return !address.IsReplica() && slices.Contains(ids, s.Model.Switches[address.Index()].ID)
}

// routeDatagram also drops the detours to and from a hidden controller.
func (s *SplitField) routeDatagram(datagram fieldlink.Datagram) (isTaken bool) {
	from, _, _ := fieldlink.ParseHeader(datagram.Data)
	if datagram.To.IsReplica() && s.isListed(s.EarlierIDs, from) {
		s.Earlier.HandleDatagram(s.Now, datagram.Data)
	}
	return s.isListed(s.HiddenIDs, from) || s.isListed(s.HiddenIDs, datagram.To)
}

func (s *SplitField) RunBothClusters(duration time.Duration) {
	for end := s.Now + duration; s.Now < end; {
		s.RunTick()
		output, err := s.Earlier.Flush(s.Now, time.UnixMilli(s.Now.Milliseconds()))
		s.CheckError(err)
		for _, datagram := range output.Datagrams {
			if s.isListed(s.EarlierIDs, datagram.To) {
				s.Cabinets[datagram.To.Index()].HandleDatagram(s.Now, datagram.Data)
			}
		}
	}
}

func (s *SplitField) SendToEarlierCluster(request proto.Message) {
	s.LastID++
	s.Earlier.HandleRequest(s.Now, s.LastID, Administrator, request)
	s.RunBothClusters(SettleTime)
}

func (s *SplitField) ListUnfenced() (ids []string) {
	for sw, device := range s.Model.Switches {
		if state.IsUnfenced(s.GetTerm().Committed.Switch(grid.SwitchIndex(sw))) {
			ids = append(ids, device.ID)
		}
	}
	return ids
}
