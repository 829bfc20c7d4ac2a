package evidence

import (
	"testing"
	"time"
)

func TestHiddenSupplyNeedsARecordOfItsSupplier(t *testing.T) {
	const lostAt, energizedBy = time.Second, 10 * time.Second
	createTerminal := func(sampledAt, supplyUntil time.Duration) Terminal {
		dead := Side{LossCount: 1, Losses: []Loss{{}, {LostAt: lostAt}}}
		return Terminal{
			Report: &Report{
				Counters:  Counters{Cabinet: 1, Sides: [2]Side{dead, dead}},
				SampledAt: sampledAt, SampledAfter: sampledAt, ReceivedAt: sampledAt,
			},
			Baseline: Baseline{Cabinet: 1, LossCount: 1}, HasIndicator: true, MayCollapse: true,
			ClosedUntil: supplyUntil, SupplyUntil: supplyUntil,
		}
	}
	for recordEnd, expected := range map[time.Duration]Reason{9 * time.Second: ReportMissing, 15 * time.Second: NoReason} {
		z := Zone{
			Settings: Settings{SenseTime: 250 * time.Millisecond, MaxTripTime: time.Second}, EnergizedBy: energizedBy,
			Terminals: []Terminal{createTerminal(15*time.Second, Never), createTerminal(recordEnd, 20*time.Second)},
		}
		if actual := z.Assess(0, 0).Reason; actual != expected {
			t.Errorf("the reason is %v if the supplier's record ends at %v, expected %v", actual, recordEnd, expected)
		}
	}
}
