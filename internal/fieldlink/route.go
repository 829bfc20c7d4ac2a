package fieldlink

// While a substation's backhaul is lost, each of its controllers has a route: a standing detour through other
// controllers to one whose collector works. The leader nests one forward for each hop toward the controller. In the
// other direction each controller knows only its own next hop, so the forward counts the hops.

const (
	// MaxRouteHops is the most controllers through which a route passes.
	MaxRouteHops = 1<<hopCountBits - 1
	hopCountBits = 4
	// hopCountMarker, plus the number of hops so far, precedes a datagram in a forward. No datagram starts with it.
	hopCountMarker = 0x80
)

// Route is a controller's part of its path to the replicas. It is zero for a controller that has none.
type Route struct {
	// NextHop is the peer that gets a copy of each report.
	NextHop Address
	// HopCount is the number of controllers on the path, NextHop included.
	HopCount uint8
}

// IsSet reports whether r names a next hop.
func (r Route) IsSet() bool { return r.HopCount != 0 }

func (r Route) packFields() uint64 { return uint64(r.NextHop)<<hopCountBits | uint64(r.HopCount) }

func unpackRoute(packed uint64) Route {
	route := Route{Address(packed >> hopCountBits), uint8(packed & MaxRouteHops)}
	if route.NextHop.IsReplica() || !route.IsSet() {
		return Route{}
	}
	return route
}

// PrefixHopCount returns the payload of a forward whose datagram has passed through hopCount controllers.
func PrefixHopCount(hopCount int, datagram []byte) []byte {
	return append(append(make([]byte, 0, 1+len(datagram)), hopCountMarker|byte(hopCount)), datagram...)
}

// SplitHopCount is the inverse of PrefixHopCount. A payload with no prefix has a hopCount of 0.
func SplitHopCount(payload []byte) (hopCount int, datagram []byte) {
	if len(payload) == 0 || payload[0]&hopCountMarker == 0 {
		return 0, payload
	}
	return int(payload[0] &^ hopCountMarker), payload[1:]
}
