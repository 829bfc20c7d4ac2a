package radio

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// Links is a set of a controller's links.
type Links uint8

// The links of a controller.
const (
	LinkUp Links = 1 << iota
	LinkDown
	LinkPeers
)

// Effect is what a failure does to some links of a controller.
type Effect struct {
	Links Links
	// Drop discards every datagram. Delay postpones its arrival, and
	// ReplayDelay delivers it again that much later.
	Drop               bool
	Delay, ReplayDelay time.Duration
}

// Failure is one hold of an effect on some controllers.
type Failure struct {
	Switches []grid.SwitchIndex
	Effect   Effect
	// ReplicaLosses are at the replicas' end of the uplinks.
	ReplicaLosses []ReplicaLoss
}

// NewFailure returns the failure of a validated event, or false if the event
// does not concern the radio.
func NewFailure(model *grid.Model, e *scenario.Event) (Failure, bool) {
	effect := Effect{Links: LinkUp | LinkDown}
	switch e.Direction {
	case scenario.DirectionUp:
		effect.Links = LinkUp
	case scenario.DirectionDown:
		effect.Links = LinkDown
	}
	switch e.Type {
	case scenario.RadioDown:
		effect.Links, effect.Drop = LinkUp|LinkDown|LinkPeers, true
	case scenario.UplinkDown:
		effect.Drop = true
	case scenario.RadioDelay:
		effect.Delay = scenario.Seconds(e.DelayS)
	case scenario.RadioReplay:
		effect.Links, effect.ReplayDelay = effect.Links|LinkPeers, scenario.Seconds(e.DelayS)
	default:
		return Failure{}, false
	}
	return Failure{Switches: e.ResolveSwitches(model), Effect: effect}, true
}

// BeginEvent starts a validated event, or ignores it if it does not concern the radio.
func (r *Radio) BeginEvent(model *grid.Model, e *scenario.Event) {
	if failure, ok := NewFailure(model, e); ok {
		r.BeginFailure(failure)
	}
}

// EndEvent ends an event that BeginEvent started.
func (r *Radio) EndEvent(model *grid.Model, e *scenario.Event) {
	if failure, ok := NewFailure(model, e); ok {
		r.EndFailure(failure)
	}
}

// BeginFailure adds one hold. Of overlapping delays, the longest applies.
func (r *Radio) BeginFailure(failure Failure) {
	r.replicaLosses = append(r.replicaLosses, failure.ReplicaLosses...)
	for _, index := range failure.Switches {
		r.getController(int(index)).failures = append(r.getController(int(index)).failures, failure.Effect)
		r.hasFailures[index] = true
	}
}

// EndFailure removes one hold that BeginFailure added.
func (r *Radio) EndFailure(failure Failure) {
	r.endReplicaLosses(failure.ReplicaLosses)
	for _, index := range failure.Switches {
		c := r.getController(int(index))
		if hold := slices.Index(c.failures, failure.Effect); hold >= 0 {
			c.failures = slices.Delete(c.failures, hold, hold+1)
		}
		r.hasFailures[index] = len(c.failures) > 0
	}
}

func classifyLink(from, to fieldlink.Address) Links {
	switch {
	case to.IsReplica():
		return LinkUp
	case from.IsReplica():
		return LinkDown
	}
	return LinkPeers
}

// combineEffects returns the joint effect of one end's failures on a link.
func (r *Radio) combineEffects(end fieldlink.Address, link Links) (joint Effect) {
	if end.IsReplica() || !r.hasFailures[end.Index()] {
		return joint
	}
	for _, effect := range r.getController(end.Index()).failures {
		if effect.Links&link != 0 {
			joint.Drop = joint.Drop || effect.Drop
			joint.Delay, joint.ReplayDelay = max(joint.Delay, effect.Delay), max(joint.ReplayDelay, effect.ReplayDelay)
		}
	}
	return joint
}

// applyFailures sets the packet's extra delays, and reports whether it can be sent.
func (r *Radio) applyFailures(p *packet) bool {
	link := classifyLink(p.from, p.to)
	sender, receiver := r.combineEffects(p.from, link), r.combineEffects(p.to, link)
	p.extraDelay, p.replayDelay = max(sender.Delay, receiver.Delay), max(sender.ReplayDelay, receiver.ReplayDelay)
	return !sender.Drop && !receiver.Drop && !r.drawReplicaLoss(p.from, link)
}

// CanReceive reports whether a datagram that arrives now reaches its receiver.
// The addresses must come from ParseHeader.
func (r *Radio) CanReceive(from, to fieldlink.Address) bool {
	link := classifyLink(from, to)
	return !r.combineEffects(to, link).Drop && !r.drawReplicaLoss(to, link)
}
