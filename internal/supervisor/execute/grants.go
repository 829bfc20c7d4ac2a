package execute

import (
	"math"

	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// maxGrantPeers bounds one side of a grant, so that a grant fits in a datagram.
// The supervisor alone isolates a segment with more boundary switches.
const maxGrantPeers = 20

// GetGrantVersion returns the version of the grant that the controller of sw should hold.
func GetGrantVersion(s *state.State, sw grid.SwitchIndex) uint64 {
	version := max(1, s.Policy().GrantVersion)
	for _, segment := range s.Model.Switches[sw].Segments {
		if feeder := s.Model.Segments[segment].Feeder; feeder != grid.None {
			version = max(version, s.Feeder(feeder).GrantVersion)
		}
	}
	return version
}

// getMissingGrant returns the committed grant if the controller reports an older one.
func (l *Leader) getMissingGrant(sw grid.SwitchIndex) *fieldpb.Grant {
	link, version := l.Links.Link(sw), GetGrantVersion(l.Committed, sw)
	if !link.IsHeard() || link.Status.GrantVersion >= version {
		return nil
	}
	return &fieldpb.Grant{
		Version: version, HeartbeatMs: uint32(l.getHeartbeatInterval(sw).Milliseconds()),
		From: l.buildGrantSide(sw, grid.From), To: l.buildGrantSide(sw, grid.To),
	}
}

func (l *Leader) buildGrantSide(sw grid.SwitchIndex, side grid.Side) *fieldpb.GrantSide {
	segment := l.model.Switches[sw].Segments[side]
	boundary := l.model.Segments[segment].Switches
	if l.model.Segments[segment].Source != grid.None || len(boundary) > maxGrantPeers+1 || l.model.Switches[sw].Across(segment) == segment {
		return nil
	}
	grant := &fieldpb.GrantSide{
		Segment: l.getGrantSegment(segment),
		Isolate: l.Committed.SwitchMode(sw) == state.Automatic && !l.Committed.IsSwitchTagged(sw),
	}
	for _, peer := range boundary {
		device := &l.model.Switches[peer]
		switch {
		case device.Across(segment) == segment || !device.Remote && device.NormallyOpen && !l.Committed.IsClosed(peer):
		case !device.Remote || l.Committed.Switch(peer).IndicatorBad:
			return nil
		case peer != sw:
			grant.Peers = append(grant.Peers, l.Field.GetPeer(sw, peer))
		}
	}
	return grant
}

// getGrantSegment names a segment by its lowest terminal, counted from 1. Unlike an
// index, that survives a change of the model, so old and new grants still agree.
func (l *Leader) getGrantSegment(segment grid.SegmentIndex) uint32 {
	lowest := math.MaxInt32
	for _, sw := range l.model.Segments[segment].Switches {
		lowest = min(lowest, 2*l.model.GetAddress(sw)+int(l.model.Switches[sw].SideOf(segment)))
	}
	return uint32(lowest) + 1
}

// reissueGrants raises the grant version of the feeders at sw. Each controller gets
// its new grant with the answer to its next heartbeat.
func (l *Leader) reissueGrants(sw grid.SwitchIndex) {
	for _, segment := range l.model.Switches[sw].Segments {
		if feeder := l.model.Segments[segment].Feeder; feeder != grid.None {
			l.draft.UpdateFeeder(feeder, func(record *statepb.Feeder) { record.GrantVersion = l.draft.Version })
		}
	}
}

// ReissueAllGrants raises every grant's version, for instance after a key rotation.
func (l *Leader) ReissueAllGrants() {
	l.draft.UpdatePolicy(func(policy *statepb.Policy) { policy.GrantVersion = l.draft.Version })
}
