package execute_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// pickupTime covers the delay after the loss of a source, and the switching that follows.
const pickupTime = 10 * time.Second

func (f *fixture) loseSource(id string) (returnSource func()) {
	return f.beginEvent(scenario.Event{Type: scenario.SourceLoss, Sources: []string{id}})
}

func (f *fixture) isSourceLost(id string) bool {
	return f.getTerm().Draft.IsSourceLost(f.model.SourceByID[id])
}

func rateSource(id string, kva float64) func(*grid.Network) {
	return func(network *grid.Network) {
		index := slices.IndexFunc(network.Sources, func(source grid.SourceRecord) bool { return source.ID == id })
		network.Sources[index].RatingKVA = kva
	}
}

func changeBus(id string, change func(*grid.BusRecord)) func(*grid.Network) {
	return func(network *grid.Network) {
		change(&network.Buses[slices.IndexFunc(network.Buses, func(bus grid.BusRecord) bool { return bus.ID == id })])
	}
}

// removeTies leaves each feeder with its own source alone.
func removeTies(network *grid.Network) {
	network.Switches = slices.DeleteFunc(network.Switches, func(sw grid.SwitchRecord) bool { return sw.NormallyOpen })
}

func TestLostSourceIsPickedUpAfterItsDelayAndAReturnToNormalUndoesThat(t *testing.T) {
	f := startFixture(t, shareSource)
	returnSource := f.loseSource("a")
	f.advanceTime(4900 * time.Millisecond)
	f.expectOffNormal("")
	f.advanceTime(3 * time.Second)
	f.expectDead("")
	f.expectOffNormal("a-cb ab ac b-cb")
	f.sendWrite(&fenmarkv1.ReturnToNormalRequest{Feeder: "a"}, "")
	f.sendWrite(&fenmarkv1.ReturnToNormalRequest{Feeder: "b"}, "")
	f.advanceTime(pickupTime)
	f.expectOffNormal("a-cb ab ac b-cb")
	returnSource()
	f.advanceTime(2 * pickupTime)
	f.expectDead("")
	f.expectOffNormal("")
}

func TestLossWithinTheDelayMovesNothing(t *testing.T) {
	f := startFixture(t)
	returnSource := f.loseSource("a")
	f.advanceTime(4 * time.Second)
	returnSource()
	f.advanceTime(pickupTime)
	f.expectDead("")
	expectEqual(t, "the moves of a-cb", f.countMovesOf("a-cb"), 0)
	expectEqual(t, "whether a is lost", f.isSourceLost("a"), false)
}

func TestNewLeaderActsOnALossThatBeganBeforeItsTerm(t *testing.T) {
	f := startFixture(t)
	f.loseSource("a")
	f.advanceTime(2 * time.Second)
	f.restartReplica()
	f.advanceTime(pickupTime)
	f.expectDead("")
}

func TestNeighboursPickUpTheHighestPriorityThatFits(t *testing.T) {
	f := startFixture(t, shareSource, rateSource("c", 3500),
		changeBus("b1", func(bus *grid.BusRecord) { bus.Priority = new(5.0) }))
	f.loseSource("a")
	f.advanceTime(pickupTime)
	f.expectDead("a1 a2 a3")
}

func TestSilentBreakerOfALostSourceIsEnclosedAndNeverBackfed(t *testing.T) {
	f := startFixture(t, shareSource)
	f.cutRadio("a-cb")
	f.advanceTime(settleTime)
	returnSource := f.loseSource("a")
	f.advanceTime(pickupTime)
	f.expectDead("a1")
	f.expectOffNormal("a12 ab ac b-cb")
	returnSource()
	f.advanceTime(pickupTime)
	f.expectDead("")
}

func TestStuckBreakerOfALostSourceIsEnclosed(t *testing.T) {
	f := startFixture(t)
	f.beginEvent(scenario.Event{Type: scenario.SwitchStuck, Switches: []string{"a-cb"}})
	f.loseSource("a")
	f.advanceTime(pickupTime)
	f.expectDead("a1")
}

func TestSensorsBehindASilentBreakerShowTheReturnOfItsSource(t *testing.T) {
	f := startFixture(t)
	returnSource := f.loseSource("a")
	f.advanceTime(time.Second)
	f.cutRadio("a-cb")
	f.advanceTime(pickupTime)
	f.expectDead("a1")
	returnSource()
	f.advanceTime(pickupTime)
	expectEqual(t, "whether a is lost", f.isSourceLost("a"), false)
}

func TestNoCloseDrawsItsSupplyFromALostSource(t *testing.T) {
	f := startFixture(t)
	f.setFeederMode("b", fenmarkv1.Mode_MODE_SUPPLY_ONLY)
	f.loseSource("b")
	f.loseSource("a")
	f.advanceTime(pickupTime)
	f.expectOffNormal("a-cb ac")
	f.closeSwitch("ab", "two supplies")
	f.closeSwitch("a-cb", "two supplies")
}

func TestOutageBeforeALossOfItsSourceStaysHeld(t *testing.T) {
	f := startFixture(t)
	f.cutRadio("a23")
	f.advanceTime(settleTime)
	f.moveByHand("a23", "open")
	f.advanceTime(2 * time.Second)
	f.loseSource("a")
	f.advanceTime(2 * pickupTime)
	f.expectDead("a1 a2 a3 a4")
}

func TestReturnedSourceTakesItsLoadInStages(t *testing.T) {
	f := startFixture(t, removeTies, rateSource("a", 4600))
	returnSource := f.loseSource("a")
	f.advanceTime(10 * time.Minute)
	returnSource()
	f.advanceTime(pickupTime)
	f.expectDead("a4")
	f.advanceTime(15 * time.Minute)
	f.expectDead("")
	f.expectOffNormal("")
}

func TestBackfeedOfALostSourceIsNoReturn(t *testing.T) {
	f := startFixture(t, shareSource)
	f.setFeederMode("a", fenmarkv1.Mode_MODE_DISABLED)
	f.loseSource("a")
	f.advanceTime(pickupTime)
	f.moveByHand("ac", "closed")
	f.advanceTime(pickupTime)
	expectEqual(t, "whether a is lost", f.isSourceLost("a"), true)
}

func TestTagWaitsForALossOfItsSourceThatIsNotYetReported(t *testing.T) {
	f := startFixture(t)
	f.loseSource("a")
	f.sendWrite(&fenmarkv1.PlaceTagRequest{Bus: "a2"}, "")
	f.waitUntil(func() bool { return f.getTerm().Draft.Tags()[0].Confirmed })
	expectEqual(t, "whether a-cb is closed", f.getSwitch("a-cb").Closed, false)
}

func TestSegmentThatWasTaggedBeforeALossIsNotCalledDeadUntilASwitchOpens(t *testing.T) {
	f := startFixture(t)
	f.setFeederMode("a", fenmarkv1.Mode_MODE_DISABLED)
	f.placeConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "a2"})
	f.loseSource("a")
	f.expectTagSupply("unknown")
	f.sendWrite(&fenmarkv1.ListOutagesRequest{Buses: []string{"a2"}}, "")
	outage := f.response.Message.(*fenmarkv1.ListOutagesResponse).Segments[0]
	expectEqual(t, "the supply of a2", outage.Supply, fenmarkv1.Supply_SUPPLY_UNKNOWN)
	f.setFeederMode("a", fenmarkv1.Mode_MODE_AUTOMATIC)
	f.expectTagSupply("dead")
}

// The source has too many segments for its feeders to be planned together, and room for one feeder.
func TestReturnedSourceRestoresTheFeederOfTheHighestPriorityFirst(t *testing.T) {
	const feederCount, lateralCount = 8, 40
	f := startFixture(t, func(network *grid.Network) {
		*network = grid.Network{Sources: []grid.SourceRecord{{ID: "a", Bus: "a0", KV: 12.47, RatingKVA: 9000}},
			Buses: []grid.BusRecord{{ID: "a0"}}}
		for feeder := range feederCount {
			id := fmt.Sprint("f", feeder)
			network.Feeders = append(network.Feeders, grid.FeederRecord{ID: id, Breaker: id + "-cb"})
			network.Buses = append(network.Buses, grid.BusRecord{ID: id, KW: 1000})
			network.Switches = append(network.Switches,
				grid.SwitchRecord{ID: id + "-cb", Kind: "breaker", From: "a0", To: id})
			for lateral := range lateralCount {
				bus := fmt.Sprint(id, "-", lateral)
				network.Buses = append(network.Buses, grid.BusRecord{ID: bus})
				network.Switches = append(network.Switches, grid.SwitchRecord{ID: bus, Kind: "fuse", From: id, To: bus})
			}
		}
	}, changeBus("f6", func(bus *grid.BusRecord) { bus.KW, bus.Priority = 500, new(2.0) }))
	f.setAllowance("a", 1100)
	f.cycleSources("a")
	f.setClosingStopped(false)
	f.advanceTime(pickupTime)
	expectEqual(t, "whether f6 is dead", f.getSegment("f6").Dead, false)
}

// The records of a1 no longer hold the first loss when a-cb opens, so they cannot show that a12 began the outage of a3.
func TestSecondLossOfASourceHoldsNoLoadThatIsDeadSinceTheFirst(t *testing.T) {
	f := startFixture(t, removeTies, removeController("a12"))
	returnSource := f.loseSource("a")
	f.advanceTime(pickupTime)
	f.sendWrite(&fenmarkv1.SetAllowanceRequest{Source: "a", Kw: new(2500.0)}, "")
	returnSource()
	f.advanceTime(time.Minute)
	f.expectDead("a3 a4")
	f.loseSource("a")
	f.advanceTime(pickupTime)
	expectEqual(t, "whether a3 is held", f.getSegment("a3").Held, false)
}
