package fieldlink

import "crypto/subtle"

// linkKey is the key of one link. The zero value, of generation 0, is no key.
type linkKey struct {
	generation uint32
	mac        hmacKey
}

func (k *linkKey) verifyTag(data []byte) bool {
	end := len(data) - tagBytes
	sum := k.mac.computeSum(data[:end])
	return subtle.ConstantTimeCompare(sum[:tagBytes], data[end:]) == 1
}

// seal frames payload, which it does not retain.
func (k *linkKey) seal(kind byte, from, to Address, payload []byte) Datagram {
	header := append(make([]byte, 0, maxHeaderBytes), kind)
	header = appendUvarints(header, uint64(k.generation), uint64(from), uint64(to))
	data := append(append(make([]byte, 0, len(header)+len(payload)+tagBytes), header...), payload...)
	sum := k.mac.computeSum(data)
	return Datagram{To: to, Data: append(data, sum[:tagBytes]...)}
}
