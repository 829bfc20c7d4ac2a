package controller

import "fenmark.example/fenmark/internal/switchio"

// inhibit mirrors a grant that forbids isolation into the switch's register. The
// register outlives the controller's disk, so an old disk cannot bring back a revoked grant.
type inhibit struct {
	// effectiveVersion is the newest grant version that the register has been seen to cover.
	// Statuses report it, since a tag's confirmation rests on that.
	effectiveVersion uint64
	// requestedVersion is the grant version for which this boot last wrote the register.
	requestedVersion uint64
	// foreignVersion is a value of the register that the leader's log never issued, until it has been overwritten.
	foreignVersion uint64
}

// isInhibitUnknown reports that the register may have lost a revocation. Only a leader can then confirm the grant.
func (s *sensor) isInhibitUnknown() bool { return s.InhibitVersion == switchio.UnknownInhibitVersion }

// getInhibitVersion returns the revocation that the switch knows of, or 0.
func (s *sensor) getInhibitVersion() uint64 {
	if s.isInhibitUnknown() {
		return 0
	}
	return s.InhibitVersion
}

// isInhibited reports whether the switch knows of a revocation that is newer than the stored grant.
func (c *Controller) isInhibited() bool {
	return c.sensor.getInhibitVersion() > c.durable.grant.GetVersion()
}

func (c *Controller) isIsolationGranted() bool {
	return c.isolation.sides[fromSide].mayIsolate || c.isolation.sides[toSide].mayIsolate
}

// updateInhibit writes the register if it disagrees with the stored grant, and is either not newer or foreign.
func (c *Controller) updateInhibit() {
	version := c.durable.grant.GetVersion()
	expected := version
	if c.isIsolationGranted() {
		expected = 0
	}
	switch {
	case c.sensor.isInhibitUnknown() && (c.isolation.isGrantUnchecked || c.durable.grant == nil):
		c.inhibit.effectiveVersion = version
	case c.isInhibited() && c.sensor.InhibitVersion != c.inhibit.foreignVersion || c.sensor.InhibitVersion == expected:
		c.inhibit.effectiveVersion, c.inhibit.foreignVersion = version, 0
	case c.inhibit.requestedVersion != version:
		c.inhibit.requestedVersion = version
		c.output.Requests = append(c.output.Requests, switchio.Request{WritesInhibit: true, InhibitVersion: expected})
	}
}
