package fieldlink

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"fmt"
)

// linkKey is the key of one link. The zero value, of generation 0, is no key.
type linkKey struct {
	generation uint32
	secret     [sha256.Size]byte
}

// computeHMAC is HMAC-SHA256 (RFC 2104) for a 32-byte key. A cached crypto/hmac
// state for each link is five heap objects, whose cache misses cost more than
// the two compressions that it saves: see journal/field-link.md.
func computeHMAC(key *[sha256.Size]byte, message []byte) [sha256.Size]byte {
	const innerPad, outerPad = 0x3636363636363636, 0x5c5c5c5c5c5c5c5c
	var buffer [3 * sha256.BlockSize]byte // holds any status; a longer message goes to the heap
	writeKeyBlock := func(pad uint64) []byte {
		for i := 0; i < sha256.Size; i += 8 {
			binary.LittleEndian.PutUint64(buffer[i:], pad^binary.LittleEndian.Uint64(key[i:]))
			binary.LittleEndian.PutUint64(buffer[sha256.Size+i:], pad)
		}
		return buffer[:sha256.BlockSize]
	}
	inner := sha256.Sum256(append(writeKeyBlock(innerPad), message...))
	return sha256.Sum256(append(writeKeyBlock(outerPad), inner[:]...))
}

func (k *linkKey) verifyTag(data []byte) bool {
	end := len(data) - tagBytes
	sum := computeHMAC(&k.secret, data[:end])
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
	sum := computeHMAC(&k.secret, data)
	return Datagram{To: to, Data: append(data, sum[:tagBytes]...)}
}
