package replica

import (
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/supervisor"
	"fenmark.example/fenmark/internal/supervisor/execute"
	"fenmark.example/fenmark/internal/supervisor/modelchange"
)

type modelRequest struct {
	id     uint64
	caller Caller
	supervisor.ModelRequest
	// probeIndex, unless it is 0, is an entry that every replica must take before deadline.
	probeIndex uint64
	deadline   time.Duration
}

// replicaProbeTimeout is shorter than a client's attempt.
const replicaProbeTimeout = 1500 * time.Millisecond

// GetModelVersion returns the committed model, and whether this replica can prove it fresh.
func (r *Replica) GetModelVersion(now time.Duration) (version modelchange.Version, isFresh bool) {
	r.now = now
	return r.supervisor.GetModelVersion(), r.isServing()
}

// HandleModelRequest is HandleRequest for a change of the model.
func (r *Replica) HandleModelRequest(now time.Duration, id uint64, caller Caller, request supervisor.ModelRequest) {
	r.now, r.inputsPending = now, true
	r.requests.models = append(r.requests.models, modelRequest{id: id, caller: caller, ModelRequest: request})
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
	requests := r.requests.models
	r.requests.models = nil
	for _, queued := range requests {
		if r.awaitEveryReplica(&queued) {
			r.requests.models = append(r.requests.models, queued)
		} else if refusal := r.changeModel(queued); refusal != nil {
			r.respond(queued.id, nil, refusal)
		}
	}
}

// awaitEveryReplica reports whether q must wait. Only every replica together can replace the witnesses that a change removes.
func (r *Replica) awaitEveryReplica(q *modelRequest) bool {
	if r.GetActiveLeader() == nil || !r.supervisor.LosesWitnessQuorum(q.Change.Next.Model) {
		return false
	}
	if q.probeIndex == 0 {
		q.probeIndex, q.deadline, r.inputsPending = r.node.NextIndex(), r.now+replicaProbeTimeout, true
	}
	q.StrandsWitnesses = r.status.MinMatch < q.probeIndex
	return q.StrandsWitnesses && r.now < q.deadline
}

func (r *Replica) changeModel(q modelRequest) *fenmarkv1.Refusal {
	leader := r.GetActiveLeader()
	if q.caller.Role < fenmarkv1.Role_ROLE_ADMINISTRATOR {
		return supervisor.Refuse(fenmarkv1.Refusal_CODE_FORBIDDEN, "the role of %q does not allow a change of the model", q.caller.Name)
	} else if leader == nil {
		return r.refuseAsFollower()
	}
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
