package contact

import (
	"math"

	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
)

// maxGrantPeers bounds one side of a grant, so that a grant fits in a datagram.
// The supervisor alone isolates a segment with more boundary switches.
const maxGrantPeers = 20

// GetGrantVersion returns the version of the grant that the controller of sw should hold.
func GetGrantVersion(s *state.State, sw grid.SwitchIndex) uint64 {
	version := max(1, s.Policy().GrantVersion)
	if version == s.GetMaxGrantVersion() {
		return version
	}
	for _, segment := range s.Model.Switches[sw].Segments {
		if feeder := s.Model.Segments[segment].Feeder; feeder != grid.None {
			version = max(version, s.Feeder(feeder).GrantVersion)
		}
	}
	return version
}

// IsGrantOfLog reports that the grant of sw with version comes from the log of s, and not from lost entries.
func IsGrantOfLog(s *state.State, sw grid.SwitchIndex, version uint64) bool {
	return version <= GetGrantVersion(s, sw) && !s.IsIndexReused(version)
}

// isGrantMissing reports that the controller holds an older grant than the committed one.
func (m *Manager) isGrantMissing(sw grid.SwitchIndex) bool {
	c, link := &m.contacts[sw], m.Links.Link(sw)
	if highest := m.Committed.GetMaxGrantVersion(); c.maxGrantVersion != highest {
		c.grantVersion, c.maxGrantVersion = GetGrantVersion(m.Committed, sw), highest
	}
	return link.IsHeard() && link.Status.GrantVersion < c.grantVersion
}

// buildMissingGrant returns the committed grant if the controller lacks it, or nil.
func (m *Manager) buildMissingGrant(sw grid.SwitchIndex) *fieldpb.Grant {
	if !m.isGrantMissing(sw) {
		return nil
	}
	return &fieldpb.Grant{Version: GetGrantVersion(m.Committed, sw), From: m.buildGrantSide(sw, grid.From), To: m.buildGrantSide(sw, grid.To), ReportsIsolation: true}
}

func (m *Manager) buildGrantSide(sw grid.SwitchIndex, side grid.Side) *fieldpb.GrantSide {
	segment := m.Model.Switches[sw].Segments[side]
	boundary := m.Model.Segments[segment].Switches
	if m.Model.Segments[segment].Source != grid.None || len(boundary) > maxGrantPeers+1 || m.Model.Switches[sw].Across(segment) == segment {
		return nil
	}
	grant := &fieldpb.GrantSide{
		Segment: m.getGrantSegment(segment),
		Isolate: m.Committed.SwitchMode(sw) == state.Automatic && !m.Committed.IsSwitchTagged(sw) && !m.MayHaveLostTag(m.Committed, sw),
	}
	for _, peer := range boundary {
		device := &m.Model.Switches[peer]
		switch {
		case device.Across(segment) == segment || !device.Remote && device.NormallyOpen && !m.Committed.IsClosed(peer):
		case !device.Remote || m.Committed.Switch(peer).IndicatorBad:
			return nil
		case peer != sw:
			grant.Peers = append(grant.Peers, m.Field.GetPeer(sw, peer))
		}
	}
	return grant
}

// getGrantSegment names a segment by its lowest terminal, counted from 1. Unlike an
// index, that survives a change of the model, so old and new grants still agree.
func (m *Manager) getGrantSegment(segment grid.SegmentIndex) uint32 {
	lowest := math.MaxInt32
	for _, sw := range m.Model.Segments[segment].Switches {
		lowest = min(lowest, 2*m.Model.GetAddress(sw)+int(m.Model.Switches[sw].SideOf(segment)))
	}
	return uint32(lowest) + 1
}
