package replica

import (
	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
	"fenmark.example/fenmark/internal/grid"
)

// A controller that the model no longer has may still be running. No mode or tag reaches it, so its grant must end.

func hasController(model *grid.Model, address int) bool {
	sw := model.FindSwitchAt(address)
	return sw != grid.None && model.Switches[sw].Remote
}

// revokeRemovedGrants revokes the grants of the controllers that earlier has, and the present model lacks.
func (r *Replica) revokeRemovedGrants(earlier *grid.Model) {
	for address := range earlier.GetAddressCount() {
		if hasController(earlier, address) {
			r.revokeGrantIfRemoved(address)
		}
	}
}

// revokeGrantIfRemoved has the leader send an empty grant to a removed controller.
func (r *Replica) revokeGrantIfRemoved(address int) {
	committed := r.supervisor.Committed
	if !r.status.Leading || address >= committed.Model.GetAddressCount() || hasController(committed.Model, address) {
		return
	}
	datagram := r.gateway.endpoint.Seal(fieldlink.ControllerAddress(address), r.BuildGrantRevocation())
	if datagram.Data != nil {
		r.output.Datagrams = append(r.output.Datagrams, datagram)
		r.supervisor.Counters["removed_controller_revoked"]++
	}
}

// BuildGrantRevocation returns an empty grant, or nil unless this replica has applied an entry of the present leader. A change of the model and a restore both raise the policy's grant version.
func (r *Replica) BuildGrantRevocation() *fieldlink.Downlink {
	if r.status.Leader < 0 || r.status.AppliedTerm != r.status.Term {
		return nil
	}
	return &fieldlink.Downlink{
		Clock: r.supervisor.Links.Clocks.Local, Stamp: r.now, WitnessTerm: r.status.Term, WitnessIndex: r.status.Applied,
		Grant: &fieldpb.Grant{Version: r.supervisor.Committed.Policy().GrantVersion},
	}
}
