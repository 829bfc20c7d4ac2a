package replica

import (
	"math"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/supervisor"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/switchio"
)

// Observer follows the committed state. Its methods are called from within the
// Replica's, so they must not block. They may retain data, but not change it.
type Observer interface {
	// ObserveEntry takes each applied entry, with the model in force after it. data
	// is empty for a leader's first entry.
	ObserveEntry(model *grid.Model, index uint64, data []byte)
	// ObserveSnapshot replaces the whole state with that at index.
	ObserveSnapshot(model *grid.Model, index uint64, data []byte)
	// ObserveProgress follows the calls of the other two, and each change of progress.
	ObserveProgress(progress Progress)
}

// Progress says how far an Observer can rely on the entries that it has taken.
type Progress struct {
	// PublishableIndex is the last index up to which every write, tag and applied plan is secured.
	PublishableIndex uint64
	// AppliedTerm and Skips are those of the applied entries. After a skip, the indexes of lost entries are reused.
	AppliedTerm uint64
	Skips       []replication.Skip
	Reuse       state.VersionReuse
	Resumption  replication.Resumption
}

// reportProgress runs after each flush of the node.
func (r *Replica) reportProgress() {
	publishable := r.status.Applied
	if r.supervisor.Committed.GetReliedVersion() > r.status.SecuredIndex {
		publishable = r.status.SecuredIndex
	}
	if indexes := [2]uint64{r.status.Applied, publishable}; r.config.Observer != nil && indexes != r.reportedIndexes {
		r.reportedIndexes = indexes
		resumption := replication.Resumption{Index: r.config.ResumedIndex, Skips: r.config.ResumedSkips}
		r.config.Observer.ObserveProgress(Progress{
			publishable, r.status.AppliedTerm, resumption.CompleteSkips(r.ListAppliedSkips(), r.status.Applied),
			r.supervisor.Committed.GetVersionReuse(), resumption,
		})
	}
}

// ListAppliedSkips is replication.Node.ListAppliedSkips.
func (r *Replica) ListAppliedSkips() []replication.Skip { return r.node.ListAppliedSkips() }

// DescribeCluster returns this replica's view of the group, in constant time.
func (r *Replica) DescribeCluster(now time.Duration) *fenmarkv1.ClusterView {
	r.now = now
	view := &fenmarkv1.ClusterView{
		Replica: int32(r.config.Index), ReplicaCount: int32(r.status.Group.CountMembers()),
		Leader: int32(r.status.Leader), Term: r.status.Term,
		Serving: r.isServing(), ViewAgeMs: -1, Recovering: r.status.Recovering, DiskFull: r.status.DiskFull, Replicas: r.health.listReplicas(),
		CriticalSites: FindCriticalSites(r.manifest.Sites, r.relay.getReachableMask(), r.status.Group),
	}
	if r.status.ProvedAt >= 0 {
		view.ViewAgeMs = int32(min((now - r.status.ProvedAt).Milliseconds(), math.MaxInt32))
	}
	for i, mask := 0, r.getReachableMembers(); i < r.config.Count; i++ {
		if mask&(1<<i) != 0 {
			view.ReachableReplicas = append(view.ReachableReplicas, int32(i))
		}
	}
	return view
}

// DescribeFeeder returns the detail of one feeder, if this replica can prove its view.
func (r *Replica) DescribeFeeder(now time.Duration, id string) (*fenmarkv1.GetFeederResponse, *fenmarkv1.Refusal) {
	if r.now = now; !r.isServing() {
		return nil, RefuseAsStale(r.config.Index)
	}
	return r.supervisor.DescribeFeeder(now, id)
}

// BuildPlanMask returns what hides the unsecured plans of the committed state.
func (r *Replica) BuildPlanMask() supervisor.PlanMask { return r.supervisor.BuildPlanMask() }

// RefuseAsStale returns the refusal of a replica that cannot prove its view.
func RefuseAsStale(index int) *fenmarkv1.Refusal {
	return supervisor.Refuse(fenmarkv1.Refusal_CODE_STALE, "replica %d cannot prove that its view is fresh", index)
}

// ListKeyGenerations returns, by controller address, the key generation of the newest status,
// or 0 if there is none or it is revoked. The voter lists none, since it gets statuses only while it recovers.
func (r *Replica) ListKeyGenerations() []uint32 {
	if r.isVoteOnly(r.config.Index) {
		return nil
	}
	model := r.Model()
	generations := make([]uint32, model.GetAddressCount())
	for sw := range grid.SwitchIndex(len(model.Switches)) {
		generation := r.supervisor.Links.Link(sw).KeyGeneration
		if !r.config.Keys.IsRevoked(r.gateway.getAddress(sw), generation) {
			generations[model.GetAddress(sw)] = generation
		}
	}
	return generations
}

// LinkSample is the condition of one controller's radio link.
type LinkSample struct {
	// UplinkAge and DownlinkAge are the results of supervisor.GetLinkAges.
	UplinkAge, DownlinkAge time.Duration
	// StatusAge is UplinkAge with the time with no leader included.
	StatusAge time.Duration
	// RoundTrip and Heartbeat are those of its collector.
	RoundTrip, Heartbeat time.Duration
	// HasLineTestMismatch means that the switch and the model disagree on whether it has a line test.
	HasLineTestMismatch bool
	// UndeclaredLimitations are those that the device reports, and the model omits.
	UndeclaredLimitations switchio.Limitations
	// IsRecloseBlocked and BatteryRemaining are from the newest status. The latter is valid with HasBatteryDeadline.
	IsRecloseBlocked, HasBatteryDeadline bool
	BatteryRemaining                     time.Duration
	// IsRouted means that the newest status came over a route, since the backhaul is lost.
	IsRouted bool
	// HasBlockRecord means that the log held a reclose block of the supervisor's when the sample was taken.
	HasBlockRecord bool
}

// SampleLinks fills samples with one for each of switches, or with zero values if model is no longer in force. Any
// goroutine may call it. It calls readClock once the statuses cannot change.
func (r *Replica) SampleLinks(
	readClock func() time.Duration, model *grid.Model, switches []grid.SwitchIndex, samples []LinkSample,
) {
	r.shared.stateMutex.RLock()
	defer r.shared.stateMutex.RUnlock()
	if r.Model() != model {
		clear(samples)
		return
	}
	now := readClock()
	links := r.supervisor.Links
	for i, sw := range switches {
		uplinkAge, downlinkAge := r.supervisor.GetLinkAges(now, sw)
		link := links.Link(sw)
		remaining, hasDeadline := link.GetBatteryRemaining(now)
		samples[i] = LinkSample{
			uplinkAge, downlinkAge, now - max(link.ReceivedAt, r.bootedAt), links.RoundTrip(sw),
			r.supervisor.GetHeartbeat(sw), links.HasLineTestMismatch(sw), links.GetUndeclaredLimitations(sw),
			link.Status.Equipment.RecloseBlocked, hasDeadline, remaining, link.GetHopCount() > 0,
			r.supervisor.Committed.Switch(sw).RecloseBlock != nil,
		}
	}
}
