package peernet

import (
	"fmt"
	"slices"
	"sync"
	"time"
)

// A link counts as narrow once relayed statuses have expired for minCongestionTime, and until none has for
// congestionTimeout. The single burst of expiries after a pause of the peer therefore does not count.
const (
	minCongestionTime = 2 * time.Second
	congestionTimeout = 10 * time.Second
)

// ProblemKind names a condition of the links to a peer.
type ProblemKind string

// The kinds of Problem.
const (
	NameLookupFailing ProblemKind = "name_lookup_failing"
	PeerLinkNarrow    ProblemKind = "peer_link_narrow"
	VersionMismatch   ProblemKind = "version_mismatch"
)

// Problem is a condition of the links to the replica with the index Peer that needs an administrator.
type Problem struct {
	Kind             ProblemKind
	Peer             int
	Text, NextAction string
}

// ListProblems returns the present problems, by peer.
func (t *Transport) ListProblems() (problems []Problem) {
	own := t.replica.Config.Index
	for _, peer := range t.replica.ListPeers() {
		senders := t.getSenders(peer)
		name, err := t.followName(endpoint{index: peer}, t.replica.GetPeerAddress(peer))
		if err == nil && name.DescribeLookupProblem() != "" {
			problems = append(problems, Problem{NameLookupFailing, peer, "name server: " + name.DescribeLookupProblem(),
				"Repair the first name server of this replica's machine, or correct the name."})
		}
		if slices.ContainsFunc(senders, func(s *sender) bool { return s.congestion.isCongested(time.Now()) }) {
			problems = append(problems, Problem{PeerLinkNarrow, peer,
				fmt.Sprintf("peer link narrow: replica %d does not get every relayed status, so it shows more "+
					"positions as unknown", peer),
				"Give the link between these replicas 100 bit/s for each controller. Restoration goes on meanwhile."})
		}
		if slices.ContainsFunc(senders, func(s *sender) bool { return s.isOtherVersion.Load() }) {
			problems = append(problems, Problem{VersionMismatch, peer,
				fmt.Sprintf("version mismatch: replicas %d and %d run incompatible versions", min(own, peer),
					max(own, peer)),
				"Install the same release on every replica."})
		}
	}
	return problems
}

// congestion is the latest period in which messages expired in a sender's queue.
type congestion struct {
	mutex           sync.Mutex
	firstAt, lastAt time.Time
}

func (c *congestion) recordExpiry(now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now.Sub(c.lastAt) > congestionTimeout {
		c.firstAt = now
	}
	c.lastAt = now
}

func (c *congestion) isCongested(now time.Time) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return now.Sub(c.lastAt) <= congestionTimeout && c.lastAt.Sub(c.firstAt) >= minCongestionTime
}
