package replica

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/replication"
)

// The last byte of a message between replicas tells its kind.
const (
	kindRaft byte = iota + 1
	kindRelayControl
	kindBusy
	kindHealth
	kindProbes
	kindRoutineRelay
	kindUrgentRelay
	kindDownlinks
	// kindSiteRelay is kindRoutineRelay for the receiver and the other replicas of its site.
	kindSiteRelay
	kindViewRequest
	kindViewReply
)

// ClassifyPeerMessage reports whether data holds relayed statuses, which a runtime
// may delay or drop under overload, and whether those are events and replies.
func ClassifyPeerMessage(data []byte) (isRelay, isUrgent bool) {
	isUrgent = bytes.HasSuffix(data, []byte{kindUrgentRelay})
	return isUrgent || bytes.HasSuffix(data, []byte{kindRoutineRelay}) || bytes.HasSuffix(data, []byte{kindSiteRelay}),
		isUrgent
}

// IsViewCheck reports whether data is a message between QueryServers, and whether it is a reply.
func IsViewCheck(data []byte) (isCheck, isReply bool) {
	isReply = bytes.HasSuffix(data, []byte{kindViewReply})
	return isReply || bytes.HasSuffix(data, []byte{kindViewRequest}), isReply
}

// EncodeBusyNotice returns the message that a runtime may send to the other replicas
// while a call on its Replica takes long. See replication.Node.ObserveBusy.
func EncodeBusyNotice() []byte { return []byte{kindBusy} }

// GetHeartbeatDeadline is replication.Node.GetHeartbeatDeadline.
func (r *Replica) GetHeartbeatDeadline() time.Duration { return r.node.GetHeartbeatDeadline() }

// sendToPeers sends message to the other replicas that have a bit in mask.
func (r *Replica) sendToPeers(mask uint32, kind byte, message interface{ MarshalVT() ([]byte, error) }) {
	data, err := message.MarshalVT()
	r.failure = cmp.Or(r.failure, err)
	r.sendData(mask, append(data, kind))
}

// sendData is sendToPeers for an encoded message.
func (r *Replica) sendData(mask uint32, data []byte) {
	channel := replication.ChannelControl
	switch data[len(data)-1] {
	case kindUrgentRelay:
		channel = replication.ChannelUrgentRelay
	case kindRoutineRelay, kindSiteRelay:
		channel = replication.ChannelRoutineRelay
	}
	for to := range r.config.Count {
		if to != r.config.Index && (mask&^r.config.RemovedMask)&(1<<to) != 0 {
			r.output.Messages = append(r.output.Messages, replication.Message{To: to, Data: data, Channel: channel})
		}
	}
}

// HandlePeer takes a message from the replica with index from.
func (r *Replica) HandlePeer(now time.Duration, from int, data []byte) {
	r.now = now
	switch last := len(data) - 1; {
	case from < 0 || from >= r.config.Count || last < 0:
		r.supervisor.Counters["peer_message_malformed"]++
	case data[last] == kindRaft:
		r.node.HandleMessage(now, from, data[:last])
	case data[last] == kindRoutineRelay || data[last] == kindUrgentRelay:
		r.queueReports(data[:last], from)
	case data[last] == kindSiteRelay:
		r.queueReports(data[:last], from)
		r.sendData(r.getSiteMask(r.config.Index), slices.Concat(data[:last], []byte{kindRoutineRelay}))
	case data[last] == kindRelayControl:
		r.relay.handleMessage(from, data[:last])
	case data[last] == kindHealth:
		r.health.handleMessage(from, data[:last])
	case data[last] == kindProbes:
		r.fieldCheck.handleMessage(from, data[:last])
	case data[last] == kindDownlinks:
		r.gateway.handleRouted(data[:last])
	case data[last] == kindBusy:
		r.node.ObserveBusy(now, from)
	default:
		r.supervisor.Counters["peer_message_unknown_kind"]++
	}
}

// ObserveTransfer is replication.Node.ObserveTransfer.
func (r *Replica) ObserveTransfer(from int) { r.node.ObserveTransfer(from) }
