package gateway

import (
	"net/netip"
	"time"
)

// sourceLifetime is for how long an address keeps a controller's datagrams after another has begun to speak for it.
const sourceLifetime = time.Minute

// maxSourceSilence is the silence after which a controller may have moved to a neighbouring gateway.
const maxSourceSilence = 5 * time.Second

// learnedAddress is an address from which a controller's datagrams have come, and the time of the last.
type learnedAddress struct {
	address netip.AddrPort
	heardAt time.Duration
}

// controllerSources holds the addresses that are sent one controller's datagrams. While the established one is heard,
// only one that a replica has confirmed replaces it. newest may be invalid.
type controllerSources struct{ established, newest learnedAddress }

func (s *controllerSources) observeSource(now time.Duration, address netip.AddrPort) {
	if now-s.newest.heardAt > sourceLifetime {
		s.newest = learnedAddress{}
	}
	if now-s.established.heardAt > sourceLifetime {
		s.established, s.newest = s.newest, learnedAddress{}
	}
	if address == s.established.address || !s.established.address.IsValid() {
		s.established = learnedAddress{address, now}
	} else {
		s.newest = learnedAddress{address, now}
	}
}

// confirmSource establishes an address from which an authentic datagram has come.
func (s *controllerSources) confirmSource(now time.Duration, address netip.AddrPort) {
	if address != s.established.address {
		s.established, s.newest = learnedAddress{address, now}, s.established
	}
}

func (s *controllerSources) isSilent(now time.Duration) bool {
	return now-max(s.established.heardAt, s.newest.heardAt) > maxSourceSilence
}
