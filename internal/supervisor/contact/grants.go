package contact

import (
	"math"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/zone"
)

// maxGrantPeers bounds one side of a grant, so that a grant fits in a datagram.
// The supervisor alone isolates a zone with more boundary switches.
const maxGrantPeers = 20

// GetGrantVersion returns the version of the grant that the controller of sw should hold.
func GetGrantVersion(s *state.State, sw grid.SwitchIndex) uint64 {
	version := max(1, s.Policy().GrantVersion)
	if version == s.GetMaxGrantVersion() {
		return version
	}
	for _, feeder := range s.Model.ListSwitchFeeders(sw) {
		if feeder != grid.None {
			version = max(version, s.Feeder(feeder).GrantVersion)
		}
	}
	return version
}

// IsGrantOfLog reports that the grant of sw with version comes from the log of s, and not from lost entries.
func IsGrantOfLog(s *state.State, sw grid.SwitchIndex, version uint64) bool {
	return version <= GetGrantVersion(s, sw) && !s.IsIndexReused(version)
}

// GetGrantSenseUS returns the sensing delay that grants state: the longest of any replica, in microseconds.
func GetGrantSenseUS(policy *statepb.Policy) (senseUS uint32) {
	for _, settings := range policy.ReplicaSettings {
		senseUS = max(senseUS, uint32(settings.SenseUs))
	}
	return senseUS
}

// higherVersion is a reported version above that of the committed grant. It comes from another cluster, from lost
// entries, or from a later leader. A commit of the entry at nextIndex, which follows the report, excludes the last.
type higherVersion struct {
	version, nextIndex uint64
	boot               uint32
}

func (m *Manager) getCommittedGrantVersion(sw grid.SwitchIndex) uint64 {
	c := m.getContact(sw)
	if highest := m.Committed.GetMaxGrantVersion(); c.maxGrantVersion != highest {
		c.grantVersion, c.maxGrantVersion = GetGrantVersion(m.Committed, sw), highest
	}
	return c.grantVersion
}

// observeGrantVersion compares the newest status of sw with the committed grant.
func (m *Manager) observeGrantVersion(sw grid.SwitchIndex) {
	c, status := m.getContact(sw), &m.Links.Link(sw).Status
	switch version := status.GetHighestGrantVersion(); {
	case version <= m.getCommittedGrantVersion(sw):
		c.higherVersion = nil
	case c.higherVersion == nil || c.higherVersion.version != version || c.higherVersion.boot != status.Boot:
		c.higherVersion = &higherVersion{version: version, nextIndex: m.Draft.Version, boot: status.Boot}
	}
	m.scheduleGrant(sw)
}

// hasForeignVersion reports that the controller holds a version that this log provably never issued.
// While entries are known to be lost, that version is kept, since it may stand for a lost tag.
func (m *Manager) hasForeignVersion(sw grid.SwitchIndex) bool {
	higher := m.getContact(sw).higherVersion
	return higher != nil && m.Committed.Version >= higher.nextIndex && higher.version > m.getCommittedGrantVersion(sw) && !m.Draft.Policy().EntriesLost
}

// isGrantMissing reports that the controller lacks the committed grant, and that this replica has the keyring to build it.
func (m *Manager) isGrantMissing(sw grid.SwitchIndex) bool {
	link := m.Links.Link(sw)
	return link.IsHeard() && (link.Status.GrantVersion < m.getCommittedGrantVersion(sw) || m.hasForeignVersion(sw)) &&
		m.Committed.Policy().KeyringDigest == m.Field.GetKeyringDigest()
}

// announceGrants schedules the grants whose version entry raises.
func (m *Manager) announceGrants(entry *statepb.Entry) {
	previous := m.announcedGrantVersion
	if m.announcedGrantVersion = m.Committed.GetMaxGrantVersion(); m.announcedGrantVersion == previous {
		return
	}
	if entry.Policy.GetGrantVersion() > previous {
		for _, sw := range m.Model.Controllers {
			m.scheduleGrant(sw)
		}
		return
	}
	for _, feeder := range entry.Feeders {
		if feeder.GrantVersion <= previous {
			continue
		}
		for _, segment := range m.Model.Feeders[feeder.Index].Segments {
			for _, sw := range m.Model.Segments[segment].Switches {
				m.scheduleGrant(sw)
			}
		}
	}
}

// scheduleGrant has the next sweep poll a controller that has not been sent its committed grant. Each poll carries it.
func (m *Manager) scheduleGrant(sw grid.SwitchIndex) {
	if m.isGrantMissing(sw) && m.getContact(sw).sentGrantVersion != m.getCommittedGrantVersion(sw) {
		m.advanceOverdueTime(sw, m.now)
	}
}

// tripAnnouncementTimeout is how long a switch behind an adapter waits for the announcement of a trip if nothing
// recloses. With fieldlink.StartRenewalTimeout it stays within fieldlink.StartEvidenceTimeout.
const tripAnnouncementTimeout = 1500 * time.Millisecond

// getLockoutTimeout returns how long the grant of sw waits for an announced lockout, or 0 if it needs none.
// An adapter measures no sag, so only that announcement tells a trip from a false flag at a brief loss of the source.
func (m *Manager) getLockoutTimeout(sw grid.SwitchIndex) time.Duration {
	isAdapted := func(device *grid.Switch) bool { return device.LatchedFlags && device.Interlock == grid.InterlockStart }
	if device := &m.Model.Switches[sw]; m.Settings.MaxSequenceTime == 0 && isAdapted(device) &&
		(device.Feeder == grid.None || isAdapted(&m.Model.Switches[m.Model.Feeders[device.Feeder].Breaker])) {
		return tripAnnouncementTimeout
	}
	return m.Settings.MaxSequenceTime
}

// buildMissingGrant returns the committed grant if the controller lacks it, or nil.
func (m *Manager) buildMissingGrant(sw grid.SwitchIndex) *fieldpb.Grant {
	if !m.isGrantMissing(sw) {
		return nil
	}
	grant := &fieldpb.Grant{
		Version: m.getCommittedGrantVersion(sw), From: m.buildGrantSide(sw, grid.From), To: m.buildGrantSide(sw, grid.To),
		SenseUs: new(GetGrantSenseUS(m.Committed.Policy())), ReportsIsolation: true,
		MaxSequenceMs:     uint32(m.getLockoutTimeout(sw).Milliseconds()),
		BatteryMs:         uint64(m.Model.Switches[sw].BatteryS * 1000),
		LacksIndicator:    m.Model.Switches[sw].Indicator == grid.IndicatorNone,
		HasStartInterlock: m.Model.Switches[sw].Interlock == grid.InterlockStart,
		// A recloser in a loop that a person has closed is nobody's peer, so only that wait is always safe. It misses
		// the time limit for isolation with no majority. Real devices, which all have latched flags, take the wait.
		AwaitsSequenceEnd: m.Model.Switches[sw].LatchedFlags,
	}
	if higher := m.getContact(sw).higherVersion; m.hasForeignVersion(sw) {
		grant.Replaces = &fieldpb.ForeignVersion{Version: higher.version, Boot: higher.boot}
	}
	return grant
}

// findGrantBoundary returns the boundary of the zone on one side of sw, or nil if that zone's controllers cannot locate
// a fault in it. A zone that is partly live yields no evidence, since only a dead side reports a loss of voltage.
func (m *Manager) findGrantBoundary(sw grid.SwitchIndex, side grid.Side) []zone.Terminal {
	z := m.Committed.Laterals.FindZone(m.Model, m.Committed.IsClosed, m.Model.Switches[sw].Segments[side])
	hasBadIndicator := func(t zone.Terminal) bool { return m.Committed.Switch(t.Switch).IndicatorBad }
	headsFeeder := func(joint grid.SwitchIndex) bool { return m.Model.Switches[joint].Heads != grid.None }
	if !slices.Contains(z.Boundary, zone.Terminal{Switch: sw, Side: side}) || len(z.Boundary) > maxGrantPeers+1 ||
		slices.ContainsFunc(z.Boundary, hasBadIndicator) || slices.ContainsFunc(z.Joints, headsFeeder) {
		return nil
	}
	return z.Boundary
}

// buildGrantSide returns the grant of sw for the zone on one side, or nil if findGrantBoundary finds none.
func (m *Manager) buildGrantSide(sw grid.SwitchIndex, side grid.Side) *fieldpb.GrantSide {
	boundary := m.findGrantBoundary(sw, side)
	if boundary == nil {
		return nil
	}
	grant := &fieldpb.GrantSide{
		Segment: m.getZoneID(boundary),
		Isolate: m.Committed.SwitchMode(sw) == state.Automatic && !m.Committed.IsSwitchTagged(sw) &&
			!m.MayHaveLostTag(m.Committed, sw) &&
			(m.Model.Switches[sw].Interlock != grid.InterlockStart || !m.Committed.BordersLoopFeeder(sw)),
	}
	for _, peer := range boundary {
		if peer.Switch != sw {
			grant.Peers = append(grant.Peers, m.Field.GetPeer(sw, peer.Switch))
		}
	}
	return grant
}

// getZoneID names a zone by the lowest terminal of its boundary, counted from 1. Unlike an
// index, that survives a change of the model, so old and new grants still agree.
func (m *Manager) getZoneID(boundary []zone.Terminal) uint32 {
	lowest := math.MaxInt32
	for _, terminal := range boundary {
		lowest = min(lowest, 2*m.Model.GetAddress(terminal.Switch)+int(terminal.Side))
	}
	return uint32(lowest) + 1
}
