package replica

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"golang.org/x/sys/cpu"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
)

// intake holds the reports since the last Flush, which takes them in on workers, shard by shard.
type intake struct {
	model  *grid.Model
	shards []intakeShard
	// switches holds what queueReport needs of each switch, whose element of the model it would miss in the cache.
	switches []intakeSwitch
	// witnesses holds the addresses of the committed set of witnesses, as of the last takeReports.
	witnesses []uint32
	// reportCount omits the deferred reports.
	reportCount int
	deferral    deferral
	// payloads backs the reports of HandleDatagram.
	payloads []byte
}

type intakeSwitch struct {
	region   uint8
	isRemote bool
}

// intakeShard holds the reports of one telemetry shard, and then their effects on what the shards share.
type intakeShard struct {
	reports []queuedReport
	// deferred holds the reports that wait for the turn of their region. spare is a buffer.
	deferred, spare []queuedReport
	// urgent and routine are to be relayed. incomplete holds the addresses of the reports that lacked a base.
	urgent, routine fieldlink.ReportBatch
	incomplete      []uint32
	// witnesses holds those that may be new to the replication layer.
	witnesses                   []replication.Witness
	replayedCount, invalidCount int
	_                           cpu.CacheLinePad
}

type queuedReport struct {
	fieldlink.BatchedReport
	sw     grid.SwitchIndex
	region int
	// receiver is the index of the replica to which the controller sent it.
	receiver      int
	isDirectReply bool
}

// HandleDatagram takes a datagram from the field. It does not retain data.
func (r *Replica) HandleDatagram(now time.Duration, data []byte) {
	r.now = now
	report, err := r.gateway.endpoint.OpenReport(fieldlink.UnpackDatagram(data))
	if err != nil {
		r.supervisor.Counters["datagram_"+fieldlink.NameError(err)]++
		return
	}
	r.intake.payloads = append(r.intake.payloads, report.Payload...)
	report.Payload = r.intake.payloads[len(r.intake.payloads)-len(report.Payload):]
	r.queueReport(report, r.config.Index)
}

// HandleReports takes datagrams from the field that the runtime has authenticated. It retains batch until the next Flush.
func (r *Replica) HandleReports(now time.Duration, batch fieldlink.ReportBatch) {
	r.now = now
	r.queueReports(batch, r.config.Index)
}

func (r *Replica) queueReports(batch fieldlink.ReportBatch, receiver int) {
	for report := range batch.SplitReports() {
		r.queueReport(report, receiver)
	}
}

// queueReport takes a report that the replica with the index receiver got from the field.
func (r *Replica) queueReport(report fieldlink.BatchedReport, receiver int) {
	if r.lacksManifest && receiver == r.config.Index || r.config.Keys.IsRevoked(fieldlink.ControllerAddress(int(report.SenderIndex)), report.Generation) {
		r.supervisor.Counters["datagram_"+fieldlink.NameError(fieldlink.ErrUnknownKey)]++
		return
	}
	r.followModel()
	sw := r.Model().FindSwitchAt(int(report.SenderIndex))
	if sw == grid.None || !r.intake.switches[sw].isRemote {
		r.gateway.endpoint.ObserveReport(report) // The controller obeys only that generation.
		r.revokeGrantIfRemoved(int(report.SenderIndex))
		r.observeRemovedReport(report)
	}
	if sw == grid.None {
		r.supervisor.Counters["datagram_invalid_status"]++
		return
	}
	flags, _, _ := fieldlink.PeekReport(report.Payload)
	isDirectReply := flags.Has(fieldlink.FlagReply) && !flags.Has(fieldlink.FlagDetour)
	if isDirectReply && receiver == r.config.Index {
		r.fieldCheck.observeReply(report.SenderIndex, flags, report.Payload)
	}
	shard, region := &r.intake.shards[r.supervisor.Links.GetShard(sw)], int(r.intake.switches[sw].region)
	if slices.Contains(r.intake.witnesses, report.SenderIndex) {
		region = noRegion
	}
	shard.reports = append(shard.reports, queuedReport{report, sw, region, receiver, isDirectReply})
	if !flags.IsHeartbeat() && region != noRegion && !r.intake.deferral.isUrgent[sw] {
		r.intake.deferral.addUrgentReport(sw, region, r.now)
		if device := &r.Model().Switches[sw]; r.status.Leading && device.Feeder != grid.None &&
			!r.supervisor.Committed.IsDead(device.Segments[grid.To]) {
			r.intake.deferral.addLiveFeeder(device.Feeder, len(r.Model().Feeders[device.Feeder].Segments), region)
		}
	}
	r.intake.reportCount++
	r.inputsPending = true
}

// followModel empties the intake after a change of the model, since its deferred reports have the earlier indexes.
func (r *Replica) followModel() {
	if model := r.Model(); r.intake.model != model {
		r.intake = intake{model: model, shards: make([]intakeShard, r.supervisor.Links.ShardCount),
			payloads: r.intake.payloads}
		r.intake.deferral.isUrgent = make([]bool, len(model.Switches))
		r.intake.switches = make([]intakeSwitch, len(model.Switches))
		for sw := range model.Switches {
			device := &model.Switches[sw]
			r.intake.switches[sw] = intakeSwitch{uint8(device.Substation % regionCount), device.Remote}
		}
	}
}

// takeReports records the queued reports, and passes their effects on in the order of the shards.
// maxCount is the argument of selectRegions.
func (r *Replica) takeReports(maxCount int) {
	r.followModel()
	r.intake.witnesses = r.supervisor.ListWitnesses()
	d := &r.intake.deferral
	if r.intake.reportCount == 0 && !d.isPartial() {
		d.delay = 0
		return
	}
	shards, pool := r.intake.shards, r.config.Workers.LimitSize(
		(r.intake.reportCount+d.urgentCount)/telemetry.StatusesPerWorker)
	if r.selectReports(maxCount); d.isPartial() {
		r.addCount("flush_with_deferred_reports", 1)
	}
	takeSelected := func(_, index int) {
		r.splitReports(&shards[index])
		r.takeShard(&shards[index])
	}
	if pool > 1 {
		pool.RunTasks(len(shards), takeSelected)
	}
	for index := range shards {
		if pool <= 1 {
			takeSelected(0, index)
		}
		r.finishShard(&shards[index])
	}
	r.intake.reportCount, r.intake.payloads = 0, r.intake.payloads[:0]
}

// prefetchDistance is how many reports ahead of the present one memory is loaded.
const prefetchDistance = 4

func (r *Replica) takeShard(shard *intakeShard) {
	for index := range shard.reports {
		if index+prefetchDistance < len(shard.reports) {
			r.prefetchSwitch(shard.reports[index+prefetchDistance].sw)
		}
		r.takeReport(shard, &shard.reports[index])
	}
	clear(shard.reports)
	shard.reports = shard.reports[:0]
}

// takeReport records a report. It changes only shard, and the state of that shard's controllers.
func (r *Replica) takeReport(shard *intakeShard, report *queuedReport) {
	err := fieldlink.ErrMisaddressed
	if r.Model().Switches[report.sw].Remote {
		err = r.supervisor.Links.Record(r.now, report.sw, report.Payload)
	}
	if report.isDirectReply && (err != nil || !r.routes.isStatusDelayed(report.sw)) {
		r.routes.observeReply(report.sw, report.receiver)
	}
	switch {
	case err == nil:
		link := r.supervisor.Links.Link(report.sw)
		link.KeyGeneration = cmp.Or(report.Generation, link.KeyGeneration)
		r.observeStatus(shard, report.sw)
	case errors.Is(err, telemetry.ErrStale):
		shard.replayedCount++
		return
	case errors.Is(err, fieldlink.ErrNoBase):
		shard.incomplete = append(shard.incomplete, report.SenderIndex)
	default:
		shard.invalidCount++
		return
	}
	r.gateway.endpoint.ObserveReport(report.BatchedReport)
	if leader := r.supervisor.Leader; leader != nil {
		leader.HandleStatus(report.sw)
	}
	if report.receiver != r.config.Index {
		return
	}
	if flags, _, _ := fieldlink.PeekReport(report.Payload); flags.IsHeartbeat() {
		shard.routine.AddReport(report.BatchedReport)
	} else {
		shard.urgent.AddReport(report.BatchedReport)
	}
}

// observeStatus drops the committed events of a new status, and keeps its witness for the replication layer.
func (r *Replica) observeStatus(shard *intakeShard, sw grid.SwitchIndex) {
	link := r.supervisor.Links.Link(sw)
	status := &link.Status
	if record := r.supervisor.Committed.Switch(sw); len(link.Events) > 0 && record.Cabinet == status.Cabinet {
		r.supervisor.Links.DiscardEvents(sw, record.Sequence)
	}
	if r.node.IsWitnessRelevant(status.WitnessTerm, status.WitnessIndex, status.WitnessHistory) {
		shard.witnesses = append(shard.witnesses, r.getWitness(sw))
	}
}

func (r *Replica) finishShard(shard *intakeShard) {
	for _, w := range shard.witnesses {
		if w.SampledAfter >= r.bootedAt { // Only such a status can vouch for what was committed before this boot.
			r.node.ObserveWitness(r.now, w)
		} else {
			r.node.CheckWitness(w)
		}
	}
	r.relay.addReports(shard.urgent, shard.routine)
	for _, address := range shard.incomplete {
		r.relay.requestFullStatus(address)
	}
	r.addCount("report_incomplete", len(shard.incomplete))
	r.addCount("datagram_replayed", shard.replayedCount)
	r.addCount("datagram_invalid_status", shard.invalidCount)
	shard.urgent, shard.routine, shard.incomplete, shard.witnesses = shard.urgent[:0], shard.routine[:0], shard.incomplete[:0], shard.witnesses[:0]
	shard.replayedCount, shard.invalidCount = 0, 0
}

func (r *Replica) addCount(name string, count int) {
	if count > 0 {
		r.supervisor.Counters[name] += uint64(count)
	}
}
