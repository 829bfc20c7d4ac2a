package driver

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/runfile/scenario"
)

// diskSeverity orders the disk states. Of overlapping kills, the last in this order applies.
var diskSeverity = []string{scenario.DiskKept, scenario.DiskTorn, scenario.DiskCorrupt, scenario.DiskOld, scenario.DiskEmpty}

// holdKey names one kind of failure of one replica or controller.
type holdKey struct {
	eventType string
	target    int
}

type hold struct {
	count int
	disk  string
}

type failures struct {
	leader  int // the last one observed
	holds   map[holdKey]hold
	inForce []Action // on replicas
}

// applyAction updates the failures in force, and returns the action with the targets that it changes.
func (f *failures) applyAction(action Action) Action {
	if action.End {
		f.inForce = slices.DeleteFunc(f.inForce, func(p Action) bool { return p.Index == action.Index })
	} else if len(action.Replicas) > 0 {
		f.inForce = append(f.inForce, action)
	}
	switch action.Event.Type {
	case scenario.ControllerKill, scenario.ControllerPause:
		action.Switches, action.Disks = countHolds(f, action, action.Switches)
	case scenario.ReplicaKill, scenario.ReplicaPause, scenario.ReplicaDiskFull:
		action.Replicas, action.Disks = countHolds(f, action, action.Replicas)
	}
	return action
}

func countHolds[Target ~int | ~int32](f *failures, action Action, targets []Target) (changed []Target, disks []string) {
	for _, target := range targets {
		key := holdKey{action.Event.Type, int(target)}
		h := f.holds[key]
		if action.End {
			h.count--
		} else {
			h.count++
		}
		if slices.Index(diskSeverity, action.Event.Disk) > slices.Index(diskSeverity, h.disk) {
			h.disk = action.Event.Disk
		}
		f.holds[key] = h
		if h.count == 0 {
			delete(f.holds, key)
			if h.disk != "" {
				disks = append(disks, h.disk)
			}
		}
		if h.count == 0 || h.count == 1 && !action.End {
			changed = append(changed, target)
		}
	}
	return changed, disks
}

// CanReach reports whether the partitions in force let replica from send to replica to.
func (d *Driver) CanReach(from, to int) bool {
	for _, partition := range d.failures.inForce {
		if partition.Event.Type != scenario.ReplicaPartition {
			continue
		}
		fromInside, toInside := slices.Contains(partition.Replicas, from), slices.Contains(partition.Replicas, to)
		direction := partition.Event.Direction
		if fromInside && !toInside && direction != scenario.DirectionIn || toInside && !fromInside && direction != scenario.DirectionOut {
			return false
		}
	}
	return true
}

// GetPeerDelay returns the sum of the delays in force that list replica from or replica to.
func (d *Driver) GetPeerDelay(from, to int) (delay time.Duration) {
	for _, action := range d.failures.inForce {
		if slices.Contains(action.Replicas, from) || slices.Contains(action.Replicas, to) {
			delay += scenario.Seconds(action.Event.DelayS)
		}
	}
	return delay
}

// GetSyncTime returns the longest sync time in force for a replica's disk.
func (d *Driver) GetSyncTime(replica int) (syncTime time.Duration) {
	for _, action := range d.failures.inForce {
		if slices.Contains(action.Replicas, replica) {
			syncTime = max(syncTime, scenario.Milliseconds(action.Event.SyncMS))
		}
	}
	return syncTime
}

// IsClockStopped reports whether a pause in force stops a replica's clock.
func (d *Driver) IsClockStopped(replica int) bool {
	return slices.ContainsFunc(d.failures.inForce, func(a Action) bool { return a.Event.ClockStopped && slices.Contains(a.Replicas, replica) })
}

// resolveReplicas turns selectors into distinct indexes. A "follower" is dropped if no running one is left.
func (d *Driver) resolveReplicas(selectors []scenario.ReplicaSelector) []int {
	var replicas []int
	for _, selector := range selectors {
		for replica := range d.Scenario.Replicas {
			if d.isSelected(selector, replica) && !slices.Contains(replicas, replica) {
				replicas = append(replicas, replica)
			}
		}
	}
	for _, selector := range selectors {
		for offset := 1; selector == scenario.Follower && offset < d.Scenario.Replicas; offset++ {
			replica := (d.failures.leader + offset) % d.Scenario.Replicas
			if d.failures.isRunning(replica) && !slices.Contains(replicas, replica) {
				replicas = append(replicas, replica)
				break
			}
		}
	}
	return replicas
}

// isSelected reports whether selector names replica. It is false for scenario.Follower.
func (d *Driver) isSelected(selector scenario.ReplicaSelector, replica int) bool {
	switch selector {
	case scenario.Leader:
		return replica == d.failures.leader
	case scenario.LeaderSite:
		return d.Scenario.GetSite(replica) == d.Scenario.GetSite(d.failures.leader)
	}
	return replica == int(selector)
}

func (f *failures) isRunning(replica int) bool {
	return f.holds[holdKey{scenario.ReplicaKill, replica}].count == 0 && f.holds[holdKey{scenario.ReplicaPause, replica}].count == 0
}
