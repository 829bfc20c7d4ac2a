package radio

import (
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// The directions of an uplink. Up is toward the replicas.
const (
	Up = iota
	Down
)

// link is one direction of a controller's uplink, or of a pair of controllers.
type link struct {
	// delay and isLosing are the latest draw, which holds before drawExpiry.
	drawExpiry, delay time.Duration
	lastArrival       time.Duration
	isLosing          bool
}

type peerLink struct {
	link
	to fieldlink.Address
}

// getPeerLink returns the link to a peer, which it adds on first use.
func (c *controller) getPeerLink(to fieldlink.Address) *link {
	for index := range c.peerLinks {
		if c.peerLinks[index].to == to {
			return &c.peerLinks[index].link
		}
	}
	c.peerLinks = append(c.peerLinks, peerLink{to: to})
	return &c.peerLinks[len(c.peerLinks)-1].link
}

// crossLink returns when a datagram that l is given at time now arrives, or false if it is lost.
func (r *Radio) crossLink(now time.Duration, l *link, s *substation, delay scenario.Delay) (time.Duration, bool) {
	if now >= l.drawExpiry || s.coherence == 0 {
		l.drawExpiry = now + s.coherence
		if l.isLosing = r.random.Float64() < s.Loss; !l.isLosing {
			l.delay = r.drawDelay(delay)
		}
	}
	if l.isLosing || s.coherence == 0 {
		return now + l.delay, !l.isLosing
	}
	l.lastArrival = max(l.lastArrival, now+l.delay)
	return l.lastArrival, true
}
