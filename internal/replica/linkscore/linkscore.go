// Package linkscore compares the replicas' links to the field.
//
// In each probe, every replica polls the same controller. A controller that is silent for
// all of them counts for nothing, so only a difference between the links raises a score.
// The score is a cumulative sum (CUSUM) over the newest probes.
package linkscore

import "time"

// What a probe adds to the score of a link against that of a peer. Against a peer on the
// reference radio, the sum rises if the link loses more than about 45% of the remaining exchanges.
const (
	onlyPeerAnswered = 2
	bothAnswered     = -1
	onlyLinkAnswered = -6
)

const (
	// Suspect is the score from which more probes are worthwhile.
	Suspect = 8
	// Impaired is the score that decides against a link. It takes at least 24 probes.
	Impaired = 48
	// Sound is the score in favour of a link that clears it. ScoreLink stops well before it, so the earlier failures cannot count again.
	Sound = Impaired * 3 / 2
	// capacity is the number of probes kept.
	capacity = 256
)

// Probe is one poll of a controller by every replica.
type Probe struct {
	Sequence uint64
	Address  uint32
	SentAt   time.Duration
	// Bit i of Polled is set if replica i was asked to poll, and of Answered if it got a reply.
	Polled, Answered uint32
}

// History holds the newest probes, oldest first.
type History []Probe

// AddProbe appends probe, and drops the oldest one of a full history.
func (h *History) AddProbe(probe Probe) { *h = append((*h)[max(len(*h)+1-capacity, 0):], probe) }

// FindProbe returns the newest probe that was sent after since and that matches, or nil.
func (h History) FindProbe(since time.Duration, matches func(*Probe) bool) *Probe {
	for i := len(h) - 1; i >= 0 && h[i].SentAt > since; i-- {
		if matches(&h[i]) {
			return &h[i]
		}
	}
	return nil
}

// getWeight returns what the probe adds to the score of the link of replica against that of peer.
func (p *Probe) getWeight(replica, peer int) int {
	own, other := uint32(1)<<replica, uint32(1)<<peer
	switch answered := p.Answered & (own | other); {
	case answered == own|other:
		return bothAnswered
	case answered == own:
		return onlyLinkAnswered
	case answered == other && p.Polled&own != 0:
		return onlyPeerAnswered
	}
	return 0
}

// ScoreLink returns the score of the link of replica against that of peer: the highest sum of any run of
// the newest probes. A probe sent after overdueAt may still be answered, so it does not count against the link.
func (h History) ScoreLink(replica, peer int, overdueAt time.Duration) (score int) {
	for i, sum := len(h)-1, 0; i >= 0 && sum > -Impaired; i-- {
		if weight := h[i].getWeight(replica, peer); weight < 0 || h[i].SentAt <= overdueAt {
			sum += weight
			score = max(score, sum)
		}
	}
	return score
}

// ScoreRecovery returns the score in favour of the link of replica, up to Sound: the lowest sum, negated, of the
// newest probes sent by overdueAt. It stops at a run of failures.
func (h History) ScoreRecovery(replica, peer int, overdueAt time.Duration) (score int) {
	for i, sum := len(h)-1, 0; i >= 0 && score < Sound && sum < Suspect; i-- {
		if h[i].SentAt <= overdueAt {
			sum += h[i].getWeight(replica, peer)
			score = max(score, -sum)
		}
	}
	return min(score, Sound)
}
