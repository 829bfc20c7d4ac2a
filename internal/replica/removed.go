package replica

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute"
	"fenmark.example/fenmark/internal/supervisor/state"
)

// A controller that the model no longer has may still be running. No mode or tag reaches it, so its grant must end.

// The interval between the polls of a removed controller doubles from minRevocationInterval, at most maxRevocationDoublings times.
const (
	minRevocationInterval  = 500 * time.Millisecond
	maxRevocationDoublings = 4
	// maxUnloggedAttempts bounds the polls of a controller whose switch was removed too.
	maxUnloggedAttempts = 12
)

// grantRevocations holds the removed controllers that leader polls.
type grantRevocations struct {
	leader  *execute.Leader
	pending []*grantRevocation
}

// grantRevocation is an empty grant that is repeated until the controller at address reports version or a later one.
type grantRevocation struct {
	address int
	version uint64
	// sw is the switch whose record names the controller, or grid.None.
	sw grid.SwitchIndex
	// neighbourAddresses take the detours in turn.
	neighbourAddresses []int
	attemptCount       int
	dueAt              time.Duration
	isAcknowledged     bool
	// isInPolicy keeps it after its last poll, so that a later report still clears it from the policy.
	isInPolicy bool
}

func hasController(model *grid.Model, address int) bool {
	sw := model.FindSwitchAt(address)
	return sw != grid.None && model.HasController(sw)
}

// revokeRemovedGrants revokes the grants of the controllers that earlier has, and the present model lacks.
func (r *Replica) revokeRemovedGrants(earlier *grid.Model) {
	for address := range earlier.GetAddressCount() {
		if hasController(earlier, address) && !hasController(r.Model(), address) && r.status.Leading {
			r.revokeGrantIfRemoved(address)
			r.revocations.pending = append(r.revocations.pending, &grantRevocation{
				address: address, version: r.supervisor.Committed.Policy().GrantVersion, sw: grid.None,
				neighbourAddresses: listNeighbourAddresses(earlier, earlier.FindSwitchAt(address)),
			})
		}
	}
}

// listNeighbourAddresses returns the addresses of the other controllers around the segments of sw, except a source's.
func listNeighbourAddresses(model *grid.Model, sw grid.SwitchIndex) (addresses []int) {
	for _, segment := range model.Switches[sw].Segments {
		for _, other := range model.Segments[segment].Switches {
			if other != sw && model.Switches[other].Remote && model.Segments[segment].Source == grid.None {
				addresses = append(addresses, model.GetAddress(other))
			}
		}
	}
	return addresses
}

// loadRevocations takes the logged removed controllers for a new leader. Each change of the model starts one.
func (r *Replica) loadRevocations(leader *execute.Leader) {
	var pending []*grantRevocation
	model, isLogged := r.Model(), map[int]bool{}
	for sw := range grid.SwitchIndex(len(model.Switches)) {
		if removed := leader.Draft().Switch(sw).RemovedController; removed != nil && removed.Address != state.UnknownAddress && !hasController(model, int(removed.Address)) {
			isLogged[int(removed.Address)] = true
			pending = append(pending, &grantRevocation{address: int(removed.Address), version: removed.Version, sw: sw, neighbourAddresses: listNeighbourAddresses(model, sw)})
		}
	}
	neighbourAddresses := map[int][]int{}
	for _, revocation := range r.revocations.pending {
		neighbourAddresses[revocation.address] = revocation.neighbourAddresses
	}
	for _, removed := range leader.Draft().Policy().RemovedControllers {
		address := int(removed.Address)
		isLogged[address] = true
		pending = append(pending, &grantRevocation{address: address, version: removed.Version, sw: grid.None, neighbourAddresses: neighbourAddresses[address], isInPolicy: true})
	}
	for _, revocation := range r.revocations.pending {
		if revocation.sw = grid.None; !isLogged[revocation.address] && !hasController(model, revocation.address) {
			pending = append(pending, revocation)
		}
	}
	r.revocations = grantRevocations{leader, pending}
}

// advanceRevocations logs the acknowledged revocations, and repeats those that are due. It must follow leader.Begin.
func (r *Replica) advanceRevocations(leader *execute.Leader) {
	if r.revocations.leader != leader {
		r.loadRevocations(leader)
	}
	for _, revocation := range r.revocations.pending {
		switch {
		case revocation.isAcknowledged && revocation.sw != grid.None:
			leader.ClearRemovedController(revocation.sw)
		case revocation.isAcknowledged:
			leader.ClearRemovedAddress(uint32(revocation.address), revocation.version)
		case r.now >= revocation.dueAt && (revocation.sw != grid.None || revocation.attemptCount < maxUnloggedAttempts):
			r.pollRemovedController(revocation)
		}
	}
	r.revocations.pending = slices.DeleteFunc(r.revocations.pending, func(revocation *grantRevocation) bool {
		if revocation.sw == grid.None {
			return revocation.isAcknowledged || !revocation.isInPolicy && revocation.attemptCount >= maxUnloggedAttempts
		}
		return leader.Draft().Switch(revocation.sw).RemovedController == nil
	})
}

// pollRemovedController sends the empty grant with a poll, directly and through one neighbour.
func (r *Replica) pollRemovedController(revocation *grantRevocation) {
	message, endpoint := r.BuildGrantRevocation(), r.gateway.endpoint
	if message == nil {
		return
	}
	message.Poll, message.UsesDetours = true, len(revocation.neighbourAddresses) > 0
	revocation.dueAt = r.now + minRevocationInterval<<min(revocation.attemptCount, maxRevocationDoublings)
	revocation.attemptCount++
	for _, datagram := range endpoint.SealInEachGeneration(fieldlink.ControllerAddress(revocation.address), message) {
		if r.output.Datagrams = append(r.output.Datagrams, datagram); !message.UsesDetours {
			continue
		}
		via := revocation.neighbourAddresses[revocation.attemptCount%len(revocation.neighbourAddresses)]
		if forward := endpoint.SealForward(fieldlink.ControllerAddress(via), datagram.Data); forward.Data != nil {
			r.output.Datagrams = append(r.output.Datagrams, forward)
		}
	}
}

// observeRemovedReport notes a report that shows an empty grant of this log, which the switch's inhibit register then covers too.
// An empty grant acknowledges no status, so the reports after it are full.
func (r *Replica) observeRemovedReport(encoded fieldlink.BatchedReport) {
	var report fieldlink.Report
	committed := r.supervisor.Committed
	if report.Decode(encoded.Payload, &fieldlink.Status{}) != nil || report.MayIsolate || report.Moving ||
		report.GrantVersion > committed.Policy().GrantVersion || committed.IsIndexReused(report.GrantVersion) {
		return
	}
	for _, revocation := range r.revocations.pending {
		if revocation.address == int(encoded.SenderIndex) && report.GrantVersion >= revocation.version {
			revocation.isAcknowledged, r.inputsPending = true, true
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
		SkippedTermCount: fieldlink.CountSkippedTerms(0, r.status.Term), // No witness of its receiver has been read.
		Grant:            &fieldpb.Grant{Version: r.supervisor.Committed.Policy().GrantVersion},
	}
}
