package server

import (
	"context"
	"reflect"
	"time"

	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/replica"
	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/server/peernet"
	"fenmark.example/fenmark/internal/util/udpbatch"
)

const (
	// Each turn of the loop takes at most this much from each queue, so that no
	// queue starves another and timers stay on time. Taking a report only queues it in the core, which bounds the work
	// on them by region. One that waited here instead would delay all those behind it.
	peerBatchSize     = 1024
	urgentBatchBytes  = 2 << 20
	routineBatchBytes = 1 << 20
	writeBatchSize    = 64
	readBatchSize     = taskCapacity // Taking one is brief, and the core bounds the work on them.

	// A queue of relayed statuses holds baseRelayQueueBytes, and about half a status for each switch.
	baseRelayQueueBytes      = 256 << 10
	relayQueueBytesPerSwitch = 32

	// Heartbeats are held for at most routineGatherCount gather times of the socket. Batching them
	// saves a Flush, and a relay message to each peer, for every heartbeat.
	routineGatherCount = 5
	// After a Flush longer than longFlushTime, the next one waits for the commit, for at most 1/commitWaitDivisor of that duration.
	longFlushTime     = 4 * time.Millisecond
	commitWaitDivisor = 5
	// maxIdleTime bounds the delay until the core learns of new field keys.
	maxIdleTime = 100 * time.Millisecond
)

// runLoop is the event loop. manifest is the one whose keys the core holds.
func (s *Server) runLoop(ctx context.Context, manifest *cluster.Manifest) error {
	timer := time.NewTimer(0)
	defer timer.Stop()
	s.urgentRelays.maxByteCount = baseRelayQueueBytes + relayQueueBytesPerSwitch*len(s.core.Model().Switches)
	s.routineRelays.maxByteCount = s.urgentRelays.maxByteCount
	routineInterval := routineGatherCount * udpbatch.ChooseGatherTime(len(s.core.Model().Switches))
	s.core.SetManifest(describeManifest(manifest, cluster.Agreement{}))
	var routineDue time.Duration // 0 while no heartbeat is held
	for s.loopTimes.startedAt = s.readClock(); ; {
		routine := s.field.Routine
		if routineDue > 0 {
			routine = nil
		}
		select {
		case <-ctx.Done():
			return nil
		case <-timer.C:
		case err := <-s.saver.results:
			s.finishSave(err)
		case message := <-s.peers.Inbound:
			s.handlePeerMessage(message)
		case batch := <-s.field.Urgent:
			s.handleUrgentReports(batch)
		case work := <-s.writes:
			s.runTask(work)
		case work := <-s.reads:
			s.runTask(work)
		case batch := <-routine:
			s.handleReports(batch)
			routineDue = s.readClock() + routineInterval
		}
		turnStart := s.beginActivity(activityPeers)
		drainQueue(s.saver.results, 1, s.finishSave)
		drainQueue(s.peers.Inbound, peerBatchSize, s.handlePeerMessage)
		manifest = s.applyManifest(manifest) // A manifest arrives before the entry that names it.
		if manifest.Takeover.GetIndex() != s.startManifest.Takeover.GetIndex() {
			return ErrTakeover
		}
		drainReports(s.field.Urgent, urgentBatchBytes, s.handleUrgentReports)
		s.urgentRelays.drain(urgentBatchBytes, s.handleRelay)
		drainQueue(s.writes, writeBatchSize, s.runTask)
		if routineDue > 0 && turnStart >= routineDue {
			if drainReports(s.field.Routine, routineBatchBytes, s.handleReports) == 0 {
				routineDue = 0
			} else if len(s.field.Routine) <= 1 { // Otherwise the next turn is due at once.
				routineDue = turnStart + routineInterval
			}
		}
		s.routineRelays.drain(routineBatchBytes, s.handleRelay)
		drainQueue(s.reads, readBatchSize, s.runTask)
		flushStart := s.beginActivity(activityFlush)
		s.core.SetInputDelay(s.measureInputDelay(flushStart))
		if err := s.flushCore(flushStart, time.Now()); err != nil {
			return err
		}
		if flushTime := s.endTurn(flushStart) - flushStart; flushTime > longFlushTime {
			if err := s.awaitCommit(flushTime / commitWaitDivisor); err != nil {
				return err
			}
		}
		s.publishLoopTimes()
		now := s.beginActivity(activityIdle)
		deadline := min(s.core.NextDeadline(), now+maxIdleTime)
		if routineDue > 0 {
			deadline = min(deadline, routineDue)
		}
		if s.urgentRelays.byteCount+s.routineRelays.byteCount > 0 {
			deadline = now
		}
		timer.Reset(deadline - now)
	}
}

// flushCore sends what replication has produced before it runs the step, which may be long.
func (s *Server) flushCore(now time.Duration, wall time.Time) error {
	if err := s.sendOutput(s.core.FlushInputs(now, wall)); err != nil {
		return err
	}
	s.beginActivity(activityFlush)
	return s.sendOutput(s.core.FlushStep(now, wall), nil)
}

// drainReports handles queued batches until their sizes reach byteLimit, and returns that sum.
func drainReports(queue chan fieldlink.ReportBatch, byteLimit int, handle func(fieldlink.ReportBatch)) (byteCount int) {
	for byteCount < byteLimit && len(queue) > 0 {
		batch := <-queue
		byteCount += len(batch)
		handle(batch)
	}
	return byteCount
}

func drainQueue[T any](queue chan T, limit int, handle func(T)) int {
	count := min(len(queue), limit)
	for range count {
		handle(<-queue)
	}
	return count
}

// The clock is read for each input, since the core may take a time as proof
// that the input had arrived by then.

func (s *Server) handlePeerMessage(message peernet.Message) {
	if message.IsProgress {
		s.core.ObserveTransfer(message.From)
		return
	}
	if resumed := message.Takeover; resumed != nil {
		// A learner at the index of a removed replica may get that one's notice, and its log is far behind too.
		if resumed.Index > s.startManifest.Takeover.GetIndex() {
			s.core.ObserveTakeover(s.readClock(), resumed.Term, resumed.Index)
		}
		return
	}
	if s.takeHistoryMessage(message) {
		return
	}
	isRelay, isUrgent := replica.ClassifyPeerMessage(message.Data)
	if !isRelay {
		s.core.HandlePeer(s.beginActivity(activityPeers), message.From, message.Data)
		return
	}
	queue := &s.routineRelays
	if isUrgent {
		queue = &s.urgentRelays
	}
	if droppedCount := queue.add(message); droppedCount > 0 {
		s.counters.Add("relay_messages_dropped_queue_full", int64(droppedCount))
	}
}

func (s *Server) handleRelay(message peernet.Message) {
	s.core.HandlePeer(s.beginActivity(activityStatuses), message.From, message.Data)
}

func (s *Server) handleReports(batch fieldlink.ReportBatch) {
	s.core.HandleReports(s.beginActivity(activityStatuses), batch)
}

func (s *Server) runTask(work task) {
	if work.ctx.Err() == nil {
		work.run(s.beginActivity(activityRequests))
	}
}

// applyManifest gives the core any new digests and field keys, and returns the installed manifest.
func (s *Server) applyManifest(applied *cluster.Manifest) *cluster.Manifest {
	installed, agreement := s.directory.GetAgreement()
	if installed != applied || agreement != s.agreement {
		s.agreement = agreement
		s.core.SetManifest(describeManifest(installed, agreement))
	}
	if installed != applied {
		s.logger.Info("manifest installed", "version", installed.Version)
		s.core.SetReplicas(len(installed.Replicas), installed.GetRemovedMask())
		if !reflect.DeepEqual(installed.FieldKeys, applied.FieldKeys) {
			s.core.SetKeys(installed.FieldKeys)
		}
	}
	return installed
}

func describeManifest(manifest *cluster.Manifest, agreement cluster.Agreement) replica.InstalledManifest {
	return replica.InstalledManifest{
		Digests: manifest.ListDigests(), IsOnMajority: agreement.IsOnMajority, PeersAhead: agreement.PeersAhead,
		Sites: manifest.ListSites(), Fence: convertTakeover(manifest.Takeover),
		NextGroup: replication.BuildMask(manifest.NextGroup...),
	}
}

// awaitCommit replicates the leader's proposals, and sends their commands if they commit within timeout.
// The same round trip proves the view for the reads that have arrived during the turn.
func (s *Server) awaitCommit(timeout time.Duration) error {
	drainQueue(s.peers.Inbound, peerBatchSize, s.handlePeerMessage)
	drainQueue(s.reads, readBatchSize, s.runTask)
	s.core.RequestProofRound(s.readClock())
	for expired := time.After(timeout); ; {
		err := s.sendOutput(s.core.FlushCommits(s.beginActivity(activityFlush)))
		if err != nil || !s.core.IsAwaitingCommit() {
			return err
		}
		s.beginActivity(activityCommitWait)
		select {
		case <-expired:
			return nil
		case err := <-s.saver.results:
			s.finishSave(err)
		case message := <-s.peers.Inbound:
			s.handlePeerMessage(message)
		}
		drainQueue(s.peers.Inbound, peerBatchSize, s.handlePeerMessage)
	}
}

func (s *Server) sendOutput(output *replica.Output, err error) error {
	if err != nil {
		return err
	}
	s.beginActivity(activitySend)
	s.queries.signalFlush()
	s.followModel()
	if len(s.directory.Manifest().FieldKeys.AddressSalts) > 0 {
		s.field.SetGrantRevocation(s.core.BuildGrantRevocation())
	}
	logged := s.core.GetLoggedManifest()
	s.directory.ObserveLoggedManifest(logged.Digest, logged.IsCurrent)
	for _, message := range output.Messages {
		s.peers.SendOn(message.Channel, message.To, message.Data)
	}
	s.stalls.observeOutput(s.readClock(), s.core.GetHeartbeatDeadline())
	for _, datagram := range output.Datagrams {
		s.field.Send(datagram)
	}
	for _, response := range output.Responses {
		s.pending.complete(response)
	}
	return nil
}
