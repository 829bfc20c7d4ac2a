package replica

// A replica that only votes applies the log, and exchanges no datagram with the field. The others relay statuses to it
// only while its recovery needs witnesses, so its link carries little more than the log.

func (r *Replica) isVoteOnly(index int) bool { return r.config.VoteOnlyMask&(1<<index) != 0 }

// getFieldMask has a bit for each reachable replica that holds the field keys.
func (r *Replica) getFieldMask() uint32 { return r.relay.getReachableMask() &^ r.config.VoteOnlyMask }

// getRelayMask has a bit for each replica that gets the relayed statuses.
func (r *Replica) getRelayMask() uint32 {
	mask := ^r.config.VoteOnlyMask
	for index, peer := range r.health.peers {
		if peer.GetNeedsWitnesses() {
			mask |= 1 << index
		}
	}
	return mask
}

// isElectionUnproved runs when this replica begins to lead. A replica that defers logs nothing about its own
// election, so its successor must. Every unproved election follows a skip of terms.
func (r *Replica) isElectionUnproved() bool {
	return r.status.UnprovedElection ||
		r.node.MayFollowDeferral() && r.status.SkipIndex > r.supervisor.Committed.Policy().UnprovedVersion
}
