// Package fieldlink frames and authenticates the datagrams that controllers
// exchange with replicas and with each other.
//
// A datagram is a version byte; the key generation, the sender and the receiver
// as unsigned varints; a payload; and an HMAC-SHA256 over all of those,
// truncated to 8 bytes. The tag covers both addresses, so a datagram is valid
// in one direction of one link only. Replays are rejected one layer up, by the
// boot IDs, timestamps and epochs in the payloads.
package fieldlink

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
)

const (
	// MaxDriftPPM bounds the rate difference between any two monotonic clocks.
	MaxDriftPPM = 2000
	// MaxDatagramBytes bounds a datagram, header and tag included.
	MaxDatagramBytes = 1200
	// TransportBytes is the size of the IP and UDP headers of a datagram.
	TransportBytes = 28
	// MaxReplicas is the number of replica addresses.
	MaxReplicas = 32

	// The first byte gives the format. 0 is reserved for gateways, and 1 was the previous version.
	kindPlain    = 2
	kindForward  = 3
	kindEnvelope = 4

	tagBytes       = 8
	maxHeaderBytes = 1 + 3*binary.MaxVarintLen32
)

// The reasons for which a datagram is dropped. They are returned unwrapped.
var (
	ErrOversized    = errors.New("datagram exceeds 1200 bytes")
	ErrMalformed    = errors.New("datagram is truncated or has an invalid header")
	ErrVersion      = errors.New("datagram has an unknown format version")
	ErrMisaddressed = errors.New("datagram does not belong to a link of this node")
	ErrUnknownKey   = errors.New("datagram uses an unknown or revoked key generation")
	ErrForged       = errors.New("datagram has an invalid authentication tag")
)

// NameError returns the counter label of an error from Open, such as "forged".
func NameError(err error) string {
	switch {
	case errors.Is(err, ErrOversized):
		return "oversized"
	case errors.Is(err, ErrVersion):
		return "unknown_version"
	case errors.Is(err, ErrMisaddressed):
		return "misaddressed"
	case errors.Is(err, ErrUnknownKey):
		return "unknown_key"
	case errors.Is(err, ErrForged):
		return "forged"
	}
	return "malformed"
}

// Address identifies a replica or a controller.
type Address uint32

// ReplicaAddress returns the address of the replica with that index.
func ReplicaAddress(index int) Address { return Address(index) }

// ControllerAddress returns the address of the controller of the switch with that index.
func ControllerAddress(index int) Address { return Address(index + MaxReplicas) }

// IsReplica reports whether the address is a replica's.
func (a Address) IsReplica() bool { return a < MaxReplicas }

// Index returns the replica index or the switch index. An address from
// ParseHeader is unauthenticated, so check the index against its range.
func (a Address) Index() int {
	if a.IsReplica() {
		return int(a)
	}
	return int(a) - MaxReplicas
}

// String returns, for example, "replica 2" or "controller 17".
func (a Address) String() string {
	if a.IsReplica() {
		return fmt.Sprintf("replica %d", a.Index())
	}
	return fmt.Sprintf("controller %d", a.Index())
}

// Datagram is a sealed message. Data is freshly allocated and may be retained.
type Datagram struct {
	To   Address
	Data []byte
	// IsUrgent asks a sender with a backlog to transmit it ahead of the others.
	IsUrgent bool
}

// ParseHeader returns the unauthenticated addresses of a datagram, for routing.
func ParseHeader(data []byte) (from, to Address, ok bool) {
	h, _, err := splitDatagram(data)
	return h.from, h.to, err == nil
}

type header struct {
	generation uint32
	from, to   Address
}

// splitDatagram returns the header and the payload without verifying the tag.
func splitDatagram(data []byte) (header, []byte, error) {
	switch {
	case len(data) > MaxDatagramBytes:
		return header{}, nil, ErrOversized
	case len(data) <= tagBytes:
		return header{}, nil, ErrMalformed
	case data[0] < kindPlain || data[0] > kindEnvelope:
		return header{}, nil, ErrVersion
	}
	rest := data[1:]
	if data[0] != kindEnvelope {
		rest = rest[:len(rest)-tagBytes]
	}
	var fields [3]uint32
	for i := range fields {
		value, size := binary.Uvarint(rest)
		if size <= 0 || value > math.MaxInt32 {
			return header{}, nil, ErrMalformed
		}
		fields[i], rest = uint32(value), rest[size:]
	}
	return header{fields[0], Address(fields[1]), Address(fields[2])}, rest, nil
}
