package replica

import (
	"cmp"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/util/workers"
)

// Each event costs the leader a new estimate of its outage, so the events of one Flush must be bounded. Under a backlog
// the regions take turns, each with all of its reports. The later ones of an outage then share the estimate of the
// first, which they would not in the order of arrival. To the supervisor, a deferred report has not arrived yet.

const (
	// regionCount is the number of sets of substations that take turns.
	regionCount = 256
	// A leader's Flush takes no further region once it has reports other than heartbeats from maxUrgentCount controllers.
	maxUrgentCount = 768
	// The first report of a live feeder may have all of it logged as dead. Each segmentsPerReport of its segments then
	// cost about as much as a report, and count as one.
	segmentsPerReport = 5
	// Late reports cost more than long turns, since they are repeated and polled for. So each delayPerFactor that they
	// have waited adds maxUrgentCount again, up to maxFactor times.
	delayPerFactor = 400 * time.Millisecond
	maxFactor      = 4
	// noRegion marks a report that is never deferred: that of a witness. While a replica is down, every applied plan and
	// every write waits for those, after the reports that it rests on have had their turn.
	noRegion = -1
	// With more than maxOrderedLossCount lost sources, a leader takes the breakers' reports before the turn of their
	// region.
	maxOrderedLossCount = 10
	// noReceiver marks a report that is neither relayed nor taken for a reply.
	noReceiver = -1
)

// deferral selects the regions whose reports a Flush takes.
type deferral struct {
	regions [regionCount]struct {
		// urgent lists the switches with an urgent report.
		urgent []grid.SwitchIndex
		// feeders lists the live feeders of those, and segmentCount counts their segments.
		feeders      []grid.FeederIndex
		segmentCount int
		// queuedAt is the time of the first of those reports.
		queuedAt time.Duration
	}
	// isUrgent marks the switches of all regions, and urgentCount counts them. segmentCount is their total too.
	isUrgent                  []bool
	urgentCount, segmentCount int
	// The selection is selectedCount regions from first on, cyclically.
	first, selectedCount int
	// delay is for how long the oldest urgent report had waited at the last selection.
	delay time.Duration
	// takesBreakers means that the last selection includes the reports of every breaker, which isBreaker marks.
	takesBreakers bool
	isBreaker     []bool
}

func (d *deferral) addUrgentReport(sw grid.SwitchIndex, region int, now time.Duration) {
	if d.isUrgent[sw] {
		return
	}
	r := &d.regions[region]
	if r.urgent = append(r.urgent, sw); len(r.urgent) == 1 {
		r.queuedAt = now
	}
	d.isUrgent[sw] = true
	d.urgentCount++
}

// addLiveFeeder follows addUrgentReport for a switch of a feeder that is logged as live there.
func (d *deferral) addLiveFeeder(feeder grid.FeederIndex, segmentCount, region int) {
	if r := &d.regions[region]; !slices.Contains(r.feeders, feeder) {
		r.feeders, r.segmentCount = append(r.feeders, feeder), r.segmentCount+segmentCount
		d.segmentCount += segmentCount
	}
}

// selectRegions selects those after the last selection, until they have maxCount urgent switches.
func (d *deferral) selectRegions(maxCount int, now time.Duration) {
	// An answer that waits here must not count as missing, so the delay covers every region.
	if d.delay = 0; d.isPartial() || d.urgentCount+d.segmentCount/segmentsPerReport > maxCount {
		for index := range d.regions {
			if r := &d.regions[index]; len(r.urgent) > 0 {
				d.delay = max(d.delay, now-r.queuedAt)
			}
		}
	}
	d.first, d.selectedCount = (d.first+d.selectedCount)%regionCount, regionCount
	for offset, takenCount := 0, 0; offset < regionCount && d.urgentCount > 0; offset++ {
		if takenCount/min(1+int(d.delay/delayPerFactor), maxFactor) >= maxCount {
			d.selectedCount = offset
			break
		}
		r := &d.regions[(d.first+offset)%regionCount]
		for _, sw := range r.urgent {
			d.isUrgent[sw] = false
		}
		takenCount += len(r.urgent) + r.segmentCount/segmentsPerReport
		d.urgentCount, d.segmentCount = d.urgentCount-len(r.urgent), d.segmentCount-r.segmentCount
		r.urgent, r.feeders, r.segmentCount = r.urgent[:0], r.feeders[:0], 0
	}
}

// isPartial reports that the last selection has left urgent reports queued.
func (d *deferral) isPartial() bool { return d.selectedCount%regionCount != 0 }

func (d *deferral) isSelected(region int) bool {
	return region == noRegion || (region-d.first+regionCount)%regionCount < d.selectedCount
}

func (r *Replica) getMaxUrgentCount() int {
	return cmp.Or(r.config.Thresholds.MaxUrgentCount, maxUrgentCount)
}

// selectReports selects the reports that takeReports records. maxCount is the argument of selectRegions.
func (r *Replica) selectReports(maxCount int) {
	d, leader := &r.intake.deferral, r.supervisor.Leader
	if leader != nil && leader.HasDueOpens() {
		maxCount = 1
	}
	d.selectRegions(maxCount, r.now)
	d.takesBreakers = d.isPartial() && leader != nil && leader.Draft().CountLostSources() > maxOrderedLossCount
	if d.takesBreakers && d.isBreaker == nil {
		d.isBreaker = make([]bool, len(d.isUrgent))
		for index := range r.Model().Feeders {
			d.isBreaker[r.Model().Feeders[index].Breaker] = true
		}
	}
}

// getDeferralTest returns execute.Progress.IsDeferred.
func (d *deferral) getDeferralTest() func(grid.SwitchIndex) bool {
	if !d.takesBreakers {
		return nil
	}
	return func(sw grid.SwitchIndex) bool { return d.isUrgent[sw] }
}

// deferUnloggedStatuses precedes a term. If too many stored statuses are ahead of the log for one Flush, it discards
// them, and queues them as relayed reports.
func (r *Replica) deferUnloggedStatuses() {
	links := r.supervisor.Links
	unlogged := workers.SelectElements(r.config.Workers, r.Model().Controllers, func(sw grid.SwitchIndex) bool {
		record, status := r.supervisor.Committed.Switch(sw), &links.Link(sw).Status
		return status.Cabinet == record.Cabinet && status.Sequence > record.Sequence
	})
	if len(unlogged) <= r.getMaxUrgentCount() {
		return
	}
	parts := slices.Collect(slices.Chunk(unlogged, maxUrgentCount))
	batches := make([]fieldlink.ReportBatch, len(parts))
	r.config.Workers.RunTasks(len(parts), func(_, index int) {
		for _, sw := range parts[index] {
			batches[index] = r.relay.encodeStoredStatus(batches[index], sw)
			links.DiscardLink(sw)
		}
	})
	for _, batch := range batches {
		r.queueReports(batch, noReceiver)
	}
	r.addCount("status_deferred_at_election", len(unlogged))
}

// isReportSelected also selects the reports of the switches that an unfinished step moves. A plan must show as applied
// soon after its last move, however long the regions' turns take, and the leader's own pace bounds those reports.
func (r *Replica) isReportSelected(report *queuedReport) bool {
	d, leader := &r.intake.deferral, r.supervisor.Leader
	return d.isSelected(report.region) || d.takesBreakers && d.isBreaker[report.sw] ||
		leader != nil && leader.Draft().IsReserved(report.sw)
}

// splitReports leaves in shard.reports those of the selected regions, and moves the others to shard.deferred.
func (r *Replica) splitReports(shard *intakeShard) {
	if !r.intake.deferral.isPartial() && len(shard.deferred) == 0 {
		return
	}
	arrived, earlier := shard.reports, shard.deferred
	shard.reports, shard.deferred = shard.spare[:0], earlier[:0]
	for index, list := range [...][]queuedReport{earlier, arrived} {
		for _, report := range list {
			if r.isReportSelected(&report) {
				shard.reports = append(shard.reports, report)
				continue
			}
			if index > 0 { // The caller's buffer is valid only until this Flush.
				report.Payload = slices.Clone(report.Payload)
			}
			shard.deferred = append(shard.deferred, report)
		}
	}
	clear(arrived)
	shard.spare = arrived
}
