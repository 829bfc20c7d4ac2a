package fieldlink

import (
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"math"
)

// A wrapped peer key is the generation, as a varint, and the key XORed with a
// pad that is derived from the holder's secret and the peer's address. One pad
// only ever covers one key. If the holder's secret is of another generation, as
// beside a controller that was revoked, that one follows as a varint. The enclosing Downlink authenticates it.
const peerKeyBytes = 16

var errWrappedKey = errors.New("wrapped peer key is malformed or of a generation that this controller lacks")

// WrapPeerKey returns the key of the link between two controllers, encrypted
// for holder. It is nil if either controller is revoked.
func (e *ReplicaEndpoint) WrapPeerKey(holder, peer Address) []byte {
	generation := e.keys.findOldestGeneration(holder, peer)
	if generation == 0 {
		return nil
	}
	key := deriveKey(e.keys.getSaltedSecret(max(holder, peer), generation), "peer", uint32(min(holder, peer)), uint32(max(holder, peer)))
	wrapped := binary.AppendUvarint(make([]byte, 0, 1+peerKeyBytes), uint64(generation))
	own := GenerationKey{Generation: e.keys.findOldestGeneration(holder, holder)} // Every valid key file has it.
	if e.getLinkKey(holder).generation >= generation {                            // The holder has that generation too. Earlier releases unwrap under no other.
		own.Generation = generation
	}
	own.Secret = e.keys.deriveControllerSecret(holder, own.Generation)
	wrapped = append(wrapped, own.applyPad(peer, generation, key[:peerKeyBytes])...)
	if own.Generation != generation {
		wrapped = binary.AppendUvarint(wrapped, uint64(own.Generation))
	}
	return wrapped
}

func (k GenerationKey) applyPad(peer Address, keyGeneration uint32, key []byte) []byte {
	pad := deriveKey(k.Secret[:], "wrap", uint32(peer), keyGeneration-k.Generation)
	subtle.XORBytes(pad[:], pad[:], key)
	return pad[:peerKeyBytes]
}

func (k ControllerKey) unwrapPeerKey(peer Address, wrapped []byte) (linkKey, error) {
	generation, size := binary.Uvarint(wrapped)
	if size <= 0 || len(wrapped) < size+peerKeyBytes || generation > math.MaxInt32 {
		return linkKey{}, errWrappedKey
	}
	key, suffix, ownGeneration := wrapped[size:size+peerKeyBytes], wrapped[size+peerKeyBytes:], generation
	if len(suffix) > 0 {
		if ownGeneration, size = binary.Uvarint(suffix); size != len(suffix) {
			return linkKey{}, errWrappedKey
		}
	}
	for _, own := range k {
		if uint64(own.Generation) == ownGeneration {
			return linkKey{uint32(generation), newHMACKey(own.applyPad(peer, uint32(generation), key))}, nil
		}
	}
	return linkKey{}, errWrappedKey
}

// deriveUplinkKey returns the key of the link between a controller and the replicas.
func (k GenerationKey) deriveUplinkKey() linkKey {
	secret := deriveKey(k.Secret[:], "uplink", 0, 0)
	return linkKey{k.Generation, newHMACKey(secret[:])}
}
