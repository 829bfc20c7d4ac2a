// Package linkscore compares the replicas' links to the field.
//
// In each probe, every replica polls the same controller. A controller that is silent for
// all of them counts for nothing, so only a difference between the links raises a score.
// The score is a cumulative sum (CUSUM) over the newest probes.
package linkscore

import (
	"slices"
	"time"
)

// What a probe adds to the score of a link against that of a rival. The sum rises only if the
// link fails about half as often again as it succeeds where the rival's succeeds.
const (
	onlyRivalAnswered = 2
	bothAnswered      = -1
	onlyLinkAnswered  = -6
)

const (
	// Suspect is the score from which more probes are worthwhile.
	Suspect = 8
	// Impaired is the score that decides against a link. It takes at least 24 probes.
	Impaired = 48
	// capacity is the number of probes kept.
	capacity = 256
)

// Probe is one poll of a controller by every replica.
type Probe struct {
	Sequence uint64
	Address  uint32
	SentAt   time.Duration
	// Bit i of Asked is set if replica i was asked to poll, and of Answered if it got a reply.
	Asked, Answered uint32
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

// CompareLinks returns the score of the link of replica against that of rival: the highest sum of
// any run of the newest probes. A probe sent after overdueAt may still be answered, so it does not
// count against the link. isSound reports that the sum fell as far as Impaired is high.
func (h History) CompareLinks(replica, rival int, overdueAt time.Duration) (score int, isSound bool) {
	own, other, sum := uint32(1)<<replica, uint32(1)<<rival, 0
	for _, probe := range slices.Backward(h) {
		switch answered := probe.Answered & (own | other); {
		case answered == own|other:
			sum += bothAnswered
		case answered == own:
			sum += onlyLinkAnswered
		case answered == other && probe.Asked&own != 0 && probe.SentAt <= overdueAt:
			sum += onlyRivalAnswered
		}
		if score = max(score, sum); sum <= -Impaired {
			return score, score < Impaired
		}
	}
	return score, false
}
