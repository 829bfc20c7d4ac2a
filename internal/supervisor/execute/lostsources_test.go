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

// addSources adds the sources s0 to s23, each with one feeder.
func addSources(network *grid.Network) {
	for index := range 24 {
		id := fmt.Sprint("s", index)
		network.Sources = append(network.Sources, grid.SourceRecord{ID: id, Bus: id + "-0", KV: 12.47})
		network.Feeders = append(network.Feeders, grid.FeederRecord{ID: id, Breaker: id + "-cb"})
		network.Buses = append(network.Buses, grid.BusRecord{ID: id + "-0"}, grid.BusRecord{ID: id + "-1"})
		network.Switches = append(network.Switches,
			grid.SwitchRecord{ID: id + "-cb", Kind: "breaker", From: id + "-0", To: id + "-1"})
	}
}

// loseSources takes the sources with the indexes from first up to end, and compares whether closing has stopped.
func (f *fixture) loseSources(first, end int, expectsStop bool) {
	f.t.Helper()
	for index := first; index < end; index++ {
		f.beginEvent(scenario.Event{Type: scenario.SourceLoss, Sources: []string{fmt.Sprint("s", index)}})
	}
	f.advanceTime(4 * time.Second)
	expectEqual(f.t, "whether closing is stopped", f.getTerm().Draft.Policy().ClosingStopped, expectsStop)
}

func TestLostGridStopsClosingAndOnlyNewLossesCountAfterAResume(t *testing.T) {
	f := startFixture(t, addSources)
	f.loseSources(0, 10, false)
	f.restartReplica()
	f.advanceTime(settleTime)
	f.loseSources(10, 11, true)
	f.sendWrite(&fenmarkv1.SetClosingStoppedRequest{}, "")
	f.restartReplica()
	f.advanceTime(settleTime)
	f.loseSources(11, 21, false)
	f.loseSources(21, 22, true)
}

func TestLossesThatSpanOverAMinuteDoNotStopClosing(t *testing.T) {
	f := startFixture(t, addSources)
	f.loseSources(0, 6, false)
	f.advanceTime(time.Minute)
	f.loseSources(6, 12, false)
}

func TestTagBehindALostSourceWaitsForAnOpenSwitch(t *testing.T) {
	f := startFixture(t)
	f.beginEvent(scenario.Event{Type: scenario.SourceLoss, Sources: []string{"a"}})
	f.advanceTime(2 * time.Second)
	f.sendWrite(&fenmarkv1.PlaceTagRequest{Bus: "a2"}, "")
	f.advanceTime(2 * time.Second)
	expectEqual(t, "whether the tag is confirmed", f.getTerm().Draft.Tags()[0].Confirmed, false)
	f.moveByHand("a-cb", "open")
	f.waitUntil(func() bool { return f.getTerm().Draft.Tags()[0].Confirmed })
}

// shareSource moves feeder b to source a.
func shareSource(network *grid.Network) {
	changeSwitch("b-cb", func(record *grid.SwitchRecord) { record.From = "a0" })(network)
	network.Sources = slices.Delete(network.Sources, 1, 2)
	network.Buses = slices.DeleteFunc(network.Buses, func(bus grid.BusRecord) bool { return bus.ID == "b0" })
}

func TestSilentBreakerOfAReportedLostSourceStaysClosed(t *testing.T) {
	f := startFixture(t, shareSource)
	f.cutRadio("a-cb")
	f.advanceTime(settleTime)
	f.beginEvent(scenario.Event{Type: scenario.SourceLoss, Sources: []string{"a"}})
	f.advanceTime(settleTime)
	expectEqual(t, "whether a-cb is logged as closed", f.getSwitch("a-cb").Closed, true)
}

func TestOnlyBreakerOfALostSourceStaysClosedWhileSilent(t *testing.T) {
	f := startFixture(t)
	f.cutRadio("a-cb")
	f.advanceTime(settleTime)
	f.beginEvent(scenario.Event{Type: scenario.SourceLoss, Sources: []string{"a"}})
	f.advanceTime(settleTime)
	expectEqual(t, "whether a-cb is logged as closed", f.getSwitch("a-cb").Closed, true)
}
