package fieldnet

import (
	"cmp"
	"hash/maphash"
	"sync/atomic"
	"time"

	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/gateway"
)

// Both gateways of a substation get every uplink datagram, so a working one is never far behind
// the other, and no probe is needed. A downlink datagram takes only one, since the radio is narrow.
const (
	// failoverLag is how far a gateway may be behind the other and still be used.
	failoverLag = 50 * time.Millisecond
	// alarmLag is how far it may be behind before it is reported.
	alarmLag = 5 * time.Second
	// maxEvidenceAge is how long after the last delivery both gateways are tried again.
	maxEvidenceAge = 10 * time.Second
	// maxDelayScore is how many prompt copies it can take to clear a delayed gateway. A datagram that the radio has duplicated looks like one.
	maxDelayScore = 6
)

// gatewaySet has a bit for each gateway of a substation.
type gatewaySet = uint32

const bothGateways gatewaySet = 1<<cluster.MaxGateways - 1

var hashSeed = maphash.MakeSeed()

// substationRoute describes the gateways of a substation, by index.
type substationRoute struct {
	addresses []*gateway.Name
	// maxUsefulDelay is the delay beyond which a gateway cannot deliver a command within its lifetime.
	maxUsefulDelay time.Duration
	// lastDeliveryAt is when any of them last delivered an authentic datagram.
	lastDeliveryAt atomic.Int64
	// behindSince is when the other first delivered one after this gateway's last, or 0.
	behindSince [cluster.MaxGateways]atomic.Int64
	// delayedSince is when this gateway's copies began to arrive over failoverLag after the other's, or 0.
	delayedSince [cluster.MaxGateways]atomic.Int64
	// delayScore counts this gateway's recent delayed copies, less its prompt ones. delayedSince is 0 once it is.
	delayScore [cluster.MaxGateways]atomic.Int32
	// acceptsBundles is whether this gateway's last delivery was in a bundle.
	acceptsBundles [cluster.MaxGateways]atomic.Bool
	downlink       downlinkMonitor
}

// getLag returns for how long only the other gateway has delivered.
func (r *substationRoute) getLag(index int) time.Duration {
	return r.measureSince(r.behindSince[index].Load())
}

// isFailing reports that a gateway has been silent or delayed for alarmLag. If only the delayed one reaches the field, the other is failing instead.
func (r *substationRoute) isFailing(index int) bool {
	if fallback, found := r.findFallbackGateway(); found && r.downlink.hasFailed() {
		return index != fallback
	}
	return max(r.getLag(index), r.measureSince(r.delayedSince[index].Load())) > alarmLag
}

// measureSince returns the time from since to the last delivery, or 0 if since is 0.
func (r *substationRoute) measureSince(since int64) time.Duration {
	if since == 0 {
		return 0
	}
	return time.Duration(r.lastDeliveryAt.Load() - since)
}

// recordTrailingDelivery notes that a gateway delivered a datagram after the other had delivered the same or a newer one.
func (r *substationRoute) recordTrailingDelivery(now time.Duration, index int, isDelayed bool) {
	r.behindSince[index].Store(0)
	r.scoreDelay(now, 1-index, false)
	r.scoreDelay(now, index, isDelayed)
}

// scoreDelay takes one comparison of a gateway with the other. Concurrent calls may lose one.
func (r *substationRoute) scoreDelay(now time.Duration, index int, isDelayed bool) {
	score := r.delayScore[index].Load()
	if isDelayed {
		score = min(score+1, maxDelayScore)
		r.delayedSince[index].CompareAndSwap(0, int64(now))
	} else if score = max(score-1, 0); score == 0 {
		r.delayedSince[index].Store(0)
	}
	r.delayScore[index].Store(score)
}

// controllerRoute chooses among the gateways of a controller's substation.
type controllerRoute struct {
	substation *substationRoute
	// deliverers holds the gateways that delivered the controller's last datagram, and so know its address.
	deliverers atomic.Uint32
	// That datagram's timestamp, hash and first arrival belong to the receiving goroutine.
	lastTimeMS    uint32
	lastHash      uint64
	lastArrivalAt time.Duration
	// The gateways of the last urgent and routine datagrams belong to the sending goroutine.
	urgentGateway, routineGateway uint8
	requests                      requestState
}

// recordSecondCopy reports whether data is the controller's last datagram, from the
// gateway that had not yet delivered it. If so, it records that delivery.
func (r *controllerRoute) recordSecondCopy(now time.Duration, index int, data []byte, isBundled bool) bool {
	if r.deliverers.Load() != bothGateways&^(1<<index) || maphash.Bytes(hashSeed, data) != r.lastHash {
		return false
	}
	r.deliverers.Store(bothGateways)
	r.substation.recordTrailingDelivery(now, index, now-r.lastArrivalAt > failoverLag)
	r.substation.acceptsBundles[index].Store(isBundled)
	return true
}

// recordDelivery notes that the gateway with that index delivered an authentic datagram with those flags and the timestamp timeMS.
func (r *controllerRoute) recordDelivery(now time.Duration, index int, data []byte, flags fieldlink.Flags, timeMS uint32, isBundled bool) {
	if accepts := &r.substation.acceptsBundles[index]; accepts.Load() != isBundled {
		accepts.Store(isBundled)
	}
	if len(r.substation.addresses) == 1 {
		return
	}
	// If this gateway has delivered the newer datagram too, the radio has reordered them, or the cabinet's clock has restarted.
	if r.deliverers.Load() == bothGateways&^(1<<index) && int32(timeMS-r.lastTimeMS) < 0 {
		r.substation.recordTrailingDelivery(now, index, now-r.lastArrivalAt+time.Duration(r.lastTimeMS-timeMS)*time.Millisecond > failoverLag)
		return
	}
	r.lastTimeMS, r.lastHash, r.lastArrivalAt = timeMS, maphash.Bytes(hashSeed, data), now
	r.deliverers.Store(1 << index)
	r.substation.behindSince[index].Store(0)
	r.substation.behindSince[1-index].CompareAndSwap(0, int64(now))
	r.substation.lastDeliveryAt.Store(int64(now))
	r.recordReport(now, flags)
}

// chooseGateway returns the index of the gateway for the next datagram. Between two that
// work it alternates, so that a retransmission avoids one that fails only toward the field.
// A delayed gateway takes part only while requests through the other go unanswered.
func (r *controllerRoute) chooseGateway(now time.Duration, isUrgent bool) int {
	if len(r.substation.addresses) == 1 {
		return 0
	}
	usable := bothGateways
	fallback, hasFallback := r.substation.findFallbackGateway()
	allowsFallback := hasFallback && r.recordDownlink(now, isUrgent)
	if !allowsFallback && now-time.Duration(r.substation.lastDeliveryAt.Load()) < maxEvidenceAge {
		var delayed gatewaySet
		for index := range r.substation.addresses {
			if r.substation.getLag(index) > failoverLag {
				usable &^= 1 << index
			}
			if r.substation.delayedSince[index].Load() != 0 {
				delayed |= 1 << index
			}
		}
		usable = cmp.Or(usable&^delayed, usable)
		usable = cmp.Or(usable&r.deliverers.Load(), usable)
	}
	last := &r.routineGateway
	if isUrgent {
		last = &r.urgentGateway
	}
	if other := 1 - *last; usable&(1<<other) != 0 {
		*last = other
	}
	if allowsFallback && int(*last) == fallback {
		r.requests.fallbackUntil.Store(int64(now + r.substation.maxUsefulDelay))
	}
	return int(*last)
}
