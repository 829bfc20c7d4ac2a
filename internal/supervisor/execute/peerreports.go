package execute

import (
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// A controller that the leader cannot hear may still talk to its peers. Without a sectionalizing lease, it needs all
// their reports to open under its grant, and they would then have drawn the same conclusion, which their statuses show.
// That only decides which segments a line test reached. It never counts as a read-back.

// peerTally counts what the boundary controllers of a segment have heard from each other in its outage.
type peerTally struct {
	// reportCount have run throughout the outage. recentCount of those have sent a status since a given time.
	reportCount, recentCount int
	// awaitedCount of the others are in contact, and will.
	awaitedCount int
	// faultedCount place a fault in the segment, and completeCount have heard all their peers.
	faultedCount, completeCount int
}

func (l *Leader) countPeerReports(segment grid.SegmentIndex, since time.Duration) (tally peerTally) {
	for _, sw := range l.model.Segments[segment].Switches {
		link := l.Links.Link(sw)
		peers := link.PeerActions(l.model.Switches[sw].SideOf(segment))
		terminal, isReported := l.getDeadTerminal(sw, segment)
		if !isReported || peers.HasMissedLoss() {
			continue
		}
		tally.reportCount++
		hasPeerFlags := terminal.DeadFor >= fieldlink.PeerExchangeTime
		if hasPeerFlags && link.SampledAfter > since {
			tally.recentCount++
		} else if !l.isSilent(sw) {
			tally.awaitedCount++
		}
		if peers.MayHaveOpened {
			tally.faultedCount++
		}
		if hasPeerFlags && !peers.IsAnyUnheard {
			tally.completeCount++
		}
	}
	return tally
}

// grantUse is what the peers tell about an open under a grant.
type grantUse uint8

const (
	grantUseUnknown grantUse = iota
	// grantUsePossible: the switch may have held a lease, a peer's status is awaited, or the controller runs and no peer reports on one side.
	grantUsePossible
	grantUseLikely
	grantUseExcluded
)

// checkGrantUse tells whether a switch that has not reported since test opened under its grant before it.
func (l *Leader) checkGrantUse(sw grid.SwitchIndex, test *statepb.FailedTest) grantUse {
	testedAt, segments := l.getTestTime(test), l.model.Switches[sw].Segments
	if !l.model.Switches[sw].Remote || l.Links.Link(sw).SampledAfter > testedAt {
		return grantUseUnknown
	}
	since := testedAt - l.Links.RoundTrip(sw)
	tallies := [2]peerTally{l.countPeerReports(segments[grid.From], since), l.countPeerReports(segments[grid.To], since)}
	if tallies[grid.From].faultedCount+tallies[grid.To].faultedCount > 0 {
		return grantUseLikely
	}
	if l.mayHaveSectionalized(sw) {
		return grantUsePossible
	}
	use := grantUseExcluded
	for side, tally := range tallies {
		// A controller that its peers on one side cannot hear does not hear those on the other.
		other := tallies[grid.Side(side).Opposite()]
		isDeaf := tally.reportCount == 0 && len(l.model.Segments[segments[side]].Switches) > 1 && other.recentCount > 0 && other.completeCount == 0
		switch {
		case tally.recentCount > 0 || isDeaf && l.isSilent(sw):
		case tally.awaitedCount > 0 || other.completeCount > 0 && l.isSilent(sw):
			return grantUsePossible
		default:
			use = grantUseUnknown
		}
	}
	return use
}
