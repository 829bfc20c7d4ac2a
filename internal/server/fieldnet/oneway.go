package fieldnet

import (
	"sync"
	"sync/atomic"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
)

// While one gateway is delayed, the faster one gets every datagram. Only missing replies show that it fails toward the field.
const (
	// The faster gateway is suspect once the score has been at least suspectScore for suspectDelay.
	suspectScore = 6
	suspectDelay = 500 * time.Millisecond
	// From maxScore, it takes four replies to clear the gateway. A single one may answer a copy that a neighbour forwarded.
	maxScore = 8 * suspectScore
	// deliveryMargin is the part of a command's lifetime that a gateway's delay must leave.
	deliveryMargin = 50 * time.Millisecond
)

// downlinkMonitor judges the downlink of a substation's faster gateway.
type downlinkMonitor struct {
	mutex sync.Mutex
	// score rises by 1 with a request, and halves with a reply that the faster gateway must have caused. It reached suspectScore at suspectSince.
	score        int
	suspectSince time.Duration
	// fallbackReplyAt is the time of the last reply that the delayed gateway may have caused. Such replies have come since fallbackSince, with no gap of alarmLag.
	fallbackReplyAt, fallbackSince time.Duration
}

func (m *downlinkMonitor) recordRequest(now time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.score = min(m.score+1, maxScore); m.score == suspectScore {
		m.suspectSince = now
	}
}

func (m *downlinkMonitor) recordReply(now time.Duration, isAfterFallback bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if isAfterFallback {
		if now-m.fallbackReplyAt >= alarmLag {
			m.fallbackSince = now
		}
		m.fallbackReplyAt = now
	} else {
		m.score /= 2
	}
}

func (m *downlinkMonitor) isSuspect(now time.Duration) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.score >= suspectScore && now-m.suspectSince > suspectDelay
}

// hasFailed reports that, for alarmLag, controllers have replied only after a datagram through the delayed gateway.
func (m *downlinkMonitor) hasFailed() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.score >= suspectScore && m.fallbackReplyAt-max(m.suspectSince, m.fallbackSince) > alarmLag
}

// requestState tracks the requests to one controller.
type requestState struct {
	isAwaitingReply atomic.Bool
	// isScored means that a request has raised the score since the controller's last datagram. A dead controller thus counts once.
	isScored atomic.Bool
	// Until fallbackUntil, a reply may answer a datagram that took the delayed gateway.
	fallbackUntil atomic.Int64
}

// findFallbackGateway returns the index of the gateway that is delayed, if both still deliver.
func (r *substationRoute) findFallbackGateway() (index int, found bool) {
	for index := range r.addresses {
		if r.delayedSince[index].Load() != 0 && r.getLag(index) < r.maxUsefulDelay && r.getLag(1-index) <= failoverLag {
			return index, true
		}
	}
	return 0, false
}

// recordReport takes the flags of the controller's newest report.
func (r *controllerRoute) recordReport(now time.Duration, flags fieldlink.Flags) {
	r.requests.isScored.Store(false)
	if flags.Has(fieldlink.FlagReply) {
		r.requests.isAwaitingReply.Store(false)
		r.substation.downlink.recordReply(now, int64(now) < r.requests.fallbackUntil.Load())
	}
}

// recordDownlink notes a datagram for the controller, and reports whether it may take the delayed gateway.
// The first attempt of a request may not, so that its reply shows when the faster gateway works again.
func (r *controllerRoute) recordDownlink(now time.Duration, isUrgent bool) (allowsFallback bool) {
	if isUrgent && !r.requests.isScored.Swap(true) {
		r.substation.downlink.recordRequest(now)
	}
	isFirstAttempt := isUrgent && !r.requests.isAwaitingReply.Swap(true)
	return !isFirstAttempt && r.substation.downlink.isSuspect(now)
}
