package fieldlink

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
)

// ComputeDigest identifies the keyring without revealing a secret. The result is never 0.
func (k *Keyring) ComputeDigest() uint64 {
	encoded, _ := json.Marshal(k) // Every field of a Keyring has a JSON form, and maps are written in sorted order.
	sum := sha256.Sum256(encoded)
	return binary.BigEndian.Uint64(sum[:]) | 1
}

// ListFingerprints identifies each secret without revealing it. Two keys share a
// fingerprint only if one cluster issued both, to one controller.
func (k ControllerKey) ListFingerprints() []uint64 {
	fingerprints := make([]uint64, len(k))
	for index, key := range k {
		sum := deriveKey(key.Secret[:], "fingerprint", 0, 0)
		fingerprints[index] = binary.BigEndian.Uint64(sum[:])
	}
	return fingerprints
}
