package replica

import (
	"fmt"
	"math/bits"
	"slices"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/supervisor"
)

// securingTimeout is how long a committed write waits to be secured. It is shorter than a client's attempt, so that the refusal arrives.
const securingTimeout = 1500 * time.Millisecond

// unsecuredResponse acknowledges the committed write at version, which one old disk could still remove.
type unsecuredResponse struct {
	Response
	version  uint64
	deadline time.Duration
}

// queueCommittedResponse sends response, or holds it until the write that it acknowledges is secured.
func (r *Replica) queueCommittedResponse(response Response) {
	var version uint64
	switch message := response.Message.(type) {
	case *fenmarkv1.WriteResponse:
		version = message.Version
	case *fenmarkv1.ChangeModelResponse:
		version = message.Version
	}
	if version <= r.status.SecuredIndex {
		r.output.Responses = append(r.output.Responses, response)
		return
	}
	r.requests.unsecured = append(r.requests.unsecured, unsecuredResponse{response, version, r.now + securingTimeout})
}

// answerSecured acknowledges the writes that are secured, and refuses those that have timed out.
func (r *Replica) answerSecured() {
	r.requests.unsecured = slices.DeleteFunc(r.requests.unsecured, func(held unsecuredResponse) bool {
		switch {
		case held.version <= r.status.SecuredIndex:
			r.output.Responses = append(r.output.Responses, held.Response)
		case r.now >= held.deadline:
			r.refuseUnsecured(held)
		default:
			return false
		}
		return true
	})
}

func (r *Replica) refuseUnsecured(held unsecuredResponse) {
	r.supervisor.Counters["write_unsecured"]++
	refusal := supervisor.Refuse(fenmarkv1.Refusal_CODE_OUTCOME_UNKNOWN,
		"the write is committed and in effect at version %d, but NOT yet acknowledged, since the loss of one disk could undo it: %s, "+
			"then repeat the write with the same idempotency key", held.version, r.describeUnsecuredCause())
	refusal.CommittedVersion = held.version
	r.respond(held.ID, nil, refusal)
}

// describeUnsecuredCause returns why a committed entry is not secured, and the way out.
func (r *Replica) describeUnsecuredCause() string {
	cause := "a replica lags"
	if index := bits.TrailingZeros32(^r.relay.getReachableMask()); index < r.config.Count {
		cause = fmt.Sprintf("replica %d is unreachable", index)
	}
	return cause + " and too few witness controllers have answered; bring back every replica or repair the radio"
}

// describeSecuringObstacle returns why this leader has acknowledged nothing for securingTimeout, or "".
func (r *Replica) describeSecuringObstacle() string {
	if leader := r.GetActiveLeader(); leader == nil || !leader.HasAwaitedWitnessesFor(securingTimeout) {
		return ""
	}
	return "writes take effect but are not acknowledged: " + r.describeUnsecuredCause()
}
