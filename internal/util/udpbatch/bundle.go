package udpbatch

import (
	"bytes"
	"encoding/binary"
	"iter"
)

// A bundle is bundleHeader, and then each datagram after its length as an unsigned
// varint. It has no authentication of its own, since each datagram keeps its tag.
const (
	// bundleHeader is a byte with which no datagram starts, and the version of the format.
	bundleHeader = "\x00\x01"
	// MaxBundleBytes fits an Ethernet frame, with room for IPv6 and a tunnel.
	MaxBundleBytes = 1360
)

// IsBundle reports whether packet is a bundle of a known version.
func IsBundle(packet []byte) bool { return bytes.HasPrefix(packet, []byte(bundleHeader)) }

// SplitPacket yields the datagrams of a bundle, or any other packet as it is.
// It yields the malformed end of a bundle as an empty datagram, which no parser accepts.
func SplitPacket(packet []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		if !IsBundle(packet) {
			yield(packet)
			return
		}
		for rest := packet[len(bundleHeader):]; len(rest) > 0; {
			length, lengthBytes := binary.Uvarint(rest)
			if lengthBytes <= 0 || length > uint64(len(rest)-lengthBytes) {
				yield(nil)
				return
			}
			if rest = rest[lengthBytes:]; !yield(rest[:length:length]) {
				return
			}
			rest = rest[length:]
		}
	}
}

func hasRoom(bundle, datagram []byte) bool {
	return len(bundle)+binary.MaxVarintLen16+len(datagram) <= MaxBundleBytes
}

func appendDatagram(bundle, datagram []byte) []byte {
	return append(binary.AppendUvarint(bundle, uint64(len(datagram))), datagram...)
}
