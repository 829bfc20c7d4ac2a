package fieldlink

// A detour takes a datagram through a neighbour's uplink, whose delay and loss are independent of the
// direct one's. The first hop is a forward, which only a replica or a granted peer can seal. The second is
// an envelope, which needs no tag. The datagram inside stays sealed end to end, so the neighbour can only drop or delay it.

// MaxNearDetours is the highest Schedule.DetourCount at which detours pass through only one controller. Above it, some pass through two.
const MaxNearDetours = 3

// IsForward reports whether the payload of a datagram that Open has accepted is a datagram to pass on.
func IsForward(data []byte) bool { return data[0] == kindForward }

// BuildEnvelope returns the datagram that carries payload, a sealed datagram, over the last hop to its receiver.
func BuildEnvelope(from, to Address, payload []byte) Datagram {
	data := append(make([]byte, 0, maxHeaderBytes+len(payload)), kindEnvelope)
	return Datagram{To: to, Data: append(appendUvarints(data, 0, uint64(from), uint64(to)), payload...)}
}

// UnpackDatagram returns the datagram in data if that is an envelope, and otherwise data itself.
func UnpackDatagram(data []byte) []byte {
	if len(data) > 0 && data[0] == kindEnvelope {
		if _, inner, err := splitDatagram(data); err == nil {
			return inner
		}
	}
	return data
}

// SealForward returns the datagram that has the controller via pass inner on to its receiver.
func (e *ReplicaEndpoint) SealForward(via Address, inner []byte) Datagram {
	return e.seal(kindForward, via, inner)
}

// SealForward returns the datagram that has the peer via pass inner on to a replica, or false if there is no link to via.
func (e *ControllerEndpoint) SealForward(via Address, inner []byte) (Datagram, bool) {
	return e.sealForPeer(kindForward, via, inner)
}
