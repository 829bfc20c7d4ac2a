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
