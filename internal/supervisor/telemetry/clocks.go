package telemetry

import (
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
)

// maxRemoteClocks bounds how many boots of other replicas are remembered.
const maxRemoteClocks = 32

// Shorten returns the least that one clock can advance while another advances by elapsed.
func Shorten(elapsed time.Duration) time.Duration { return elapsed - fieldlink.GetMaxDrift(elapsed) }

// Lengthen returns the most that one clock can advance while another advances by elapsed.
func Lengthen(elapsed time.Duration) time.Duration { return elapsed + fieldlink.GetMaxDrift(elapsed) }

// anchor states that the local clock read at least local when a remote clock read remote.
type anchor struct {
	clock         uint32
	remote, local time.Duration
}

func (a anchor) translate(remote time.Duration) time.Duration {
	return a.local + Shorten(remote-a.remote)
}

// Clocks turns a reading of any replica's clock into a lower bound on the local
// clock. A status that echoes the old leader's stamp therefore stays provably
// fresh at the new leader, with no further round trip to the controller.
type Clocks struct {
	// Local identifies this replica's clock.
	Local   uint32
	anchors []anchor
}

// Relate records that the local clock read at least local when clock read remote.
func (c *Clocks) Relate(clock uint32, remote, local time.Duration) {
	for i, known := range c.anchors {
		if known.clock == clock {
			if local >= known.translate(remote) {
				c.anchors[i] = anchor{clock, remote, local}
			}
			return
		}
	}
	if len(c.anchors) == maxRemoteClocks {
		c.anchors = c.anchors[1:]
	}
	c.anchors = append(c.anchors, anchor{clock, remote, local})
}

// Translate returns a lower bound on the local time at which clock read stamp.
func (c *Clocks) Translate(clock uint32, stamp time.Duration) (local time.Duration, ok bool) {
	if clock == c.Local {
		return stamp, true
	}
	for i := len(c.anchors) - 1; i >= 0; i-- {
		if c.anchors[i].clock == clock {
			return c.anchors[i].translate(stamp), true
		}
	}
	return 0, false
}
