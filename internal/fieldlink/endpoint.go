package fieldlink

import (
	"errors"

	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
	"fenmark.example/fenmark/internal/util/prefetch"
)

// ReplicaEndpoint seals and opens a replica's datagrams. It is not safe for concurrent use.
type ReplicaEndpoint struct {
	self Address
	keys *Keyring
	// links holds, by address, each controller's key in the generation that Seal uses. Open
	// only raises that, and ObserveReport sets it. Unauthenticated datagrams add no entry.
	links []linkKey
}

// NewReplicaEndpoint returns the endpoint of the replica at self.
func NewReplicaEndpoint(self Address, keys *Keyring) *ReplicaEndpoint {
	return &ReplicaEndpoint{self: self, keys: keys}
}

// SetKeys replaces the keyring after a rotation or a revocation. Grants issued
// earlier hold the old peer keys until they are reissued.
func (e *ReplicaEndpoint) SetKeys(keys *Keyring) {
	e.keys = keys
	clear(e.links)
}

// Open authenticates a datagram from a controller. The payload, an encoded
// Report, aliases data.
func (e *ReplicaEndpoint) Open(data []byte) (from Address, payload []byte, err error) {
	h, payload, err := splitDatagram(data)
	if err != nil {
		return 0, nil, err
	}
	if h.to != e.self || h.from.IsReplica() || data[0] != kindPlain {
		return 0, nil, ErrMisaddressed
	}
	cached := e.getLinkKey(h.from)
	key := cached
	if key.generation == 0 || key.generation != h.generation {
		if !e.keys.isValid(h.from, h.generation) {
			return 0, nil, ErrUnknownKey
		}
		key = e.deriveLinkKey(h.from, h.generation)
	}
	if !key.verifyTag(data) {
		return 0, nil, ErrForged
	}
	if key.generation > cached.generation {
		e.setLinkKey(h.from, key)
	}
	return h.from, payload, nil
}

// Seal returns the datagram for a controller. For a revoked controller Data is
// nil, which every receiver and gateway drops as malformed.
func (e *ReplicaEndpoint) Seal(to Address, m *Downlink) Datagram {
	return e.seal(kindPlain, to, m.Append(make([]byte, 0, usualPayloadBytes)))
}

func (e *ReplicaEndpoint) seal(kind byte, to Address, payload []byte) Datagram {
	key := e.getLinkKey(to)
	if key.generation == 0 {
		generation := e.keys.findOldestGeneration(to, to)
		if generation == 0 {
			return Datagram{To: to}
		}
		key = e.deriveLinkKey(to, generation)
		e.setLinkKey(to, key)
	}
	return key.seal(kind, e.self, to, payload)
}

// PrefetchKey starts to load the key of a controller into the cache.
func (e *ReplicaEndpoint) PrefetchKey(controller Address) {
	if int(controller) < len(e.links) {
		prefetch.LoadObject(&e.links[controller])
	}
}

func (e *ReplicaEndpoint) getLinkKey(controller Address) linkKey {
	if int(controller) >= len(e.links) {
		return linkKey{}
	}
	return e.links[controller]
}

func (e *ReplicaEndpoint) setLinkKey(controller Address, key linkKey) {
	if missingCount := int(controller) + 1 - len(e.links); missingCount > 0 {
		e.links = append(e.links, make([]linkKey, missingCount)...)
	}
	e.links[controller] = key
}

func (e *ReplicaEndpoint) deriveLinkKey(controller Address, generation uint32) linkKey {
	return GenerationKey{generation, e.keys.deriveControllerSecret(controller, generation)}.deriveUplinkKey()
}

// ControllerEndpoint seals and opens a controller's datagrams. It is not safe for concurrent use.
type ControllerEndpoint struct {
	self   Address
	uplink linkKey // of the newest generation
	key    ControllerKey
	peers  map[Address]linkKey
}

// NewControllerEndpoint returns the endpoint of the controller at self, with no peers.
func NewControllerEndpoint(self Address, key ControllerKey) (*ControllerEndpoint, error) {
	if len(key) == 0 {
		return nil, errors.New("controller key is empty")
	}
	return &ControllerEndpoint{self: self, uplink: key[len(key)-1].deriveUplinkKey(), key: key}, nil
}

// SetPeers replaces the peer links with those of a grant. A peer with an empty
// wrapped key, which is a revoked one, gets no link. On an error nothing changes.
func (e *ControllerEndpoint) SetPeers(grant *fieldpb.Grant) error {
	peers := map[Address]linkKey{}
	for _, side := range []*fieldpb.GrantSide{grant.GetFrom(), grant.GetTo()} {
		for _, peer := range side.GetPeers() {
			if len(peer.GetWrappedKey()) == 0 {
				continue
			}
			key, err := e.key.unwrapPeerKey(Address(peer.Address), peer.WrappedKey)
			if err != nil {
				return err
			}
			peers[Address(peer.Address)] = key
		}
	}
	e.peers = peers
	return nil
}

// Open authenticates a datagram. The payload aliases data. It is an encoded
// Downlink if the sender is a replica, and otherwise a PeerReport.
func (e *ControllerEndpoint) Open(data []byte) (from Address, payload []byte, err error) {
	h, payload, err := splitDatagram(data)
	if err != nil {
		return 0, nil, err
	}
	if h.to != e.self {
		return 0, nil, ErrMisaddressed
	}
	key := e.findKey(h)
	if key.generation == 0 || key.generation != h.generation {
		return 0, nil, ErrUnknownKey
	}
	if !key.verifyTag(data) {
		return 0, nil, ErrForged
	}
	return h.from, payload, nil
}

// HasOlderGeneration reports that a replica's datagram, which Open has accepted, is not of the controller's newest generation. Its key may have been retired.
func (e *ControllerEndpoint) HasOlderGeneration(data []byte) bool {
	h, _, _ := splitDatagram(data)
	return h.generation != e.uplink.generation
}

func (e *ControllerEndpoint) findKey(h header) linkKey {
	if !h.from.IsReplica() {
		return e.peers[h.from]
	}
	if h.generation == e.uplink.generation {
		return e.uplink
	}
	for _, older := range e.key {
		if older.Generation == h.generation {
			return older.deriveUplinkKey()
		}
	}
	return linkKey{}
}

// SealReport returns the datagram for a replica.
func (e *ControllerEndpoint) SealReport(to Address, m *Report) Datagram {
	return e.uplink.seal(kindPlain, e.self, to, m.Append(make([]byte, 0, usualPayloadBytes)))
}

// HasNewestPeerKey reports whether the last SetPeers gave a link to peer in the controller's newest generation.
func (e *ControllerEndpoint) HasNewestPeerKey(peer Address) bool {
	return e.peers[peer].generation >= e.uplink.generation
}

// SealPeerReport returns the datagram for a peer, or false if there is no link to it.
func (e *ControllerEndpoint) SealPeerReport(to Address, m *PeerReport) (Datagram, bool) {
	return e.sealForPeer(kindPlain, to, m.Append(make([]byte, 0, usualPayloadBytes)))
}

func (e *ControllerEndpoint) sealForPeer(kind byte, to Address, payload []byte) (Datagram, bool) {
	key, isKnown := e.peers[to]
	if !isKnown {
		return Datagram{}, false
	}
	return key.seal(kind, e.self, to, payload), true
}
