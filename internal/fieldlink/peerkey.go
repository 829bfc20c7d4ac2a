package fieldlink

import (
	"crypto/subtle"
	"encoding/binary"
	"errors"
)

// A wrapped peer key is the generation, as a varint, and the key XORed with a
// pad that is derived from the holder's secret and the peer's address. One pad
// only ever covers one key. The enclosing Downlink authenticates it.
const peerKeyBytes = 16

var errWrappedKey = errors.New("wrapped peer key is malformed or of a generation that this controller lacks")

// WrapPeerKey returns the key of the link between two controllers, encrypted
// for holder. It is deterministic, and nil if either controller is revoked.
func (e *ReplicaEndpoint) WrapPeerKey(holder, peer Address) []byte {
	generation := e.keys.findOldestGeneration(holder, peer)
	if generation == 0 {
		return nil
	}
	key := deriveKey(e.keys.Secrets[generation], "peer", uint32(min(holder, peer)), uint32(max(holder, peer)))
	wrapped := binary.AppendUvarint(make([]byte, 0, 1+peerKeyBytes), uint64(generation))
	return append(wrapped, applyPad(e.keys.deriveControllerSecret(holder, generation), peer, key[:peerKeyBytes])...)
}

func applyPad(holderSecret [32]byte, peer Address, key []byte) []byte {
	pad := deriveKey(holderSecret[:], "wrap", uint32(peer), 0)
	subtle.XORBytes(pad[:], pad[:], key)
	return pad[:peerKeyBytes]
}

func (k ControllerKey) unwrapPeerKey(peer Address, wrapped []byte) (linkKey, error) {
	generation, size := binary.Uvarint(wrapped)
	if size <= 0 || len(wrapped) != size+peerKeyBytes {
		return linkKey{}, errWrappedKey
	}
	for _, own := range k {
		if uint64(own.Generation) == generation {
			return linkKey{own.Generation, newHMACKey(applyPad(own.Secret, peer, wrapped[size:]))}, nil
		}
	}
	return linkKey{}, errWrappedKey
}

// deriveUplinkKey returns the key of the link between a controller and the replicas.
func (k GenerationKey) deriveUplinkKey() linkKey {
	secret := deriveKey(k.Secret[:], "uplink", 0, 0)
	return linkKey{k.Generation, newHMACKey(secret[:])}
}
