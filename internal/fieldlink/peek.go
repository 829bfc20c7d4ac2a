package fieldlink

// PeekPayload returns the unauthenticated payload of a datagram, or nil. It is
// for observers that hold no key, and nothing may act on the result.
func PeekPayload(data []byte) []byte {
	_, payload, _ := splitDatagram(data)
	return payload
}
