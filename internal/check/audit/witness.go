package audit

import (
	"sort"
	"time"

	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/witnessset"
)

// findWitnessSilence returns when too few witness controllers can take part in a write, and in a recovery.
func (t *timeline) findWitnessSilence(d *runData) (forWrite, forRecovery intervalSet) {
	var silent, silentOrEmpty []intervalSet
	for _, address := range witnessset.ChooseInitial(d.model) {
		conditions := t.switches[d.model.FindSwitchAt(int(address))]
		noUplink := unite(conditions.noUplink)
		var empty intervalSet
		for _, loss := range conditions.diskLosses { // An answered query shows a leader, which gives the controller a position again.
			empty = append(empty, interval{loss.start, d.findNextAnswer(noUplink.findGapEnd(loss.end, contactTime))})
		}
		silent, silentOrEmpty = append(silent, noUplink), append(silentOrEmpty, unite(noUplink, empty))
	}
	// A write needs a majority of them, and a recovery two members of each majority. One of those two must have kept
	// its disk, or else that majority may have witnessed a write which only the missing replicas hold.
	majorityCount := len(silent)/2 + 1
	blockingCount := max(majorityCount-1, 1)
	return findOverlaps(silent, len(silent)-majorityCount+1), unite(findOverlaps(silent, blockingCount), findOverlaps(silentOrEmpty, blockingCount+1))
}

// findOverlaps returns the times that lie in at least minCount of sets.
func findOverlaps(sets []intervalSet, minCount int) intervalSet {
	overlaps := make([]intervalSet, minCount+1)
	overlaps[0] = intervalSet{{-forever, forever}}
	for _, set := range sets {
		for count := minCount; count > 0; count-- {
			overlaps[count] = unite(overlaps[count], overlaps[count-1].intersect(set))
		}
	}
	return overlaps[minCount]
}

// findNextAnswer returns when a query that was sent at or after start was first answered, or forever.
func (d *runData) findNextAnswer(start time.Duration) time.Duration {
	for i := sort.Search(len(d.records), func(i int) bool { return d.records[i].T >= start }); i < len(d.records); i++ {
		if record := &d.records[i]; record.Type == trace.TypeQuery && !record.Refused && record.SentT >= start {
			return record.T
		}
	}
	return forever
}

// findUnsecured returns when no plan can be shown as applied: with no majority, or without one replica during witnessSilence.
func (m *majority) findUnsecured(witnessSilence intervalSet) intervalSet {
	unsecured := m.unreachable
	for _, outside := range m.outside {
		unsecured = unite(unsecured, outside.intersect(witnessSilence))
	}
	return unsecured
}
