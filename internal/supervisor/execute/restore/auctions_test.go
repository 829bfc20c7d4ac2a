package restore_test

import (
	"fmt"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// addBidders adds the feeders x and y, whose second segments have 1,000 kW and a tie to a backup feeder each. x2 has
// the higher priority. The backups are on backupBus or, if that is empty, on sources of their own.
func addBidders(backupBus string) func(*grid.Network) {
	return func(network *grid.Network) {
		addFeeder := func(id, sourceBus string) {
			if sourceBus == "" {
				sourceBus = id + "0"
				network.Sources = append(network.Sources, grid.SourceRecord{ID: id, Bus: sourceBus, KV: 12.47})
				network.Buses = append(network.Buses, grid.BusRecord{ID: sourceBus})
			}
			network.Feeders = append(network.Feeders, grid.FeederRecord{ID: id, Breaker: id + "-cb"})
			network.Buses = append(network.Buses, grid.BusRecord{ID: id + "1"})
			network.Switches = append(network.Switches,
				grid.SwitchRecord{ID: id + "-cb", Kind: "breaker", From: sourceBus, To: id + "1"})
		}
		for index, id := range []string{"y", "x"} {
			addFeeder(id, "")
			addFeeder(id+"b", backupBus)
			network.Buses = append(network.Buses,
				grid.BusRecord{ID: id + "2", KW: 1000, Priority: new(float64(1 + 9*index))})
			network.Switches = append(network.Switches, grid.SwitchRecord{ID: id + "12", From: id + "1", To: id + "2"},
				grid.SwitchRecord{ID: id + "-tie", From: id + "2", To: id + "b1", NormallyOpen: true})
		}
	}
}

func TestLoserOfAnAuctionGetsTheHeadroomThatTheWinnerDoesNotUse(t *testing.T) {
	allowances := []struct {
		name, source, backupBus string
		kw                      float64
	}{{"utility", "", "", 6500}, {"source", "a", "a0", 4500}}
	for _, allowance := range allowances {
		for _, failure := range []string{"stuck tie", "failed test", "later fault", "operator's open"} {
			t.Run(fmt.Sprint(allowance.name, "/", failure), func(t *testing.T) {
				t.Parallel()
				f := leadertest.StartFixture(t, removeTies, addBidders(allowance.backupBus))
				setAllowance(f, allowance.source, allowance.kw)
				f.PlayFault("x1")
				f.PlayFault("y1")
				f.AdvanceTime(10 * time.Minute)
				f.ExpectDead("x1 x2 y1 y2")
				switch failure {
				case "stuck tie":
					f.BeginEvent(scenario.Event{Type: scenario.SwitchStuck, Switches: []string{"x-tie"}})
				case "failed test":
					f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "x2"})
				}
				f.OpenSwitch("a34") // This leaves headroom for one of x2 and y2.
				f.AdvanceTime(25 * time.Second)
				switch failure {
				case "stuck tie", "failed test":
					f.ExpectDead("a4 x1 x2 y1")
				case "later fault":
					f.ExpectDead("a4 x1 y1 y2")
					f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "x2"})
				case "operator's open":
					f.ExpectDead("a4 x1 y1 y2")
					f.OpenSwitch("x-tie")
				}
				f.AdvanceTime(5 * time.Second)
				f.ExpectDead("a4 x1 x2 y1")
			})
		}
	}
}
