package observe_test

import (
	"fmt"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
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
func loseSources(f *leadertest.Fixture, first, end int, expectsStop bool) {
	f.T.Helper()
	for index := first; index < end; index++ {
		f.BeginEvent(scenario.Event{Type: scenario.SourceLoss, Sources: []string{fmt.Sprint("s", index)}})
	}
	f.AdvanceTime(4 * time.Second)
	leadertest.ExpectEqual(f.T, "whether closing is stopped", f.GetTerm().Draft.Policy().ClosingStopped, expectsStop)
}

func TestLostGridStopsClosingAndOnlyNewLossesCountAfterAResume(t *testing.T) {
	f := leadertest.StartFixture(t, addSources)
	loseSources(f, 0, 10, false)
	f.RestartReplica()
	f.AdvanceTime(leadertest.SettleTime)
	loseSources(f, 10, 11, true)
	f.SendWrite(&fenmarkv1.SetClosingStoppedRequest{}, "")
	f.RestartReplica()
	f.AdvanceTime(leadertest.SettleTime)
	loseSources(f, 11, 21, false)
	loseSources(f, 21, 22, true)
}

func TestLossesThatSpanOverAMinuteDoNotStopClosing(t *testing.T) {
	f := leadertest.StartFixture(t, addSources)
	loseSources(f, 0, 6, false)
	f.AdvanceTime(time.Minute)
	loseSources(f, 6, 12, false)
}

func TestTagBehindALostSourceWaitsForAnOpenSwitch(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.BeginEvent(scenario.Event{Type: scenario.SourceLoss, Sources: []string{"a"}})
	f.AdvanceTime(2 * time.Second)
	f.SendWrite(&fenmarkv1.PlaceTagRequest{Bus: "a2"}, "")
	f.AdvanceTime(2 * time.Second)
	leadertest.ExpectEqual(t, "whether the tag is confirmed", f.GetTerm().Draft.Tags()[0].Confirmed, false)
	f.MoveByHand("a-cb", "open")
	f.WaitUntil(func() bool { return f.GetTerm().Draft.Tags()[0].Confirmed })
}

func TestSilentBreakerOfAReportedLostSourceStaysClosed(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.ShareSource)
	f.CutRadio("a-cb")
	f.AdvanceTime(leadertest.SettleTime)
	f.BeginEvent(scenario.Event{Type: scenario.SourceLoss, Sources: []string{"a"}})
	f.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "whether a-cb is logged as closed", f.GetSwitch("a-cb").Closed, true)
}

func TestOnlyBreakerOfALostSourceStaysClosedWhileSilent(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.CutRadio("a-cb")
	f.AdvanceTime(leadertest.SettleTime)
	f.BeginEvent(scenario.Event{Type: scenario.SourceLoss, Sources: []string{"a"}})
	f.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "whether a-cb is logged as closed", f.GetSwitch("a-cb").Closed, true)
}

func TestEndedLossesCountAfterAFailover(t *testing.T) {
	f := leadertest.StartFixture(t, addSources)
	endLoss := f.BeginEvent(scenario.Event{
		Type: scenario.SourceLoss, Sources: []string{"s0", "s1", "s2", "s3", "s4", "s5", "s6", "s7"},
	})
	f.AdvanceTime(3 * time.Second)
	endLoss()
	f.AdvanceTime(38 * time.Second)
	f.RestartReplica()
	f.AdvanceTime(leadertest.SettleTime)
	loseSources(f, 8, 16, true)
}

func TestNewTermDoesNotRepeatAnEndedLoss(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.ShareSource)
	endLoss := f.BeginEvent(scenario.Event{Type: scenario.SourceLoss, Sources: []string{"a"}})
	f.AdvanceTime(2 * time.Second)
	f.CutRadio("b-cb")
	f.AdvanceTime(time.Second)
	endLoss()
	f.AdvanceTime(2 * leadertest.SettleTime)
	incident := f.GetSegment("a0").SourceLoss.Incident
	f.ApplyModelEdit(func(network *grid.Network) { network.Feeders[2].RatingKVA = 9000 })
	f.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "the incident of the latest loss", f.GetSegment("a0").SourceLoss.Incident, incident)
}

func TestLostGridIsNamedInAnEarlierStopOfClosing(t *testing.T) {
	f := leadertest.StartFixture(t, addSources)
	f.SendWrite(&fenmarkv1.SetClosingStoppedRequest{
		Stopped: true, Options: &fenmarkv1.WriteOptions{Reason: "radio work"},
	}, "")
	loseSources(f, 0, 12, true)
	f.ExpectMatch(f.GetTerm().Draft.Policy().StopReason, "^radio work; since then, many sources [^;]*$")
}

func TestLaterStopOfClosingKeepsTheNoticeOfALostGrid(t *testing.T) {
	f := leadertest.StartFixture(t, addSources)
	loseSources(f, 0, 12, true)
	for _, reason := range []string{"radio work", "crews on the lines"} {
		f.SendWrite(&fenmarkv1.SetClosingStoppedRequest{
			Stopped: true, Options: &fenmarkv1.WriteOptions{Reason: reason},
		}, "")
		f.ExpectMatch(f.GetTerm().Draft.Policy().StopReason, "^"+reason+"; before that, many sources [^;]*$")
	}
}
