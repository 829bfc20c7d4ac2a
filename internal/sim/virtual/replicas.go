package virtual

import (
	"cmp"
	"fmt"
	"time"

	"fenmark.example/fenmark/internal/replica"
	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/replication/memstore"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/driver"
	"fenmark.example/fenmark/internal/sim/schedule"
	"fenmark.example/fenmark/internal/supervisor"
)

// maxImmediateFlushes bounds a run of flushes whose deadline had already passed.
const maxImmediateFlushes = 10_000

// replicaNode is one supervisor machine.
type replicaNode struct {
	index            int
	core             *replica.Replica // nil while killed
	queries          *queryNode
	flushAt          time.Duration
	immediateFlushes int
	clock            clock
	disk             replicaDisk
	oldStore         *memstore.Store
	isPaused         bool
	// pausedInputs replay, in order, the input that arrived during a pause.
	pausedInputs []func()
	// linkIdleAt keeps the messages to each replica in order, as TCP does.
	linkIdleAt []time.Duration
	// powerLossCount invalidates the messages that a machine had not yet sent.
	powerLossCount int
}

func (s *simulation) createReplicas() {
	count := s.scenario.Replicas
	for index := range count {
		node := &replicaNode{index: index, disk: replicaDisk{Store: memstore.New()}, linkIdleAt: make([]time.Duration, count)}
		s.replicas = append(s.replicas, node)
		if err := replication.Initialize(node.disk.Store, count); err != nil {
			s.fail(err)
		}
		s.startReplica(node)
	}
}

func (s *simulation) createSettings() supervisor.Settings {
	settings, coldLoad := supervisor.DefaultSettings(), s.scenario.Load.ColdLoad
	settings.CloseTime = scenario.Milliseconds(s.scenario.Switching.CloseMS)
	settings.TripTime = scenario.Milliseconds(cmp.Or(s.scenario.Switching.MinTripMS, s.scenario.Switching.TripMS))
	settings.SenseTime = scenario.Milliseconds(s.scenario.Switching.SenseMS)
	settings.PeakScale = s.scenario.Load.PeakScaleFrom(0)
	settings.CollectorKbitS = s.scenario.Radio.CollectorKbitS
	settings.CommandLifetimes = supervisor.NewCommandLifetimes(s.scenario.ListCommandLifetimes())
	settings.SourceLossDelay = s.scenario.Switching.GetSourceLossDelay()
	settings.ColdLoad.Factor = coldLoad.Factor
	settings.ColdLoad.Ramp = scenario.Seconds(coldLoad.RampS)
	settings.ColdLoad.Hold = scenario.Seconds(coldLoad.HoldS)
	return settings
}

func (s *simulation) startReplica(node *replicaNode) {
	// A process's monotonic clock starts near zero, so stamps of different boots overlap.
	node.clock.anchor, node.clock.anchorLocal = s.now, s.drawDelay(time.Second)
	node.disk.SetFull(node.disk.isFull)
	var observer replica.Observer
	if node.index == 0 && s.Observers != nil {
		observer = s.Observers.NewObserver()
	} else if s.RecordsLog {
		observer = logRecorder{s}
	}
	core, err := replica.New(replica.Config{
		Observer:        observer,
		Index:           node.index,
		Count:           s.scenario.Replicas,
		Model:           s.model,
		Keys:            s.keys,
		Store:           node.disk.Store,
		StartSave:       func(update replication.Update) { s.startSave(node, update) },
		AdvanceClock:    func(lag time.Duration) { node.clock.anchorLocal += lag },
		Seed:            s.random.Uint64(),
		Settings:        s.createSettings(),
		Workers:         s.Workers,
		Thresholds:      s.Thresholds,
		SnapshotEntries: cmp.Or(int(s.scenario.SnapshotEntries), s.tuning.snapshotEntries),
		Logger:          s.logger.With("node", node.index),
	}, node.clock.anchorLocal)
	if err != nil {
		s.fail(fmt.Errorf("start replica %d: %w", node.index, err))
		return
	}
	node.core, node.queries, node.flushAt = core, newQueryNode(core), s.now
}

func (s *simulation) stopReplica(node *replicaNode) {
	if node.core != nil {
		s.addCounters("replica.", node.core.Counters())
	}
	s.interruptSave(node)
	if node.disk.crashPoint != noCrash {
		node.disk.Crash()
		if s.random.IntN(2) == 0 {
			node.powerLossCount++
		}
	}
	node.core, node.flushAt, node.pausedInputs = nil, schedule.Never, nil
	node.disk.crashPoint = noCrash
}

// beginInput schedules the flush that follows an input, and returns the node's time.
func (s *simulation) beginInput(node *replicaNode) time.Duration {
	node.flushAt = min(node.flushAt, s.now+s.tuning.batchWindow)
	return node.clock.convertToLocal(s.now)
}

func (s *simulation) deliverToReplica(node *replicaNode, data []byte) {
	switch {
	case node.core == nil:
	case !node.isPaused:
		node.core.HandleDatagram(s.beginInput(node), data)
	case len(node.pausedInputs) < maxBufferedDatagrams:
		node.pausedInputs = append(node.pausedInputs, func() { s.deliverToReplica(node, data) })
	}
}

// deliverStreamInput hands over input from a TCP connection, which a pause never drops.
func (s *simulation) deliverStreamInput(node *replicaNode, handle func(now time.Duration)) {
	if node.isPaused {
		node.pausedInputs = append(node.pausedInputs, func() { s.deliverStreamInput(node, handle) })
	} else if node.core != nil {
		handle(s.beginInput(node))
	}
}

func (s *simulation) sendPeerMessage(from *replicaNode, message replication.Message) {
	to := s.replicas[message.To]
	receiver, powerLossCount := to.core, from.powerLossCount
	if receiver == nil || !s.canReach(from, to) {
		return
	}
	delay := s.getPeerDelay(from, to) + s.drawDelay(s.tuning.peerJitter)
	arrival := max(s.now+delay, from.linkIdleAt[to.index])
	from.linkIdleAt[to.index] = arrival
	s.tasks.Push(arrival, func() {
		if to.core == receiver && from.powerLossCount == powerLossCount && s.canReach(from, to) {
			s.deliverStreamInput(to, func(now time.Duration) { receiver.HandlePeer(now, from.index, message.Data) })
		}
	})
}

// getPeerDelay omits the jitter.
func (s *simulation) getPeerDelay(from, to *replicaNode) time.Duration {
	delay := s.tuning.peerDelay + s.scenario.GetSiteDelay(from.index, to.index)
	if s.driver != nil {
		delay += s.driver.GetPeerDelay(from.index, to.index)
	}
	return delay
}

func (s *simulation) canReach(from, to *replicaNode) bool {
	return s.driver == nil || s.driver.CanReach(from.index, to.index)
}

func (s *simulation) flushReplica(node *replicaNode) {
	node.flushAt = schedule.Never
	if node.core == nil || node.isPaused {
		return
	}
	output, err := node.core.Flush(node.clock.convertToLocal(s.now), node.clock.readWallTime(s.now))
	if err != nil {
		s.fail(fmt.Errorf("replica %d: %w", node.index, err))
		return
	}
	s.releaseOutput(node, output)
	s.flushQueries(node)
	if status := node.core.Status(); status.Leading && status.Term > s.leaderTerm {
		s.observeLeader(node.index, status.Term)
	}
	if leader := node.core.GetActiveLeader(); s.driver != nil && leader != nil && leader.Term == s.leaderTerm {
		if s.ledger.checkLeader(leader); s.Monitor != nil {
			s.Monitor.ObserveLeader(s.now-s.timeZero, leader.GetTerm())
		}
		if s.LeaderMonitor != nil {
			s.LeaderMonitor.ObserveStep(s.now-s.timeZero, leader)
		}
	}
	node.flushAt = max(node.clock.convertToGlobal(node.core.NextDeadline()), s.now+s.BatchWindow)
	if node.flushAt > s.now {
		node.immediateFlushes = 0
	} else if node.immediateFlushes++; node.immediateFlushes > maxImmediateFlushes {
		s.fail(fmt.Errorf("replica %d: %w", node.index, errNoProgress))
	}
}

func (s *simulation) releaseOutput(node *replicaNode, output *replica.Output) {
	for _, datagram := range output.Datagrams {
		s.radio.Send(s.now, datagram.Data)
	}
	for _, message := range output.Messages {
		s.sendPeerMessage(node, message)
	}
	for _, response := range output.Responses {
		if !node.queries.discardResponse(response.ID) {
			response.CompleteMessage()
			s.sendResponse(response)
		}
	}
}

func (s *simulation) applyReplicaAction(action driver.Action) {
	if action.Event.ClockStopped {
		for _, node := range s.replicas {
			node.clock.setStopped(s.now, s.driver.IsClockStopped(node.index))
		}
	}
	for i, index := range action.Replicas {
		node := s.replicas[index]
		switch action.Event.Type {
		case scenario.ReplicaKill:
			if action.End {
				s.restartReplica(node, action.Disks[i])
			} else {
				s.killReplica(node, action.Event.Disk)
			}
		case scenario.ReplicaPause:
			s.setReplicaPaused(node, !action.End)
		case scenario.ReplicaDiskFull:
			node.disk.isFull = !action.End
			node.disk.SetFull(node.disk.isFull)
		case scenario.ClockSkew:
			node.clock.applySkew(s.now, action)
			node.flushAt = s.now
		}
	}
}

// killReplica treats a torn disk as a power loss at the next write.
func (s *simulation) killReplica(node *replicaNode, disk string) {
	if disk != scenario.DiskTorn {
		s.stopReplica(node)
		return
	}
	node.disk.crashPoint = s.drawCrashPoint()
	core := node.core
	s.tasks.Push(s.now+crashWindow, func() {
		if node.core == core {
			s.stopReplica(node)
		}
	})
}

func (s *simulation) restartReplica(node *replicaNode, disk string) {
	s.stopReplica(node)
	s.ledger.observeReplicaRestart(disk)
	switch disk {
	case scenario.DiskEmpty:
		node.disk.Store = memstore.New()
	case scenario.DiskOld:
		node.disk.Store = node.oldStore.Clone()
	case scenario.DiskCorrupt:
		node.disk.Corrupt()
	case scenario.DiskTorn:
		node.disk.Crash()
	}
	s.startReplica(node)
}

func (s *simulation) setReplicaPaused(node *replicaNode, isPaused bool) {
	node.isPaused = isPaused
	if isPaused {
		return
	}
	s.resumeQueries(node)
	// A process that resumes runs its timers and reads its sockets in any order.
	inputs := node.pausedInputs
	node.pausedInputs = nil
	flushIndex := s.random.IntN(2) * s.random.IntN(len(inputs)+1)
	for i, deliver := range inputs {
		if i == flushIndex {
			s.flushReplica(node)
		}
		deliver()
	}
	node.flushAt = s.now
}
