package replica

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/replica/relaypb"
	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

const (
	healthInterval = 200 * time.Millisecond
	// slowSyncMS is the duration of a write of the log from which a disk counts as slow.
	slowSyncMS = 100
	// fieldSilenceTime without any controller's answer means that a replica's field link is down.
	fieldSilenceTime = 4 * time.Second
	// deadlockTime with a reachable majority and no leader exceeds every wait of a recovery.
	deadlockTime = 10 * time.Second
)

// healthExchange gives every replica the condition of all.
type healthExchange struct {
	*Replica
	// peers holds the newest message of each replica, this one included.
	peers  []*relaypb.Health
	delays []peerDelay
	sendAt time.Duration
	// electableSince is when this replica last knew a leader, or reached no majority.
	electableSince time.Duration
	// settings holds the configured settings in each replica's newest message, and reachableSettings is reused by listSettings.
	settings, reachableSettings []*statepb.Settings
	// impairedLinks has a bit for each replica whose field link the leader has found impaired.
	impairedLinks uint32
}

func newHealthExchange(r *Replica) *healthExchange {
	const count = replication.MaxReplicas
	h := &healthExchange{Replica: r, peers: make([]*relaypb.Health, count), delays: make([]peerDelay, count), settings: make([]*statepb.Settings, count)}
	h.settings[r.config.Index] = r.config.Settings.Encode()
	return h
}

// listSettings returns each replica's configured settings, or nil for one that is unreachable: the log may hold newer ones of it.
// Those of a removed replica are empty, and so no longer apply.
func (h *healthExchange) listSettings() []*statepb.Settings {
	h.reachableSettings = append(h.reachableSettings[:0], h.settings[:h.config.Count]...)
	for index, mask := 0, h.relay.getReachableMask(); index < h.config.Count; index++ {
		if h.config.RemovedMask&(1<<index) != 0 {
			h.reachableSettings[index] = new(statepb.Settings)
		} else if mask&(1<<index) == 0 {
			h.reachableSettings[index] = nil
		}
	}
	return h.reachableSettings
}

func (h *healthExchange) sendHealth() {
	if h.now < h.sendAt {
		return
	}
	h.sendAt = h.now + healthInterval
	if h.status.Leader >= 0 || !h.status.Group.HasQuorum(h.relay.getReachableMask()) {
		h.electableSince = h.now
	}
	own := &relaypb.Health{
		SyncMs: uint32(min(h.node.GetSyncTime(h.now).Milliseconds(), math.MaxInt32)), DiskFull: h.status.DiskFull, ImpairedLinks: h.impairedLinks,
		NeedsWitnesses: h.status.NeedsWitnesses &&
			(h.isVoteOnly(h.config.Index) || h.fieldCheck.isUnansweredFor(2*healthInterval)),
		RecoveryObstacle: cmp.Or(h.describeRecoveryObstacle(h.now-h.electableSince >= deadlockTime),
			h.describeSecuringObstacle(), h.describeUpgrade(), h.describeGroupChange()),
		FieldSilent: h.fieldCheck.isUnansweredFor(fieldSilenceTime),
		Reachable:   h.relay.getReachableMask(), StampMs: h.now.Milliseconds(), QuorumRoundTripMs: h.getQuorumRoundTripMS(),
	}
	for index := range h.config.Count {
		own.EchoesMs = append(own.EchoesMs, h.delays[index].getEchoMS(h.now))
	}
	own.Settings, _ = h.settings[h.config.Index].MarshalVT() // Scalar fields always encode.
	h.peers[h.config.Index] = own
	h.sendToPeers(math.MaxUint32, kindHealth, own)
}

// describeUpgrade returns a problem if another replica has a later format than this one, or "".
func (h *healthExchange) describeUpgrade() string {
	if newest := h.node.GetNewestFormat(); newest > state.Format {
		return fmt.Sprintf("upgrade due: this replica has format %d, and another %d: upgrade it too",
			state.Format, newest)
	}
	return ""
}

func (h *healthExchange) handleMessage(from int, data []byte) {
	message, settings := new(relaypb.Health), new(statepb.Settings)
	if message.UnmarshalVTUnsafe(data) != nil || settings.UnmarshalVT(message.Settings) != nil ||
		len(message.EchoesMs) <= h.config.Index {
		h.supervisor.Counters["peer_message_malformed"]++
		return
	}
	h.settings[from] = settings
	h.delays[from].observeMessage(h.now, message.StampMs, message.EchoesMs[h.config.Index])
	if h.peers[from] = message; from == h.status.Leader {
		h.setImpairedLinks(message.ImpairedLinks)
	}
}

func (h *healthExchange) setImpairedLinks(mask uint32) {
	if own := uint32(1) << h.config.Index; (mask^h.impairedLinks)&own != 0 {
		h.config.Logger.Warn("the condition of this replica's field link changed", "impaired", mask&own != 0)
		h.supervisor.Counters["field_link_changed"]++
	}
	h.impairedLinks = mask
}

// getHearingMask has a bit for each replica whose newest message shows that it hears this one.
func (h *healthExchange) getHearingMask() (mask uint32) {
	for index, peer := range h.peers {
		mask |= (peer.GetReachable() >> h.config.Index & 1) << index
	}
	return mask
}

// getListenerMask has a bit for each replica of getFieldMask that also hears this one.
func (h *healthExchange) getListenerMask() uint32 { return h.getHearingMask() & h.getFieldMask() }

// getConnectedMask has a bit for this replica, and for each that it reaches in both directions.
func (h *healthExchange) getConnectedMask() uint32 {
	return h.getHearingMask()&h.relay.getReachableMask() | replication.BuildMask(h.config.Index)
}

// isPeerAwaitingWitnesses reports that a recovering replica gets no answer to its own polls.
func (h *healthExchange) isPeerAwaitingWitnesses() bool {
	for index, peer := range h.peers {
		if peer.GetNeedsWitnesses() && index != h.config.Index && h.relay.getReachableMask()&(1<<index) != 0 {
			return true
		}
	}
	return false
}

// listReplicas returns the condition of each replica, by index. No problem is stated of one that is unreachable.
func (h *healthExchange) listReplicas() []*fenmarkv1.ReplicaHealth {
	replicas, reachable := make([]*fenmarkv1.ReplicaHealth, h.config.Count), h.relay.getReachableMask()
	for index, peer := range h.peers[:h.config.Count] {
		if replicas[index] = new(fenmarkv1.ReplicaHealth); reachable&(1<<index) != 0 {
			replicas[index] = describeHealth(peer, h.impairedLinks&(1<<index) != 0)
			replicas[index].Problems = append(replicas[index].Problems, h.supervisor.ListSettingProblems(index)...)
		}
		replicas[index].Removed = h.config.RemovedMask&(1<<index) != 0
		replicas[index].Learner = !replicas[index].Removed && !h.status.Group.HasMember(index)
		if replicas[index].VotesOnly = h.isVoteOnly(index); index < len(h.manifest.Sites) {
			replicas[index].Site = h.manifest.Sites[index]
		}
	}
	return replicas
}

func describeHealth(peer *relaypb.Health, isImpaired bool) *fenmarkv1.ReplicaHealth {
	health := &fenmarkv1.ReplicaHealth{
		Reachable: true, FieldImpaired: isImpaired || peer.GetFieldSilent(), SyncMs: int32(peer.GetSyncMs()),
		DiskSlow: peer.GetSyncMs() >= slowSyncMS, DiskFull: peer.GetDiskFull(),
	}
	if obstacle := peer.GetRecoveryObstacle(); obstacle != "" {
		health.Problems = append(health.Problems, obstacle)
	}
	switch {
	case peer.GetFieldSilent():
		health.Problems = append(health.Problems, "field link down: no controller answers this replica")
	case isImpaired:
		health.Problems = append(health.Problems, "field link impaired: controllers answer other replicas far more often")
	}
	switch {
	case health.DiskFull:
		health.Problems = append(health.Problems, "disk full")
	case health.DiskSlow:
		health.Problems = append(health.Problems, fmt.Sprintf("disk slow: a write of the log takes %d ms", health.SyncMs))
	}
	if roundTripMS := peer.GetQuorumRoundTripMs(); roundTripMS >= slowQuorumMS {
		health.Problems = append(health.Problems, fmt.Sprintf("peer links slow: a round trip to a majority takes %d ms", roundTripMS))
	}
	return health
}

// IsFieldUnreachable reports that the field link of every reachable replica is impaired. Silence then says nothing about any collector.
func IsFieldUnreachable(replicas []*fenmarkv1.ReplicaHealth) bool {
	return len(replicas) > 0 && !slices.ContainsFunc(replicas, func(r *fenmarkv1.ReplicaHealth) bool {
		return r.Reachable && !r.FieldImpaired && !r.VotesOnly
	})
}
