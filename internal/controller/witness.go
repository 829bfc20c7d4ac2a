package controller

import (
	"cmp"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
)

// A recovery that may have forgotten entries skips a random number of terms. Of two such terms, the higher may be the
// earlier, and its leader may be paused or its messages delayed. If it overwrote the witnesses, nothing would show that
// writes were acknowledged since. So a term replaces another only by a compare-and-swap: its leader must have read it.
// A leader that reads a position which its log lacks needs a majority to commit the loss, before it sends its own.
// A leader of another history must have read the index too, since an earlier leader may still be securing entries.

// minSkippedTerm is the lowest term that can follow a skip. An earlier one has no history id.
const minSkippedTerm = 1 << 18

// isUninformedSkip reports that m has a later term than the witness, and that its leader has read another one, or
// that m has the same term in another history.
func (c *Controller) isUninformedSkip(m *fieldlink.Downlink) bool {
	term, history := c.durable.witnessTerm, c.durable.witnessHistory
	if m.WitnessTerm == term {
		return history != 0 && m.WitnessHistory != 0 && m.WitnessHistory != history
	}
	if term == 0 || m.WitnessTerm < term {
		return false
	}
	isOtherHistory := m.WitnessTerm-term >= minSkippedTerm || m.WitnessHistory != 0 && m.WitnessHistory != history
	return m.SkippedTermCount != fieldlink.CountSkippedTerms(term, m.WitnessTerm) ||
		isOtherHistory && c.history.getAcknowledgedTime(m) <= c.witnessChangedAt
}

// refuseSkip answers a poll or a command with the witness. It takes a grant that has only a version, since the
// replicas keep no status of a removed controller, and so read no witness.
func (c *Controller) refuseSkip(now time.Duration, replica int, m *fieldlink.Downlink) {
	c.counters.add(termSkipsRefused)
	// That leader lacks a current status, so reports must be full, and a reply may need an envelope to reach it.
	c.history.acknowledgedTime = 0
	isRevocation := m.Grant != nil && m.Grant.SizeVT() == (&fieldpb.Grant{Version: m.Grant.Version}).SizeVT()
	if isRevocation && c.acceptGrant(now, m) || m.Poll || m.Command.Epoch != 0 {
		c.queueLeaderlessReply(replica, leaderlessPoll{newReceivedStamp(now, m), m.UsesDetours})
	}
}

// minReplacedIndexGap is the least by which the log of a replaced cluster is behind that of its successor.
const minReplacedIndexGap = 1 << 19

// refuseOldTerm answers only a cluster that has been replaced, which stops once it reads the witness.
func (c *Controller) refuseOldTerm(now time.Duration, replica int, m *fieldlink.Downlink) {
	c.counters.add(downlinksOfOldTerm)
	if c.durable.witnessIndex >= m.WitnessIndex+minReplacedIndexGap && (m.Poll || m.Command.Epoch != 0) {
		c.queueLeaderlessReply(replica, leaderlessPoll{newReceivedStamp(now, m), m.UsesDetours})
	}
}

// observeWitness records the leader's committed position. On request it is
// durable before the reply, since a tag's confirmation may rest on that reply.
func (c *Controller) observeWitness(now time.Duration, m *fieldlink.Downlink) {
	d := &c.durable
	if m.WitnessTerm > d.witnessTerm {
		d.witnessIndex, d.witnessHistory = 0, 0
	}
	if m.WitnessTerm > d.witnessTerm || m.WitnessIndex > d.witnessIndex ||
		d.witnessHistory == 0 && m.WitnessHistory != 0 {
		d.witnessTerm, d.witnessIndex = m.WitnessTerm, max(d.witnessIndex, m.WitnessIndex)
		d.witnessHistory = cmp.Or(d.witnessHistory, m.WitnessHistory)
		c.witnessChangedAt = max(now.Truncate(time.Millisecond)-time.Millisecond, c.history.sent.Time)
		if c.storage.saveAt == Never {
			c.storage.saveAt = now + c.drawDelay(c.storage.witnessDelay/2, c.storage.witnessDelay)
		}
	}
	if m.SaveWitness && c.storage.saveAt != Never {
		c.storage.saveAt = now
	}
}
