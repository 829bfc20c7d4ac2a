package fieldlink

import (
	"crypto/sha256"
	"encoding"
	"encoding/binary"
	"fmt"
)

// crypto/sha256 encodes its state as a magic string, the chaining value, the
// partial block and the byte count. Package hash keeps that encoding stable.
const (
	stateMagic = "sha\x03"
	stateBytes = len(stateMagic) + sha256.Size + sha256.BlockSize + 8
)

// midstate is the SHA-256 chaining value after one block.
type midstate [sha256.Size]byte

// hmacKey is an HMAC-SHA256 key (RFC 2104) with both padded key blocks already
// hashed. crypto/hmac holds the same state in five heap objects, each of which
// is a cache miss with thousands of links: see journal/simulation-speed.md.
type hmacKey struct{ inner, outer midstate }

func newHMACKey(secret []byte) hmacKey {
	const innerPad, outerPad = 0x36, 0x5c
	if len(secret) > sha256.BlockSize {
		sum := sha256.Sum256(secret)
		secret = sum[:]
	}
	return hmacKey{computeMidstate(secret, innerPad), computeMidstate(secret, outerPad)}
}

func (k *hmacKey) computeSum(message []byte) [sha256.Size]byte {
	inner := k.inner.resumeHash(message)
	return k.outer.resumeHash(inner[:])
}

func computeMidstate(secret []byte, pad byte) midstate {
	var block [sha256.BlockSize]byte
	copy(block[:], secret)
	for i := range block {
		block[i] ^= pad
	}
	digest := sha256.New()
	digest.Write(block[:])
	state, err := digest.(encoding.BinaryAppender).AppendBinary(make([]byte, 0, stateBytes))
	if err != nil {
		panic(fmt.Sprintf("fieldlink: encode a SHA-256 state: %v", err))
	}
	return midstate(state[len(stateMagic):])
}

// resumeHash returns the SHA-256 of the block that gave m, followed by message.
func (m *midstate) resumeHash(message []byte) (sum [sha256.Size]byte) {
	var state [stateBytes]byte
	copy(state[copy(state[:], stateMagic):], m[:])
	binary.BigEndian.PutUint64(state[stateBytes-8:], sha256.BlockSize)
	digest := sha256.New()
	if err := digest.(encoding.BinaryUnmarshaler).UnmarshalBinary(state[:]); err != nil {
		panic(fmt.Sprintf("fieldlink: decode a SHA-256 state: %v", err))
	}
	digest.Write(message)
	digest.Sum(sum[:0])
	return sum
}
