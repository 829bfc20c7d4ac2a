package fieldlink

import (
	"slices"
	"time"
)

// A bundle carries the datagrams between one replica and several controllers of a feeder through the
// collector, under one IP header. Each stays sealed end to end. The bundle omits only their format byte and
// the replica's address, which the receiver restores before it checks the tags.

// The kinds of message that FENMARK_GATHER, a sum of these, puts in bundles.
const (
	GatherDeferred = 1 << iota
	GatherHeartbeats
	GatherAnswers
	GatherCommands
	GatherEvidence
)

var (
	xGather = int(GetSetting("GATHER", 0))
	// MaxGatherDepth bounds the hops from a controller to the root of its tree.
	MaxGatherDepth = int(GetSetting("GATHER_DEPTH", 1000))
	// MaxBundleBytes bounds the datagrams of one bundle together.
	MaxBundleBytes = int(GetSetting("BUNDLE_BYTES", 600))
	// GatherTimeout is how long a controller waits for the reports of its children.
	GatherTimeout = time.Duration(GetSetting("GATHER_MS", 250)) * time.Millisecond
)

// IsGathered reports that messages of that kind travel in bundles.
func IsGathered(kind int) bool { return xGather&kind != 0 }

// IsBundle reports that data has the format of BuildBundle.
func IsBundle(data []byte) bool { return len(data) > 0 && data[0] == kindBundle }

// BuildBundle joins plain datagrams. One of from and to is a replica, which sends or receives all of them.
func BuildBundle(from, to Address, datagrams [][]byte) Datagram {
	data := appendUvarints([]byte{kindBundle}, 0, uint64(from), uint64(to))
	for _, sealed := range datagrams {
		h, payload, _ := splitDatagram(sealed)
		data = appendUvarints(data, uint64(h.generation), uint64(max(h.from, h.to)), uint64(len(payload)))
		data = append(data, sealed[len(sealed)-len(payload)-tagBytes:]...)
	}
	return Datagram{To: to, Data: data}
}

// SplitBundle returns the unauthenticated datagrams of a bundle, up to the first that is truncated.
func SplitBundle(data []byte) (datagrams [][]byte) {
	h, entries, err := splitDatagram(data)
	for d := (decoder{data: entries}); err == nil && len(d.data) > 0; {
		generation, from, size, to := d.readUvarint(), d.readUvarint(), min(d.readUvarint(), MaxDatagramBytes)+tagBytes, uint64(h.to)
		if d.isInvalid || size > uint64(len(d.data)) {
			break
		}
		if h.from.IsReplica() {
			from, to = uint64(h.from), from
		}
		datagrams, d.data = append(datagrams, slices.Concat(appendUvarints([]byte{kindPlain}, generation, from, to), d.data[:size])), d.data[size:]
	}
	return datagrams
}

// ListDatagrams returns the sealed datagrams that data carries.
func ListDatagrams(data []byte) [][]byte {
	if IsBundle(data) {
		return SplitBundle(data)
	}
	return [][]byte{UnpackDatagram(data)}
}
