package fieldlink

import (
	"crypto/subtle"
	"encoding/binary"
	"fmt"
)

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

// seal frames the payload that marshal writes into a buffer of the given size.
// It takes a function and not an interface, so the message stays on the stack.
func (k *linkKey) seal(from, to Address, size int, marshal func([]byte) (int, error)) Datagram {
	header := append(make([]byte, 0, maxHeaderBytes), formatVersion)
	for _, field := range []uint32{k.generation, uint32(from), uint32(to)} {
		header = binary.AppendUvarint(header, uint64(field))
	}
	data := make([]byte, len(header)+size, len(header)+size+tagBytes)
	if _, err := marshal(data[copy(data, header):]); err != nil {
		panic(fmt.Sprintf("fieldlink: marshal a payload for %v: %v", to, err)) // scalar fields always encode
	}
	sum := k.mac.computeSum(data)
	return Datagram{To: to, Data: append(data, sum[:tagBytes]...)}
}
