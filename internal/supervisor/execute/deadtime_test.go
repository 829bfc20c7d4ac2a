package execute_test

import (
	"slices"
	"testing"
	"time"
)

func TestNewCabinetsKeepTheAgeOfAnOutageFromAnEarlierTerm(t *testing.T) {
	for name, isReplacedFirst := range map[string]bool{"new leader first": false, "new cabinets first": true} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			faultAt := f.now
			f.playFault("a2")
			steps := []func(){f.restartReplica, func() { f.replaceCabinets(feederASwitches...) }}
			if isReplacedFirst {
				slices.Reverse(steps)
			}
			for _, runStep := range steps {
				runStep()
				f.advanceTime(settleTime)
			}
			const maxTripTime = 100 * time.Millisecond
			maxExcess := 2 * time.Second
			if isReplacedFirst {
				maxExcess += 2 * time.Second // The margin of the logged readings.
			}
			if bound, age := f.getTerm().GetDeadTime(f.model.GetSegmentOfBus("a2")), f.now-faultAt; bound < age-maxTripTime || bound > age+maxExcess {
				t.Errorf("the dead time of a2 is %v, expected %v to %v", bound, age-maxTripTime, age+maxExcess)
			}
		})
	}
}
