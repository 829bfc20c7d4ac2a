package fieldlink

// PeekPayload returns the unauthenticated payload of a plain datagram, or nil. It is
// for observers that hold no key, and nothing may act on the result.
func PeekPayload(data []byte) []byte {
	if len(data) == 0 || data[0] != kindPlain {
		return nil
	}
	_, payload, _ := splitDatagram(data)
	return payload
}

// IsHeartbeat reports, without authentication, that a datagram for a replica is a report that can wait.
func IsHeartbeat(data []byte) bool {
	flags, _, ok := PeekReport(PeekPayload(data))
	return ok && flags.IsHeartbeat()
}

// Priority orders the datagrams that a controller forwards for others.
type Priority uint8

// The priorities, lowest first.
const (
	PriorityRoutine Priority = iota // a heartbeat or an acknowledgement
	PriorityPoll                    // a poll, or a reply with no change
	PriorityUrgent                  // a command, or a report of events or of a result
)

// PeekPriority returns, without authentication, the priority of a datagram between a replica and a controller.
// That of a replica's forward is the priority of the datagram inside.
func PeekPriority(data []byte) Priority {
	h, payload, err := splitDatagram(data)
	for err == nil && IsForward(data) {
		data = payload
		h, payload, err = splitDatagram(data)
	}
	var isUrgent, isPoll bool
	switch {
	case len(payload) == 0:
	case h.from.IsReplica():
		isPoll, isUrgent = peekDownlink(payload)
	default:
		flags, _, _ := PeekReport(payload)
		isPoll, isUrgent = flags.Has(FlagReply), flags.Has(GroupState|GroupCommand)
	}
	switch {
	case isUrgent:
		return PriorityUrgent
	case isPoll:
		return PriorityPoll
	}
	return PriorityRoutine
}
