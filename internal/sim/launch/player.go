package launch

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"fenmark.example/fenmark/api/client"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/driver"
)

const (
	progressPeriod = 5 * time.Second
	// multiHostLinger keeps a host's processes running past the end, for the other hosts' last moments.
	multiHostLinger = time.Second
)

var errInterrupted = errors.New("interrupted")

// sharedRecordTypes are those that the client host passes on to the drivers of the other hosts.
var sharedRecordTypes = []trace.Type{trace.TypeSwitch, trace.TypeFault, trace.TypeFaultCleared, trace.TypeFailureStart}

// player is the state of a host's loop, which connects the driver to the processes.
type player struct {
	*host
	driver *driver.Driver
	// Controller events start and stop many processes, so they have their own queue.
	plantActions, controllerActions chan driver.Action
	// startedAt is positive on a host that rejoins. Earlier events only set the failures in force.
	startedAt time.Duration
	failure   error // the first
	leader    int
	counts    struct{ faults, operations, appliedPlans, queries int }
}

func (h *host) playScenario(ctx context.Context) error {
	p := &player{
		host:         h,
		driver:       driver.New(driver.Config{Model: h.Model, Scenario: h.Scenario, Seed: h.Seed, Passive: !h.share.Client, KeepsForecast: h.lasting}),
		plantActions: make(chan driver.Action, inboxSize), controllerActions: make(chan driver.Action, inboxSize),
	}
	for _, bus := range h.fleet.ListResumedFaults() {
		p.driver.AddFault(bus)
	}
	for _, move := range h.fleet.ListResumedMoves() {
		p.driver.AddMove(move)
	}
	if h.placement != nil {
		p.followHosts(ctx)
	}
	if h.isRejoining {
		p.startedAt, p.failure = h.getTime(), loadFailure(h.stateDirectory)
		h.printProgress("rejoining the run at %.1f s", p.startedAt.Seconds())
	} else {
		h.printProgress("ready with %d processes", h.fleet.ProcessCount()+len(h.replicas)+len(h.gateways))
	}
	sleepFor(ctx, -h.getTime())
	p.startWorkers(ctx)
	if h.OnReady != nil && h.share.Client {
		if err := h.OnReady(&Session{Cluster: h.cluster, host: h}); err != nil {
			return err
		}
	}
	if err := p.runLoop(ctx); err != nil {
		return err
	}
	if h.placement != nil {
		sleepFor(ctx, multiHostLinger)
	}
	return p.failure
}

func (p *player) startWorkers(ctx context.Context) {
	p.workers.Go(func() { p.applyFleetActions(ctx, p.plantActions) })
	p.workers.Go(func() { p.applyFleetActions(ctx, p.controllerActions) })
	if p.lasting {
		return
	}
	p.workers.Go(func() { p.killGateways(ctx) })
	p.workers.Go(func() { p.samplePrograms(ctx) })
	p.resources.Replicas = make([]ReplicaResources, len(p.share.Replicas))
	for position, index := range p.share.Replicas {
		p.workers.Go(func() { p.sampleReplica(ctx, p.replicas[index], &p.resources.Replicas[position]) })
	}
}

// followHosts has the client host observe every plant, and every other host
// observe the client host. A host that rejoins first waits for what it missed.
func (p *player) followHosts(ctx context.Context) {
	if p.share.Client {
		for _, other := range p.placement.Hosts {
			if !other.Client && len(other.Substations) > 0 {
				p.workers.Go(func() { p.exchange.followRecords(ctx, other.formatAddress(0), p.observeRecord, func() {}) })
			}
		}
		return
	}
	caughtUp := make(chan struct{})
	onCurrent := sync.OnceFunc(func() { p.postInput(func(*player) { close(caughtUp) }) })
	p.workers.Go(func() { p.followClock(ctx) })
	p.workers.Go(func() {
		p.exchange.followRecords(ctx, p.placement.getClientHost().formatAddress(0), p.observeRecord, onCurrent)
	})
	for p.isRejoining {
		select {
		case handle := <-p.inbox:
			handle(p)
		case <-caughtUp:
			return
		case <-ctx.Done():
			return
		}
	}
}

func (p *player) runLoop(ctx context.Context) error {
	timer, progress := time.NewTimer(0), time.NewTicker(progressPeriod)
	defer progress.Stop()
	for isFirst := true; ; isFirst = false {
		p.flushDriver(ctx, isFirst)
		// On several hosts the others play on, so this one keeps its share running for them.
		if p.failure != nil && p.placement == nil && !p.lasting {
			return p.failure
		}
		if p.driver.IsDone() {
			return nil
		}
		timer.Reset(p.driver.NextDeadline() - p.getTime())
		select {
		case <-ctx.Done():
			return errInterrupted
		case <-timer.C:
		case handle := <-p.inbox:
			handle(p)
		case err := <-p.replicaExits:
			p.handleReplicaExit(err)
		case err := <-p.fleet.Failed():
			p.reportFailure(err)
		case <-progress.C:
			p.reportFailure(p.recorder.flush())
			p.showProgress()
		}
	}
}

func (p *player) flushDriver(ctx context.Context, isFirst bool) {
	if leader := p.statuses.getLeader(); leader != p.leader || isFirst {
		p.leader = leader
		p.driver.ObserveLeader(leader)
	}
	output := p.driver.Flush(p.getTime())
	for _, record := range output.Records {
		p.recorder.writeRecord(record)
		p.announceRecord(record)
	}
	for _, action := range output.Actions {
		p.dispatchAction(action)
	}
	if isFirst {
		p.reportFailure(p.reconcileReplicas())
	}
	for _, request := range output.Requests {
		p.workers.Go(func() { p.sendRequest(ctx, request) })
	}
}

func (p *player) sendRequest(ctx context.Context, request driver.Request) {
	ctx, cancel := context.WithTimeout(ctx, driver.RequestTimeout)
	defer cancel()
	var response proto.Message
	replica, err := p.api.getReplica(request.Replica)
	if err == nil {
		response, err = replica.Call(ctx, request.Message)
	}
	p.postInput(func(p *player) { p.driver.HandleResponse(p.getTime(), request.ID, response, client.GetRefusal(err)) })
}

// announceRecord passes a record on to those that follow the run.
func (p *player) announceRecord(record trace.Record) {
	switch record.Type {
	case trace.TypeFault:
		p.counts.faults++
	case trace.TypeSwitch:
		p.counts.operations++
	case trace.TypeQuery:
		p.counts.queries++
	case trace.TypePlan:
		if record.State == trace.PlanApplied {
			p.counts.appliedPlans++
		}
	}
	if p.exchange != nil && p.share.Client && slices.Contains(sharedRecordTypes, record.Type) {
		p.exchange.publishRecord(record)
	}
	if p.OnRecord != nil {
		var event *scenario.Event
		if record.Type == trace.TypeFailureStart || record.Type == trace.TypeFailureEnd {
			event = p.driver.GetEvent(record.Event)
		}
		p.OnRecord(record, event)
	}
}

func (p *player) showProgress() {
	if p.OnRecord != nil || p.lasting {
		return
	}
	line := fmt.Sprintf("%5.0f of %.0f s", p.getTime().Seconds(), p.Scenario.DurationS)
	if p.share.Client {
		line += fmt.Sprintf(": %d faults, %d switch operations, %d plans applied, %d queries, replica %d leads",
			p.counts.faults, p.counts.operations, p.counts.appliedPlans, p.counts.queries, p.leader)
	}
	p.printProgress("%s", line)
}

// reportFailure notes that the run itself has failed, unless err is nil.
func (p *player) reportFailure(err error) {
	if err != nil && (p.placement != nil || p.lasting) {
		p.printProgress("%5.0f s: %v", p.getTime().Seconds(), err)
	}
	if p.failure == nil && err != nil {
		p.failure = err
		if p.placement != nil {
			p.failure = errors.Join(err, saveFailure(p.stateDirectory, err))
		}
	}
}

// handleReplicaExit fails the run, and restarts the replica in case the run goes on.
func (p *player) handleReplicaExit(err error) {
	p.reportFailure(err)
	time.AfterFunc(time.Second, func() { p.postInput(func(p *player) { p.reportFailure(p.reconcileReplicas()) }) })
}
