package replica

import (
	"slices"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/supervisor"
	"fenmark.example/fenmark/internal/supervisor/execute"
	"fenmark.example/fenmark/internal/supervisor/migrate"
)

type modelRequest struct {
	id     uint64
	caller Caller
	supervisor.ModelRequest
}

// GetModelVersion returns the committed model, and whether this replica can prove it fresh.
func (r *Replica) GetModelVersion(now time.Duration) (version migrate.Version, isFresh bool) {
	r.now = now
	return r.supervisor.GetModelVersion(), r.isServing()
}

// HandleModelRequest is HandleRequest for a change of the model.
func (r *Replica) HandleModelRequest(now time.Duration, id uint64, caller Caller, request supervisor.ModelRequest) {
	r.now, r.inputsPending = now, true
	r.requests.models = append(r.requests.models, modelRequest{id, caller, request})
}

// GetActiveLeader returns nil unless this replica leads and may propose. A Leader
// that has proposed a model is suspended, since its indexes refer to the earlier one.
func (r *Replica) GetActiveLeader() *execute.Leader {
	if r.supervisor.Leader == r.suspendedLeader {
		return nil
	}
	return r.supervisor.Leader
}

// serveModelRequests follows the leader's Step, so that a model gets an entry to itself.
func (r *Replica) serveModelRequests() {
	for _, queued := range r.requests.models {
		if refusal := r.changeModel(queued); refusal != nil {
			r.respond(queued.id, nil, refusal)
		}
	}
	r.requests.models = nil
}

func (r *Replica) changeModel(q modelRequest) *fenmarkv1.Refusal {
	leader := r.GetActiveLeader()
	if q.caller.Role < fenmarkv1.Role_ROLE_ADMINISTRATOR {
		return supervisor.Refuse(fenmarkv1.Refusal_CODE_FORBIDDEN, "the role of %q does not allow a change of the model", q.caller.Name)
	} else if leader == nil {
		return r.refuseAsFollower()
	}
	q.IsReplicaMissing = slices.ContainsFunc(r.health.listReplicas(), func(peer *fenmarkv1.ReplicaHealth) bool { return !peer.Reachable || peer.DiskFull })
	entry, response, refusal := r.supervisor.ChangeModel(r.now, q.caller, q.ModelRequest, r.node.NextIndex())
	if entry == nil {
		// The answer rests on uncommitted state, so it waits for the entry that the next Flush proposes.
		answer := Response{ID: q.id, Refusal: refusal}
		if refusal == nil {
			answer.Message = response
		}
		r.deferResponse(q.id, classifyWrite(q.Options), func() Response { return answer })
		r.inputsPending = true
		return nil
	}
	index, err := r.node.Propose(entry)
	if err != nil {
		return supervisor.Refuse(fenmarkv1.Refusal_CODE_STALE, "the model could not be proposed: %v", err)
	}
	r.suspendedLeader = leader
	r.requests.deferred = append(r.requests.deferred, deferredResponse{index, func() Response { return Response{ID: q.id, Message: response} }, q.id, writeRequest})
	return nil
}
