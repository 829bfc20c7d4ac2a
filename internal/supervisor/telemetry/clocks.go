package telemetry

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/supervisor/state"
)

// maxRemoteClocks bounds how many boots of other replicas are remembered.
const maxRemoteClocks = 32

// Shorten returns the least that one clock can advance while another advances by elapsed.
func Shorten(elapsed time.Duration) time.Duration { return elapsed - fieldlink.GetMaxDrift(elapsed) }

// Lengthen returns the most that one clock can advance while another advances by elapsed.
func Lengthen(elapsed time.Duration) time.Duration { return elapsed + fieldlink.GetMaxDrift(elapsed) }

// anchor states that the local clock read at least local when a remote clock read remote.
// Before it read checkedSince, that clock may have stood still unnoticed.
type anchor struct {
	clock                       uint32
	remote, local, checkedSince time.Duration
	isReplaced                  bool
}

func (a anchor) translate(remote time.Duration) time.Duration {
	return a.local + Shorten(remote-a.remote)
}

// Clocks turns a reading of any replica's clock into a lower bound on the local
// clock. A status that echoes the old leader's stamp therefore stays provably
// fresh at the new leader, with no further round trip to the controller.
type Clocks struct {
	// Local identifies this replica's clock.
	Local uint32
	// The local clock may have stood still before the local time CheckedSince, and every replica's before AllCheckedSince.
	CheckedSince, AllCheckedSince time.Duration
	// WallJumpedAt is the last local time at which the wall clock had gained, through a suspend or a step.
	WallJumpedAt time.Duration
	anchors      []anchor
}

// Relate records that the local clock read at least local when clock read remote, and that clock had then run since it read checkedSince.
func (c *Clocks) Relate(clock uint32, remote, local, checkedSince time.Duration) {
	related := anchor{clock: clock, remote: remote, local: local, checkedSince: checkedSince}
	for i, known := range c.anchors {
		if known.clock == clock {
			if local >= known.translate(remote) || checkedSince != known.checkedSince || !c.IsChecked(known.local) {
				c.anchors[i] = related
			}
			return
		}
	}
	if len(c.anchors) == maxRemoteClocks {
		c.anchors = c.anchors[1:]
	}
	c.anchors = append(c.anchors, related)
}

// Translate returns a lower bound on the local time at which clock read stamp, or state.Never for an unknown clock. The bound
// holds if the local clock has run since datedFrom, which is state.Never if the remote clock may have stood still since stamp.
func (c *Clocks) Translate(clock uint32, stamp time.Duration) (local, datedFrom time.Duration) {
	if clock == c.Local {
		return stamp, stamp
	}
	for _, known := range slices.Backward(c.anchors) {
		if known.clock != clock {
			continue
		}
		if local = known.translate(stamp); stamp < known.checkedSince || c.AllCheckedSince > 0 && local < c.AllCheckedSince {
			return local, state.Never
		}
		return local, known.local
	}
	return state.Never, state.Never
}

// MarkReplaced records that the replica of clock has restarted. It cannot date a status that echoes its former clock.
func (c *Clocks) MarkReplaced(clock uint32) {
	for i, known := range c.anchors {
		c.anchors[i].isReplaced = known.isReplaced || known.clock == clock
	}
}

// IsReplaced reports whether MarkReplaced has been called for clock.
func (c *Clocks) IsReplaced(clock uint32) bool {
	return clock != c.Local && slices.ContainsFunc(c.anchors, func(known anchor) bool { return known.clock == clock && known.isReplaced })
}

// IsChecked reports that nothing suggests a stop of the local clock since the local time datedFrom, and that a peer would have noticed one.
func (c *Clocks) IsChecked(datedFrom time.Duration) bool {
	return datedFrom >= max(c.CheckedSince, c.AllCheckedSince)
}

// maxDetectionDelay is the longest time after a jump of the wall clock in which the cabinets are taken to show the same
// suspend. They show it only once the field is heard again.
const maxDetectionDelay = 10 * time.Minute

// GetRunningSince returns the local time from which nothing suggests a stop of the local clock.
func (c *Clocks) GetRunningSince() time.Duration {
	if c.WallJumpedAt > 0 && c.AllCheckedSince < c.WallJumpedAt+maxDetectionDelay {
		return max(c.CheckedSince, c.WallJumpedAt)
	}
	return max(c.CheckedSince, c.AllCheckedSince)
}
