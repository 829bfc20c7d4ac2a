package controller

import (
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
)

// getGrantConflict returns what keeps the controller from following its grant. A
// leader that states no sensing delay could not decode it, and gets the zero value.
func (c *Controller) getGrantConflict() (conflict fieldlink.GrantConflict) {
	grant := c.durable.grant
	if grant == nil || grant.SenseUs == nil {
		return conflict
	}
	if c.isInhibited() {
		conflict.InhibitVersion = c.sensor.InhibitVersion
	}
	if ownUS := uint32(c.sensor.ownSenseTime.Microseconds()); ownUS > grant.GetSenseUs() {
		conflict.SenseUS = ownUS
	}
	return conflict
}

// adoptSenseTime uses the longer of the configured sensing delay and the grant's, and logs a difference.
func (c *Controller) adoptSenseTime() {
	s, grant := &c.sensor, c.durable.grant
	grantedTime := time.Duration(grant.GetSenseUs()) * time.Microsecond
	s.senseTime = max(s.ownSenseTime, grantedTime)
	if grant != nil && grant.SenseUs != nil && grantedTime != s.ownSenseTime {
		c.logger.Warn("--sense-ms differs from the cluster's settings.sense_ms; using the longer", "own", s.ownSenseTime, "cluster", grantedTime)
	}
}
