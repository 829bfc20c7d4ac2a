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
// is a cache miss with thousands of links: see journal/field-link.md.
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
	var sum [sha256.Size]byte
	k.inner.resumeHash(&sum, message)
	k.outer.resumeHash(&sum, sum[:])
	return sum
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

// resumeHash sets sum to the SHA-256 of the block that gave m, followed by message.
// It pads the message itself (FIPS 180-4, 5.1.1), which saves the copies that Sum makes.
func (m *midstate) resumeHash(sum *[sha256.Size]byte, message []byte) {
	const lengthBytes = 8
	state := initialState
	*(*midstate)(state[len(stateMagic):]) = *m
	var tail [2 * sha256.BlockSize]byte
	wholeBytes := len(message) &^ (sha256.BlockSize - 1)
	restBytes := copy(tail[:], message[wholeBytes:])
	tail[restBytes] = 0x80
	tailBytes := (restBytes + lengthBytes + sha256.BlockSize) &^ (sha256.BlockSize - 1)
	binary.BigEndian.PutUint64(tail[tailBytes-lengthBytes:], 8*uint64(sha256.BlockSize+len(message)))

	digest := sha256.New()
	if err := digest.(encoding.BinaryUnmarshaler).UnmarshalBinary(state[:]); err != nil {
		panic(fmt.Sprintf("fieldlink: decode a SHA-256 state: %v", err))
	}
	if wholeBytes > 0 {
		digest.Write(message[:wholeBytes])
	}
	digest.Write(tail[:tailBytes])
	if _, err := digest.(encoding.BinaryAppender).AppendBinary(state[:0]); err != nil {
		panic(fmt.Sprintf("fieldlink: encode a SHA-256 state: %v", err))
	}
	*sum = [sha256.Size]byte(state[len(stateMagic):])
}

var initialState = [stateBytes]byte{'s', 'h', 'a', 3, stateBytes - 1: sha256.BlockSize}
