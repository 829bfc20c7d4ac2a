package controller

import (
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
	"fenmark.example/fenmark/internal/switchio"
)

// In a storm, the leader has the ties and a few switches of each feeder open whenever a fault cuts their
// supply. The first closes then test short sections, so a hidden fault delays only its own.

// sectionalizeDeadline is how long after the loss of voltage such an open may start.
const sectionalizeDeadline = 100 * time.Millisecond

// renewSectionalizing follows the leader's newest Downlink. A delayed one gives a shorter lease.
func (c *Controller) renewSectionalizing(now time.Duration, m *fieldpb.Downlink) {
	c.isolation.sectionalizeUntil = 0
	if m.Sectionalize {
		delay := time.Duration(c.echo.getBoundMs(now)-m.StampMs) * time.Millisecond
		c.isolation.sectionalizeUntil = now - delay + fieldlink.GetSectionalizingLease(c.getHeartbeat())
	}
}

// observeFaultedLoss decides whether to sectionalize. A fault sags the voltage before protection cuts it, and a transfer or a crew does not.
func (c *Controller) observeFaultedLoss(now time.Duration, previous *switchio.Reading) {
	s := &c.sensor
	if now < c.isolation.sectionalizeUntil && !s.losses[fromSide].isWithoutSag && previous.Terminals[fromSide].Live && c.hasAuthorityOnEitherSide(now) {
		c.isolation.isSectionalizeDue = true
	}
}

// hasAuthorityOnEitherSide suffices, since a mode or a tag withdraws both. A side with an unusable peer has no grant.
func (c *Controller) hasAuthorityOnEitherSide(now time.Duration) bool {
	return c.hasAuthority(now, fromSide) || c.hasAuthority(now, toSide)
}

// sectionalize starts the open that observeFaultedLoss has decided. Its result also reports the loss of voltage.
func (c *Controller) sectionalize(now time.Duration) {
	if !c.isolation.isSectionalizeDue {
		return
	}
	c.isolation.isSectionalizeDue = false
	if !c.canOpenAlone() || !c.hasAuthorityOnEitherSide(now) {
		return
	}
	c.counters.add(sectionalizingOpens)
	c.logger.Debug("sectionalizing under grant")
	c.actuate(&switchio.Request{OnlyIfDead: true, Deadline: c.sensor.Terminals[fromSide].LossTime + c.sensor.senseTime + sectionalizeDeadline, Cause: switchio.CauseGrant})
	c.uplink.eventAt = now + c.pacing.Retry
}
