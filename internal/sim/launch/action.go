package launch

import (
	"context"
	"fmt"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/server/slowdisk"
	"fenmark.example/fenmark/internal/sim/driver"
)

// maxLateness is how long after its scheduled time an event may start.
const maxLateness = 500 * time.Millisecond

func (p *player) dispatchAction(action driver.Action) {
	switch action.Event.Type {
	case scenario.ReplicaKill, scenario.ReplicaPause, scenario.ReplicaDiskFull:
		signalledAt, err := p.getTime(), p.applyReplicaAction(action) // A kill also waits until the memory is freed, up to a second for a large replica.
		p.finishAction(action, err, signalledAt)
	case scenario.ReplicaPartition:
		for _, r := range p.relays {
			r.setBlocked(!p.driver.CanReach(r.from, r.to))
		}
		p.finishAction(action, nil, p.getTime())
	case scenario.ReplicaDelay:
		for _, r := range p.relays {
			r.delay.Store(int64(p.Scenario.GetSiteDelay(r.from, r.to) + p.driver.GetPeerDelay(r.from, r.to)))
		}
		p.finishAction(action, nil, p.getTime())
	case scenario.ReplicaDiskSlow:
		for index, replica := range p.replicas {
			p.finishAction(action, slowdisk.SetSyncTime(replica.directory, p.driver.GetSyncTime(index)), p.getTime())
		}
	case scenario.ControllerKill, scenario.ControllerPause:
		p.controllerActions <- action
	default:
		p.plantActions <- action
	}
}

func (p *player) applyReplicaAction(action driver.Action) error {
	isPast := action.Due < p.startedAt
	for index, replica := range p.replicas {
		position := slices.Index(action.Replicas, index)
		if position < 0 {
			continue
		}
		disk := scenario.DiskKept
		if action.Disks != nil && !isPast {
			disk = action.Disks[position]
		}
		if err := replica.applyAction(action, disk); err != nil {
			return err
		}
	}
	if isPast {
		return nil
	}
	return p.reconcileReplicas()
}

// applyFleetActions runs outside the loop, because the fleet's calls can block.
func (p *player) applyFleetActions(ctx context.Context, actions <-chan driver.Action) {
	for {
		select {
		case <-ctx.Done():
			return
		case action := <-actions:
			if len(p.share.Substations) == 0 {
				continue
			}
			err := p.fleet.ApplyAction(action)
			finishedAt := p.getTime()
			p.postInput(func(p *player) { p.finishAction(action, err, finishedAt) })
		}
	}
}

func (p *player) finishAction(action driver.Action, err error, finishedAt time.Duration) {
	if lateness := finishedAt - action.Due; !action.End && action.Due >= p.startedAt {
		p.resources.MaxLatenessS = max(p.resources.MaxLatenessS, roundFigure(lateness.Seconds()))
		if err == nil && lateness > maxLateness {
			err = fmt.Errorf("it started %.2f s late, and the limit is %v; the machine may be overloaded", lateness.Seconds(), maxLateness)
		}
	}
	if err != nil && action.Index == driver.ImpliedIndex {
		p.reportFailure(fmt.Errorf("%s of switch %q: %w", action.Event.Type, action.Event.Switches[0], err))
	} else if err != nil {
		p.reportFailure(fmt.Errorf("events[%d] (%s): %w", action.Index, action.Event.Type, err))
	}
}
