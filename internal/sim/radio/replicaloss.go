package radio

import (
	"slices"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// ReplicaLoss drops a fraction of the datagrams between one replica and the collectors.
type ReplicaLoss struct {
	Replica  fieldlink.Address
	Links    Links
	Fraction float64
}

// NewReplicaFailure returns the failure of a replica_field_down event on its resolved replicas.
func NewReplicaFailure(e *scenario.Event, replicas []int) (failure Failure) {
	links := map[string]Links{scenario.DirectionBoth: LinkUp | LinkDown, scenario.DirectionIn: LinkUp, scenario.DirectionOut: LinkDown}
	for _, index := range replicas {
		failure.ReplicaLosses = append(failure.ReplicaLosses, ReplicaLoss{fieldlink.ReplicaAddress(index), links[e.Direction], e.GetLoss()})
	}
	return failure
}

func (r *Radio) endReplicaLosses(losses []ReplicaLoss) {
	for _, loss := range losses {
		if hold := slices.Index(r.replicaLosses, loss); hold >= 0 {
			r.replicaLosses = slices.Delete(r.replicaLosses, hold, hold+1)
		}
	}
}

// drawReplicaLoss reports whether a datagram on link is lost at end. Each hold draws for each datagram.
func (r *Radio) drawReplicaLoss(end fieldlink.Address, link Links) bool {
	return slices.ContainsFunc(r.replicaLosses, func(loss ReplicaLoss) bool {
		return loss.Replica == end && loss.Links&link != 0 && r.random.Float64() < loss.Fraction
	})
}
