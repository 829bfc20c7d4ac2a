package soak

import (
	"cmp"
	"slices"
	"time"
)

// maxStaleness is the bound of promise 7.
const maxStaleness = 5 * time.Second

// checkRepeats checks that all accepted attempts with one key got one response,
// that none is refused afterwards, and that no id was given out twice.
func (r *Report) checkRepeats(calls []*Call) {
	firstByKey, keyByID := map[string]*Call{}, map[uint64]string{}
	for _, call := range calls {
		if !call.isWrite() || call.DryRun || !call.isAnswered() {
			continue
		}
		if first := firstByKey[call.Key]; first != nil {
			r.RepeatedWrites++
			if call.Outcome != Accepted || call.Version != first.Version || call.ID != first.ID {
				r.addViolation(NotIdempotent, call.Returned, "key %q returned version %d and id %d at t=%.3f, and then %s with version %d and id %d",
					call.Key, first.Version, first.ID, first.Returned.Seconds(), call.Outcome, call.Version, call.ID)
			}
		} else if call.Outcome == Accepted {
			firstByKey[call.Key] = call
			if other, isUsed := keyByID[call.ID]; isUsed && call.ID != 0 {
				r.addViolation(NotIdempotent, call.Returned, "keys %q and %q both returned id %d", other, call.Key, call.ID)
			}
			keyByID[call.ID] = call.Key
		}
	}
}

// checkReusedKeys checks that every answer to a request with another request's
// key is a refusal as invalid. It returns the other calls.
func (r *Report) checkReusedKeys(calls []*Call) []*Call {
	return slices.DeleteFunc(calls, func(call *Call) bool {
		if call.ReusesKey && call.isAnswered() {
			r.ReusedKeys++
			if call.Outcome != Invalid {
				r.addViolation(NotIdempotent, call.Returned, "key %q with another request got %s, expected %s", call.Key, call.Outcome, Invalid)
			}
		}
		return call.ReusesKey
	})
}

// applyCancellations replaces each attempt at a cancelled write that had no
// answer, and the cancellation itself, by an attempt that promises no effect.
func (r *Report) applyCancellations(calls []*Call) {
	isCancelled := map[string]bool{}
	for _, call := range calls {
		if call.Outcome == Cancelled {
			isCancelled[call.Key] = true
		}
	}
	r.CancelledWrites = len(isCancelled)
	for index, call := range calls {
		switch {
		case !isCancelled[call.Key]:
		case call.Outcome == Accepted:
			r.addViolation(NotIdempotent, call.Returned, "key %q was both accepted and cancelled", call.Key)
		case call.Outcome == Unknown, call.Outcome == Cancelled:
			refused := *call
			refused.Outcome, calls[index] = NotLeader, &refused
		}
	}
}

// checkVersions checks that versions follow real time: a list of tags is at least as new as every
// answer that preceded it, and a write is newer. Another read may ignore the last maxStaleness.
func (r *Report) checkVersions(calls []*Call) {
	var answers []*Call
	firstSent := map[string]time.Duration{}
	for _, call := range calls {
		if _, isRepeat := firstSent[call.Key]; !isRepeat && call.mayTakeEffect() {
			firstSent[call.Key] = call.Sent
		}
		if call.Outcome == Accepted && !call.DryRun {
			answers = append(answers, call)
		}
	}
	slices.SortFunc(answers, func(a, b *Call) int { return cmp.Compare(a.Returned, b.Returned) })
	newest := slices.Clone(answers) // the highest version among answers[:index+1]
	for index := 1; index < len(newest); index++ {
		if newest[index-1].Version > newest[index].Version {
			newest[index] = newest[index-1]
		}
	}
	for _, call := range answers {
		sent, increment := call.Sent, uint64(0)
		if call.isWrite() {
			sent, increment = firstSent[call.Key], 1
		} else if call.isStaleRead() {
			sent -= maxStaleness
		}
		earlierCount, _ := slices.BinarySearchFunc(answers, sent, func(c *Call, t time.Duration) int { return cmp.Compare(c.Returned, t) })
		if earlierCount > 0 && call.Version < newest[earlierCount-1].Version+increment {
			earlier := newest[earlierCount-1]
			r.addViolation(VersionOrder, call.Returned, "%s sent at t=%.3f got version %d from replica %d, after %s got version %d at t=%.3f",
				call.Method, call.Sent.Seconds(), call.Version, call.Replica, earlier.Method, earlier.Version, earlier.Returned.Seconds())
		}
	}
}

// checkSnapshots checks that each list is the state at its version. With
// checkVersions, that makes the order of versions a linearization across tags.
func (r *Report) checkSnapshots(tags []*tagHistory, lists []*Call) {
	for _, tag := range tags {
		// A write with an unknown outcome has no version, and the lists bound it.
		isListed := map[*Call]bool{}
		first, last := tag.placeVersion, max(tag.releaseVersion, 1)-1
		for _, list := range tag.lists {
			if isListed[list] || list.Version < tag.placeVersion || tag.releaseVersion != 0 && list.Version >= tag.releaseVersion {
				r.addViolation(NotSnapshot, list.Returned, "version %d lists tag %q twice, or outside its placement at version %d and release at %d",
					list.Version, tag.name, tag.placeVersion, tag.releaseVersion)
				break
			}
			isListed[list], first, last = true, min(cmp.Or(first, list.Version), list.Version), max(last, list.Version)
		}
		if first == 0 {
			continue
		}
		for _, list := range lists {
			if list.Version >= first && (list.Version <= last || tag.releaseSent == never) && !isListed[list] {
				r.addViolation(NotSnapshot, list.Returned, "version %d lacks tag %q, which exists from version %d", list.Version, tag.name, first)
				break
			}
		}
	}
}
