package replica

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/supervisor"
	"fenmark.example/fenmark/internal/util/planted"
)

// securingTimeout is how long a committed write waits to be secured. It is shorter than a client's attempt, so that the refusal arrives.
const securingTimeout = 1500 * time.Millisecond

// witnessOverdueTime is the wait for the witnesses after which the status names it, and reads no longer share it.
const witnessOverdueTime = time.Second

// unsecuredResponse rests on the committed write at version, which one old disk could still remove.
type unsecuredResponse struct {
	Response
	version  uint64
	deadline time.Duration
	// isAcknowledgement is false for a list or a refusal, which is sent at its deadline with a caveat.
	isAcknowledgement bool
}

// queueCommittedResponse sends the answer to a request of kind, or holds it until the writes on which it rests are secured.
func (r *Replica) queueCommittedResponse(response Response, kind requestKind) {
	held := unsecuredResponse{response, r.supervisor.Committed.GetReliedVersion(), r.now + securingTimeout, kind == writeRequest && response.Refusal == nil}
	// A write that changed nothing has no version, and rests on every earlier one.
	if write, hasVersion := response.Message.(interface{ GetVersion() uint64 }); held.isAcknowledgement && hasVersion {
		held.version = cmp.Or(write.GetVersion(), held.version)
	}
	if kind == dryRunRequest || held.version <= r.status.SecuredIndex || planted.IsActive(planted.AckBeforeSecured) {
		r.output.Responses = append(r.output.Responses, response)
	} else {
		r.requests.unsecured = append(r.requests.unsecured, held)
	}
}

// answerSecured sends the answers whose writes are secured, and those that have timed out.
func (r *Replica) answerSecured() {
	r.requests.unsecured = slices.DeleteFunc(r.requests.unsecured, func(held unsecuredResponse) bool {
		switch {
		case held.version <= r.status.SecuredIndex:
			r.output.Responses = append(r.output.Responses, held.Response)
		case r.now >= held.deadline || !held.isAcknowledgement && r.isSecuringOverdue():
			r.answerUnsecured(held)
		default:
			return false
		}
		return true
	})
}

func (r *Replica) answerUnsecured(held unsecuredResponse) {
	if held.isAcknowledgement {
		r.refuseUnsecured(held)
		return
	}
	if list, isList := held.Message.(*fenmarkv1.ListTagsResponse); isList {
		list.Unacknowledged = true
	} else {
		held.Refusal.Reason += " (the latest writes are not yet acknowledged)"
	}
	r.output.Responses = append(r.output.Responses, held.Response)
}

func (r *Replica) refuseUnsecured(held unsecuredResponse) {
	r.supervisor.Counters["write_unsecured"]++
	if response, _ := held.Message.(*fenmarkv1.WriteResponse); response.GetCancelled() {
		r.respond(held.ID, nil, supervisor.Refuse(fenmarkv1.Refusal_CODE_OUTCOME_UNKNOWN,
			"no write with this key has taken effect, but its cancellation is NOT yet acknowledged: %s, then cancel it again", r.describeUnsecuredCause()))
		return
	}
	refusal := supervisor.Refuse(fenmarkv1.Refusal_CODE_OUTCOME_UNKNOWN,
		"the write is committed and in effect at version %d, but NOT yet acknowledged, since the loss of one disk could undo it: %s, "+
			"then repeat the write with the same idempotency key", held.version, r.describeUnsecuredCause())
	refusal.CommittedVersion = held.version
	r.respond(held.ID, nil, refusal)
}

// describeUnsecuredCause returns why a committed entry is not secured, and the way out.
func (r *Replica) describeUnsecuredCause() string {
	cause := "a replica lags"
	if index := bits.TrailingZeros32(r.status.Group.GetMembers() &^ r.relay.getReachableMask()); index < r.config.Count {
		cause = fmt.Sprintf("replica %d is unreachable", index)
	}
	return cause + " and too few witness controllers have answered; bring back every replica or repair the radio"
}

func (r *Replica) isSecuringOverdue() bool {
	leader := r.GetActiveLeader()
	return leader != nil && leader.HasAwaitedWitnessesFor(witnessOverdueTime)
}

// describeSecuringObstacle returns why this leader has acknowledged nothing for witnessOverdueTime, or "".
func (r *Replica) describeSecuringObstacle() string {
	if !r.isSecuringOverdue() {
		return ""
	}
	obstacle := "writes take effect but are not acknowledged: " + r.describeUnsecuredCause()
	if policy := r.supervisor.Committed.Policy(); policy.EntriesLost && !policy.LossAccepted {
		obstacle += "; a witness that shows a lost entry does not count until `fenmark closing resume` accepts that " +
			"loss, so first look for a replica with the problem `log kept`"
	}
	return obstacle
}
