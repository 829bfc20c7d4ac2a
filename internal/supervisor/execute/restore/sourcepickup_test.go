package restore_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// pickupTime covers the delay after the loss of a source, and the switching that follows.
const pickupTime = 10 * time.Second

func loseSource(f *leadertest.Fixture, id string) (returnSource func()) {
	return f.BeginEvent(scenario.Event{Type: scenario.SourceLoss, Sources: []string{id}})
}

func isSourceLost(f *leadertest.Fixture, id string) bool {
	return f.GetTerm().Draft.IsSourceLost(f.Model.SourceByID[id])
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
	f := leadertest.StartFixture(t, leadertest.ShareSource)
	returnSource := loseSource(f, "a")
	f.AdvanceTime(4900 * time.Millisecond)
	f.ExpectOffNormal("")
	f.AdvanceTime(3 * time.Second)
	f.ExpectDead("")
	f.ExpectOffNormal("a-cb ab ac b-cb")
	f.SendWrite(&fenmarkv1.ReturnToNormalRequest{Feeder: "a"}, "")
	f.SendWrite(&fenmarkv1.ReturnToNormalRequest{Feeder: "b"}, "")
	f.AdvanceTime(pickupTime)
	f.ExpectOffNormal("a-cb ab ac b-cb")
	returnSource()
	f.AdvanceTime(2 * pickupTime)
	f.ExpectDead("")
	f.ExpectOffNormal("")
}

func TestLossWithinTheDelayMovesNothing(t *testing.T) {
	f := leadertest.StartFixture(t)
	returnSource := loseSource(f, "a")
	f.AdvanceTime(4 * time.Second)
	returnSource()
	f.AdvanceTime(pickupTime)
	f.ExpectDead("")
	leadertest.ExpectEqual(t, "the moves of a-cb", f.CountMovesOf("a-cb"), 0)
	leadertest.ExpectEqual(t, "whether a is lost", isSourceLost(f, "a"), false)
}

func TestNewLeaderActsOnALossThatBeganBeforeItsTerm(t *testing.T) {
	f := leadertest.StartFixture(t)
	loseSource(f, "a")
	f.AdvanceTime(2 * time.Second)
	f.RestartReplica()
	f.AdvanceTime(pickupTime)
	f.ExpectDead("")
}

func TestNeighboursPickUpTheHighestPriorityThatFits(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.ShareSource, rateSource("c", 3500),
		changeBus("b1", func(bus *grid.BusRecord) { bus.Priority = new(5.0) }))
	loseSource(f, "a")
	f.AdvanceTime(pickupTime)
	f.ExpectDead("a1 a2 a3")
}

func TestSilentBreakerOfALostSourceIsEnclosedAndNeverBackfed(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.ShareSource)
	f.CutRadio("a-cb")
	f.AdvanceTime(leadertest.SettleTime)
	returnSource := loseSource(f, "a")
	f.AdvanceTime(pickupTime)
	f.ExpectDead("a1")
	f.ExpectOffNormal("a12 ab ac b-cb")
	returnSource()
	f.AdvanceTime(pickupTime)
	f.ExpectDead("")
}

func TestStuckBreakerOfALostSourceIsEnclosed(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.BeginEvent(scenario.Event{Type: scenario.SwitchStuck, Switches: []string{"a-cb"}})
	loseSource(f, "a")
	f.AdvanceTime(pickupTime)
	f.ExpectDead("a1")
}

func TestSensorsBehindASilentBreakerShowTheReturnOfItsSource(t *testing.T) {
	f := leadertest.StartFixture(t)
	returnSource := loseSource(f, "a")
	f.AdvanceTime(time.Second)
	f.CutRadio("a-cb")
	f.AdvanceTime(pickupTime)
	f.ExpectDead("a1")
	returnSource()
	f.AdvanceTime(pickupTime)
	leadertest.ExpectEqual(t, "whether a is lost", isSourceLost(f, "a"), false)
}

func TestNoCloseDrawsItsSupplyFromALostSource(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.SetFeederMode("b", fenmarkv1.Mode_MODE_SUPPLY_ONLY)
	loseSource(f, "b")
	loseSource(f, "a")
	f.AdvanceTime(pickupTime)
	f.ExpectOffNormal("a-cb ac")
	f.CloseSwitch("ab", "two supplies")
	f.CloseSwitch("a-cb", "two supplies")
}

func TestOutageBeforeALossOfItsSourceStaysHeld(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.CutRadio("a23")
	f.AdvanceTime(leadertest.SettleTime)
	f.MoveByHand("a23", "open")
	f.AdvanceTime(2 * time.Second)
	loseSource(f, "a")
	f.AdvanceTime(2 * pickupTime)
	f.ExpectDead("a1 a2 a3 a4")
}

func TestReturnedSourceTakesItsLoadInStages(t *testing.T) {
	f := leadertest.StartFixture(t, removeTies, rateSource("a", 4600))
	returnSource := loseSource(f, "a")
	f.AdvanceTime(10 * time.Minute)
	returnSource()
	f.AdvanceTime(pickupTime)
	f.ExpectDead("a4")
	f.AdvanceTime(15 * time.Minute)
	f.ExpectDead("")
	f.ExpectOffNormal("")
}

func TestBackfeedOfALostSourceIsNoReturn(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.ShareSource)
	f.SetFeederMode("a", fenmarkv1.Mode_MODE_DISABLED)
	loseSource(f, "a")
	f.AdvanceTime(pickupTime)
	f.MoveByHand("ac", "closed")
	f.AdvanceTime(pickupTime)
	leadertest.ExpectEqual(t, "whether a is lost", isSourceLost(f, "a"), true)
}

func TestTagWaitsForALossOfItsSourceThatIsNotYetReported(t *testing.T) {
	f := leadertest.StartFixture(t)
	loseSource(f, "a")
	f.SendWrite(&fenmarkv1.PlaceTagRequest{Bus: "a2"}, "")
	f.WaitUntil(func() bool { return f.GetTerm().Draft.Tags()[0].Confirmed })
	leadertest.ExpectEqual(t, "whether a-cb is closed", f.GetSwitch("a-cb").Closed, false)
}

func TestSegmentThatWasTaggedBeforeALossIsNotCalledDeadUntilASwitchOpens(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.SetFeederMode("a", fenmarkv1.Mode_MODE_DISABLED)
	f.PlaceConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "a2"})
	loseSource(f, "a")
	f.ExpectTagSupply("unknown")
	f.SendWrite(&fenmarkv1.ListOutagesRequest{Buses: []string{"a2"}}, "")
	outage := f.Response.Message.(*fenmarkv1.ListOutagesResponse).Segments[0]
	leadertest.ExpectEqual(t, "the supply of a2", outage.Supply, fenmarkv1.Supply_SUPPLY_UNKNOWN)
	f.SetFeederMode("a", fenmarkv1.Mode_MODE_AUTOMATIC)
	f.ExpectTagSupply("dead")
}

// The source has too many segments for its feeders to be planned together, and room for one feeder.
func TestReturnedSourceRestoresTheFeederOfTheHighestPriorityFirst(t *testing.T) {
	const feederCount, lateralCount = 8, 40
	f := leadertest.StartFixture(t, func(network *grid.Network) {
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
	setAllowance(f, "a", 1100)
	cycleSources(f, "a")
	f.SetClosingStopped(false)
	f.AdvanceTime(pickupTime)
	leadertest.ExpectEqual(t, "whether f6 is dead", f.GetSegment("f6").Dead, false)
}

// The records of a1 no longer hold the first loss when a-cb opens, so they cannot show that a12 began the outage of a3.
func TestSecondLossOfASourceHoldsNoLoadThatIsDeadSinceTheFirst(t *testing.T) {
	f := leadertest.StartFixture(t, removeTies, leadertest.RemoveController("a12"))
	returnSource := loseSource(f, "a")
	f.AdvanceTime(pickupTime)
	f.SendWrite(&fenmarkv1.SetAllowanceRequest{Source: "a", Kw: new(2500.0)}, "")
	returnSource()
	f.AdvanceTime(time.Minute)
	f.ExpectDead("a3 a4")
	loseSource(f, "a")
	f.AdvanceTime(pickupTime)
	leadertest.ExpectEqual(t, "whether a3 is held", f.GetSegment("a3").Held, false)
}
