package replica

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/replica/relaypb"
)

// Each stamp leaves at the end of its turn, so its echo over a link of 10 ms returns a turn later.
func TestLongTurnsGiveNoRoundTrip(t *testing.T) {
	for turnTime, expectedCount := range map[time.Duration]int{time.Millisecond: roundTripSampleCount,
		400 * time.Millisecond: 1} {
		r := &Replica{health: &healthExchange{peers: make([]*relaypb.Health, 2), delays: make([]peerDelay, 2)}}
		delay := &r.health.delays[1]
		for stamp := time.Second; stamp < 10*time.Second; stamp += time.Second {
			r.ObserveTurn(turnTime)
			delay.observeMessage(stamp+turnTime+10*time.Millisecond, 1, stamp.Milliseconds())
		}
		if len(delay.samplesMS) != expectedCount {
			t.Errorf("turns of %v leave the samples %v, expected %d", turnTime, delay.samplesMS, expectedCount)
		}
	}
}
