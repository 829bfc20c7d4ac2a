package feeders_test

import (
	"fmt"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// regulateBackup puts the tie ab behind a regulator with ratio on feeder b, and leaves feeder c no room.
func regulateBackup(ratio float64) func(*grid.Network) {
	return func(network *grid.Network) {
		network.Buses = append(network.Buses, grid.BusRecord{ID: "b2"})
		network.Lines = append(
			network.Lines,
			grid.LineRecord{ID: "regulator", From: "b1", To: "b2", XOhm: 0.01, Ratio: ratio},
		)
		leadertest.ChangeSwitch("ab", func(record *grid.SwitchRecord) { record.To = "b2" })(network)
		leadertest.RateBackup(5000)(network)
	}
}

func TestPickupKeepsTheMaximumVoltage(t *testing.T) {
	f := leadertest.StartFixture(t, regulateBackup(1.09))
	f.PlayFault("a3")
	f.ExpectDead("a3")

	f = leadertest.StartFixture(t, regulateBackup(1.12))
	f.ExpectOverload("bus b2 is at 1.1200 pu, above its limit of 1.1000 pu")
	f.PlayFault("a3")
	f.ExpectOutages("a3:faulted a4:limit")
	f.CloseSwitch("ab", "bus a4 would rise to 1.1200 pu")
}

// cycleByHandUntilOverload moves a switch every 0.6 s, so that its feeder is never steady, until feeder b has a
// measured overload.
func cycleByHandUntilOverload(f *leadertest.Fixture, id string) {
	for index := range 20 {
		f.BeginEvent(
			scenario.Event{Type: scenario.ManualSwitch, Switches: []string{id}, Position: []string{"open", "closed"}[index%2]},
		)
		f.AdvanceTime(600 * time.Millisecond)
		if overload := f.GetTerm().Draft.Feeder(f.Model.FeederByID["b"]).Overload; overload != nil && !overload.ForecastOnly {
			return
		}
	}
}

func TestOverloadIsLoggedDuringSwitching(t *testing.T) {
	for expected, setRating := range map[string]func(*grid.Network){
		"feeder b carries":    func(network *grid.Network) { network.Feeders[1].RatingKVA = 1500 },
		"source b supplies":   func(network *grid.Network) { network.Sources[1].RatingKVA = 1500 },
		"switch b-cb carries": leadertest.ChangeSwitch("b-cb", func(record *grid.SwitchRecord) { record.RatingA = 70 }),
	} {
		t.Run(expected, func(t *testing.T) {
			f := leadertest.StartFixture(t, leadertest.ExtendOnlyBackup, setRating)
			f.ScaleLoads(2, "b1")
			cycleByHandUntilOverload(f, "b12")
			f.ExpectOverload(expected)
		})
	}
}

// A trip that removes load raises the voltage of a capacitor, and so its current. No command contributes, and
// the only open that would end the overload drops the feeder's own customers, so the alarm is all that can be done.
func TestOverloadAfterATripAloneIsLogged(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.ExtendOnlyBackup, func(network *grid.Network) {
		network.Sources[1].XOhm = 3
		network.Buses[len(network.Buses)-1].KVAR = 2000
		leadertest.ChangeSwitch("b12", func(record *grid.SwitchRecord) { record.Kind = "recloser" })(network)
		network.Buses = append(network.Buses, grid.BusRecord{ID: "capacitor"})
		network.Lines = append(
			network.Lines,
			grid.LineRecord{ID: "cable", From: "b1", To: "capacitor", BMicroS: 10_000, RatingA: 73},
		)
	})
	f.SendWrite(&fenmarkv1.SetClosingStoppedRequest{Stopped: true}, "")
	f.ExpectOverload("")
	f.PlayFault("b2")
	f.ExpectOffNormal("b12")
	f.ExpectOverload("line cable carries 74")
}

// addTieToLongFeeder gives source b a rating and a second feeder, d, with the tie dc to feeder c. Feeder c gets more
// segments than the review of a feeder in a loop visits.
func addTieToLongFeeder(network *grid.Network) {
	network.Sources[1].RatingKVA = 2500
	network.Feeders = append(network.Feeders, grid.FeederRecord{ID: "d", Breaker: "d-cb"})
	network.Buses = append(network.Buses, grid.BusRecord{ID: "d1", KW: 1000})
	network.Switches = append(network.Switches,
		grid.SwitchRecord{ID: "d-cb", Kind: "breaker", From: "b0", To: "d1"},
		grid.SwitchRecord{ID: "dc", From: "d1", To: "c1", NormallyOpen: true, CloseMS: new(5000.0)})
	for index := range 300 {
		bus := fmt.Sprint("x", index)
		leadertest.AddLateral("c1", bus)(network)
		leadertest.RemoveController("s-" + bus)(network)
	}
}

func TestTieInDoubtCausesNoOverload(t *testing.T) {
	f := leadertest.StartFixture(t, addTieToLongFeeder, leadertest.RemoveController("ab"))
	f.RestartReplica()
	f.WaitUntil(func() bool { return f.Replica.GetActiveLeader() != nil && f.GetSwitch("dc").Unverified })
	f.WaitUntil(func() bool {
		f.ExpectOverload("")
		return !f.GetSwitch("dc").Unverified
	})
}

func TestForecastWithinTheMeterToleranceDropsNoLoad(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RateBackup(2025))
	f.PlayFault("a3")
	f.ExpectDead("a3")
	f.SetForecast(0, 1.018)
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a3")
	overload := f.GetTerm().Draft.Feeder(f.Model.FeederByID["b"]).Overload
	leadertest.ExpectEqual(t, "whether only the forecast breaks the limit", overload.GetForecastOnly(), true)
}

func TestSwitchingCountsTheOtherFeedersOfASourceAsMeasured(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.ShareSource, leadertest.RemoveTieAC,
		func(network *grid.Network) { network.Sources[0].RatingKVA = 5200 })
	f.SetForecast(0, 2.5)
	f.AdvanceTime(leadertest.SettleTime)
	f.BeginEvent(scenario.Event{Type: scenario.ManualSwitch, Switches: []string{"a34"}, Position: "open"})
	f.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "the number of measured overloads", f.GetTerm().Counters["overload_measured"], 0)
}

// Source b carries b1 and a4. The dead load behind d-cb would take it above its rating.
func TestBreakerInDoubtAddsNoMeasuredLoad(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveTieAC, func(network *grid.Network) {
		network.Sources[1].RatingKVA = 2700
		network.Feeders = append(network.Feeders, grid.FeederRecord{ID: "d", Breaker: "d-cb"})
		network.Buses = append(network.Buses, grid.BusRecord{ID: "d1", KW: 1000})
		network.Switches = append(network.Switches, grid.SwitchRecord{ID: "d-cb", Kind: "breaker", From: "b0", To: "d1"})
	})
	f.OpenSwitch("d-cb")
	f.PlayFault("a3")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a3 d1")
	f.CutRadio("d-cb")
	f.RestoreBackup(f.TakeBackup())
	f.AdvanceTime(2 * leadertest.SettleTime)
	draft := f.GetTerm().Draft
	leadertest.ExpectEqual(t, "whether d-cb is in doubt", draft.IsInDoubt(f.Model.SwitchByID["d-cb"]), true)
	f.ExpectDead("a3 d1")
	overload := draft.Feeder(f.Model.FeederByID["b"]).Overload
	leadertest.ExpectEqual(t, "whether an overload is measured", overload != nil && !overload.ForecastOnly, false)
}
