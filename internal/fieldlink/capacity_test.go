package fieldlink

import (
	"testing"
	"time"
)

func TestHeartbeatsKeepStatesFreshUpToTheCapacity(t *testing.T) {
	for _, kbitS := range []float64{19.2, 64, 256} {
		capacity, byteTime := GetCollectorCapacity(kbitS), time.Duration(8*float64(time.Millisecond)/kbitS)
		within, beyond := ChooseHeartbeat(capacity, byteTime, 0), ChooseHeartbeat(capacity+1, byteTime, 0)
		if within != maxFreshHeartbeat || beyond <= maxFreshHeartbeat {
			t.Errorf("at %g kbit/s, %d controllers get a period of %v and one more gets %v, expected %v and more", kbitS, capacity, within, beyond, maxFreshHeartbeat)
		}
	}
}
