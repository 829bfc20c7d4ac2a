package controller

import (
	"time"

	"fenmark.example/fenmark/internal/switchio"
)

// In a storm, the leader has a few switches of each long feeder open whenever a fault cuts their
// supply. The first closes then test short sections, so a hidden fault delays only its own.

// sectionalizeDeadline is how long after the loss of voltage such an open may start.
const sectionalizeDeadline = 100 * time.Millisecond

// renewSectionalizing follows the leader's newest Downlink. The lease is short, since a
// switch that opens out of contact would keep the load behind it dead.
func (c *Controller) renewSectionalizing(now time.Duration, isRequested bool) {
	c.isolation.sectionalizeUntil = 0
	if isRequested {
		c.isolation.sectionalizeUntil = now + c.getHeartbeat()*5/2
	}
}

// observeFaultedLoss decides whether to sectionalize. A fault sags the voltage before protection cuts it, and a transfer or a crew does not.
func (c *Controller) observeFaultedLoss(now time.Duration, previous *switchio.Reading) {
	s := &c.sensor
	if now < c.isolation.sectionalizeUntil && s.SagCount != previous.SagCount && previous.Terminals[fromSide].Live && c.hasAuthority(now, fromSide) {
		c.isolation.isSectionalizeDue = true
	}
}

// sectionalize starts the open that observeFaultedLoss has decided. Its result also reports the loss of voltage.
func (c *Controller) sectionalize(now time.Duration) {
	if !c.isolation.isSectionalizeDue {
		return
	}
	c.isolation.isSectionalizeDue = false
	if !c.canOpenAlone() || !c.hasAuthority(now, fromSide) {
		return
	}
	c.counters.add(sectionalizingOpens)
	c.logger.Debug("sectionalizing under grant")
	c.actuate(&switchio.Request{OnlyIfDead: true, Deadline: c.sensor.Terminals[fromSide].LossTime + sectionalizeDeadline, Cause: switchio.CauseGrant})
	c.uplink.eventAt = now + c.pacing.Retry
}
