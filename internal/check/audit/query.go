package audit

import (
	"math"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// The limits of promise 7.
const (
	stalenessLimit = 5 * time.Second
	// settlingTime is how long after a failure starts or ends refusals are not counted.
	settlingTime = 10 * time.Second
	// maxRefusedPercent limits both refused queries and unknown states.
	maxRefusedPercent = 5
)

// ratio counts refusals among all cases.
type ratio struct{ refused, total int }

func (r *ratio) add(isRefused bool) {
	r.total++
	if isRefused {
		r.refused++
	}
}

func (r ratio) getShare() float64  { return float64(r.refused) / float64(max(r.total, 1)) }
func (r ratio) exceedsLimit() bool { return 100*r.refused > maxRefusedPercent*r.total }

// versionRange spans the versions of the answers that showed one period of a switch.
type versionRange struct{ lowest, highest uint64 }

type switchVersion struct {
	index   grid.SwitchIndex
	version uint64
}

// queryCheck checks promise 7 on the answers, in order of their end.
type queryCheck struct {
	*runData
	settling intervalSet
	// answerEnds and highestVersions give, for each answer so far, the highest version up to it.
	answerEnds      []time.Duration
	highestVersions []uint64
	// positions and periodVersions cover only switches that move.
	positions      map[switchVersion]trace.Position
	periodVersions map[grid.SwitchIndex][]versionRange

	refusals, unknownSettled, unknownAll ratio
}

func checkQueries(d *runData) {
	c := queryCheck{runData: d, positions: map[switchVersion]trace.Position{}, periodVersions: map[grid.SwitchIndex][]versionRange{}}
	for _, f := range d.timeline.failures {
		c.settling = append(c.settling, interval{f.start, f.start + settlingTime}, interval{f.end, f.end + settlingTime})
	}
	c.settling = unite(c.settling)
	var latencies []time.Duration
	for i := range d.records {
		query := &d.records[i]
		if query.Type != trace.TypeQuery {
			continue
		}
		d.summary.Queries++
		isCounted := !c.settling.overlaps(query.SentT, query.T) && !d.timeline.majority.outside[query.Replica].overlaps(query.SentT, query.T)
		if isCounted {
			c.refusals.add(query.Refused)
		}
		if query.Refused {
			d.summary.QueriesRefused++
			continue
		}
		latencies = append(latencies, query.T-query.SentT)
		c.checkVersion(query)
		c.checkPositions(query, isCounted)
	}
	d.summary.QueryS, d.summary.UnknownShare = summarize(latencies), c.unknownAll.getShare()
	if c.refusals.exceedsLimit() {
		d.summary.addViolation(FreshOrRefused, d.end, nil, "members of a majority refused %d of %d queries outside failure transitions; the limit is %d%%",
			c.refusals.refused, c.refusals.total, maxRefusedPercent)
	}
	if c.unknownSettled.exceedsLimit() {
		d.summary.addViolation(FreshOrRefused, d.end, nil, "%d of %d states of operable switches were unknown outside failure transitions; the limit is %d%%",
			c.unknownSettled.refused, c.unknownSettled.total, maxRefusedPercent)
	}
}

func (c *queryCheck) checkVersion(query *trace.Record) {
	highest := query.Version
	if len(c.answerEnds) > 0 {
		highest = max(highest, c.highestVersions[len(c.answerEnds)-1])
	}
	if count, _ := slices.BinarySearch(c.answerEnds, query.SentT-stalenessLimit); count > 0 && query.Version < c.highestVersions[count-1] {
		c.summary.addViolation(FreshOrRefused, query.T, nil, "replica %d answered with version %d, but an answer that ended more than %g s before the query had version %d",
			query.Replica, query.Version, stalenessLimit.Seconds(), c.highestVersions[count-1])
	}
	c.answerEnds, c.highestVersions = append(c.answerEnds, query.T), append(c.highestVersions, highest)
}

func (c *queryCheck) checkPositions(query *trace.Record, isCounted bool) {
	for _, entry := range query.Switches {
		index := c.model.SwitchByID[entry.Switch]
		if !c.timeline.switches[index].inoperable.overlaps(query.SentT, query.T) {
			c.unknownAll.add(entry.Position == trace.Unknown)
			if isCounted && c.hasReferenceRadio(index) {
				c.unknownSettled.add(entry.Position == trace.Unknown)
			}
		}
		if entry.Position == trace.Unknown {
			continue
		}
		matchCount, matchedPeriod, last := 0, 0, c.history.findPeriod(index, query.T)
		for period := c.history.findPeriod(index, query.SentT-stalenessLimit-1); period <= last; period++ {
			if c.history.getPosition(index, period) == entry.Position {
				matchCount, matchedPeriod = matchCount+1, period
			}
		}
		switch {
		case matchCount == 0:
			c.summary.addViolation(FreshOrRefused, query.T, []string{entry.Switch}, "replica %d answered that switch %q is %s, which was not true at any time from t=%.3f to t=%.3f",
				query.Replica, entry.Switch, entry.Position, (query.SentT - stalenessLimit).Seconds(), query.T.Seconds())
		case len(c.history.moves[index]) == 0:
		case c.hasConflictAtVersion(index, query.Version, entry.Position),
			matchCount == 1 && c.isVersionOutOfOrder(index, query.Version, matchedPeriod):
			c.summary.addViolation(FreshOrRefused, query.T, []string{entry.Switch}, "replica %d answered that switch %q is %s at version %d, but the version did not rise with a change of that position",
				query.Replica, entry.Switch, entry.Position, query.Version)
		}
	}
}

// hasConflictAtVersion records the position, and reports whether the last answer with this version had the other.
func (c *queryCheck) hasConflictAtVersion(index grid.SwitchIndex, version uint64, position trace.Position) bool {
	key := switchVersion{index, version}
	previous, exists := c.positions[key]
	c.positions[key] = position
	return exists && previous != position
}

// isVersionOutOfOrder records the version of an answer that can only show one
// period, and reports whether the other position had a higher version before
// that period, or a lower one after it. A repeated version is reported once.
func (c *queryCheck) isVersionOutOfOrder(index grid.SwitchIndex, version uint64, period int) bool {
	ranges := c.periodVersions[index]
	if ranges == nil {
		ranges = slices.Repeat([]versionRange{{lowest: math.MaxUint64}}, len(c.history.moves[index])+1)
		c.periodVersions[index] = ranges
	}
	own := ranges[period]
	if version >= own.lowest && version <= own.highest {
		return false
	}
	ranges[period] = versionRange{min(own.lowest, version), max(own.highest, version)}
	for other, versions := range ranges {
		if versions.lowest > versions.highest || c.history.getPosition(index, other) == c.history.getPosition(index, period) {
			continue
		}
		if (other < period && versions.highest > version) || (other > period && versions.lowest < version) {
			return true
		}
	}
	return false
}
