package execute_test

import (
	"testing"
	"time"
)

func TestNewCabinetsKeepTheAgeOfAnOutageFromAnEarlierTerm(t *testing.T) {
	f := startFixture(t)
	faultAt := f.now
	f.playFault("a2")
	f.restartReplica()
	f.advanceTime(settleTime)
	f.replaceCabinets(feederASwitches...)
	f.advanceTime(settleTime)
	const maxTripTime, maxExcess = 100 * time.Millisecond, 2 * time.Second
	if bound, age := f.getTerm().GetDeadTime(f.model.GetSegmentOfBus("a2")), f.now-faultAt; bound < age-maxTripTime || bound > age+maxExcess {
		t.Errorf("the dead time of a2 is %v, expected %v to %v", bound, age-maxTripTime, age+maxExcess)
	}
}
