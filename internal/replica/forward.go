package replica

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/anypb"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/replica/relaypb"
)

// A replica whose log has diverged keeps that log for an operator to restore from, so
// it can never prove its own view. It forwards reads to the leader, which proves each.

// forwardedRead waits for the leader's answer. Its id is random, so that no answer to an earlier boot matches it.
type forwardedRead struct {
	id, requestID uint64
	deadline      time.Duration
}

func (r *Replica) canForwardRead() bool {
	return r.status.Diverged && r.status.Leader >= 0 && r.status.Leader != r.config.Index && len(r.forwardedReads) < maxWaitingReads
}

func (r *Replica) forwardRead(q request) {
	read := forwardedRead{r.random.Uint64(), q.id, r.now + proofTimeout}
	r.forwardedReads = append(r.forwardedReads, read)
	r.supervisor.Counters["read_forwarded"]++
	r.sendForwarded(r.status.Leader, kindForwardedRead, read.id, q.message)
}

// sendForwarded drops a message that cannot be encoded. Its read then times out.
func (r *Replica) sendForwarded(to int, kind byte, id uint64, message proto.Message) {
	if data, err := proto.Marshal(message); err == nil {
		r.sendToPeers(1<<to, kind, &relaypb.ForwardedRead{Id: id, TypeName: string(proto.MessageName(message)), Message: data})
	}
}

// handleForwarded takes a message of kindForwardedRead or kindForwardedAnswer.
func (r *Replica) handleForwarded(from int, kind byte, data []byte) {
	id, message, err := decodeForwarded(data)
	switch {
	case err != nil:
		r.supervisor.Counters["peer_message_malformed"]++
	case kind == kindForwardedRead:
		r.startRead(message, func(answer proto.Message, refusal *fenmarkv1.Refusal) {
			if refusal != nil {
				answer = refusal
			}
			r.sendForwarded(from, kindForwardedAnswer, id, answer)
		})
	default:
		if index := slices.IndexFunc(r.forwardedReads, func(read forwardedRead) bool { return read.id == id }); index >= 0 {
			refusal, _ := message.(*fenmarkv1.Refusal)
			r.respond(r.forwardedReads[index].requestID, message, refusal)
			r.forwardedReads, r.inputsPending = slices.Delete(r.forwardedReads, index, index+1), true
		}
	}
}

func decodeForwarded(data []byte) (id uint64, message proto.Message, err error) {
	var forwarded relaypb.ForwardedRead
	if err := forwarded.UnmarshalVTUnsafe(data); err != nil {
		return 0, nil, err
	}
	message, err = (&anypb.Any{TypeUrl: forwarded.TypeName, Value: forwarded.Message}).UnmarshalNew()
	return forwarded.Id, message, err
}

func (r *Replica) expireForwardedReads() {
	for r.now >= r.getForwardDeadline() {
		r.respond(r.forwardedReads[0].requestID, nil, RefuseAsStale(r.config.Index))
		r.forwardedReads = r.forwardedReads[1:]
	}
}

func (r *Replica) getForwardDeadline() time.Duration {
	if len(r.forwardedReads) == 0 {
		return never
	}
	return r.forwardedReads[0].deadline
}
