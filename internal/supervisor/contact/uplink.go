package contact

import (
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
)

// The leader cannot order the reports in a collector's queue, but it causes many of them. It therefore
// estimates that queue, holds back the polls that would lengthen it, and repeats nothing that may be waiting in it.

const (
	// maxUplinkShare is the load from which the estimated backlog grows.
	maxUplinkShare = 0.9
	// maxUplinkBacklog bounds the estimate, since a collector's queue drops its tail.
	maxUplinkBacklog = time.Second
)

// uplinkQueue is the estimate of a collector's queue toward the replicas.
type uplinkQueue struct {
	tokenBucket
	// lastDelay is by how much the previous report was later than usual.
	lastDelay time.Duration
}

// GetUplinkBacklog returns how long a report of sw would now wait in its collector's queue.
func (m *Manager) GetUplinkBacklog(sw grid.SwitchIndex) time.Duration {
	return max(0, m.getCollector(sw).uplink.fullAt-m.now)
}

// chargeUplink adds one report to the estimated queue of collector.
func (m *Manager) chargeUplink(collector *collector) {
	collector.uplink.spendTokens(m.now, time.Duration(float64(reportBytes*collector.byteTime)/maxUplinkShare))
	collector.uplink.fullAt = min(collector.uplink.fullAt, m.now+maxUplinkBacklog)
}

// observeUplink corrects the estimated queue by the newest status of sw. A reply was charged with its request.
// One late report shows a slow link, and two in a row a queue, which is taken as at most one burst.
func (m *Manager) observeUplink(sw grid.SwitchIndex, flags fieldlink.Flags) {
	collector, link := m.getCollector(sw), m.Links.Link(sw)
	if !flags.Has(fieldlink.FlagReply) {
		m.chargeUplink(collector)
	}
	queue, delay := &collector.uplink, link.GetClockBound(link.ReceivedAt)-link.Status.Time-m.Links.UsualRoundTrip(sw)/2
	if backlog := min(delay, queue.lastDelay); backlog > 0 {
		queue.fullAt = max(queue.fullAt, m.now+min(backlog, m.GetBurstTime(sw), maxUplinkBacklog))
	}
	queue.lastDelay = delay
}
