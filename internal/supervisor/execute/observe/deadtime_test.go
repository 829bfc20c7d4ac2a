package observe_test

import (
	"slices"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/leadertest"
)

func TestNewCabinetsKeepTheAgeOfAnOutageFromAnEarlierTerm(t *testing.T) {
	for name, isReplacedFirst := range map[string]bool{"new leader first": false, "new cabinets first": true} {
		t.Run(name, func(t *testing.T) {
			f := leadertest.StartFixture(t)
			faultAt := f.Now
			f.PlayFault("a2")
			steps := []func(){f.RestartReplica, func() { f.ReplaceCabinets(leadertest.FeederASwitches...) }}
			if isReplacedFirst {
				slices.Reverse(steps)
			}
			for _, runStep := range steps {
				runStep()
				f.AdvanceTime(leadertest.SettleTime)
			}
			const maxTripTime = 100 * time.Millisecond
			maxExcess := 2 * time.Second
			if isReplacedFirst {
				maxExcess += 2 * time.Second // The margin of the logged readings.
			}
			if bound, age := f.GetTerm().GetDeadTime(f.Model.GetSegmentOfBus("a2")), f.Now-faultAt; bound < age-maxTripTime ||
				bound > age+maxExcess {
				t.Errorf("the dead time of a2 is %v, expected %v to %v", bound, age-maxTripTime, age+maxExcess)
			}
		})
	}
}
