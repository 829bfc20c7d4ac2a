package telemetry

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/switchio"
)

const localClock, remoteClock = 1, 2

func newTestTable(t *testing.T) *Table {
	t.Helper()
	model, err := grid.Load("../../grid/testdata/two_feeders.json")
	if err != nil {
		t.Fatal(err)
	}
	return NewTable(model, localClock)
}

// drawClockPair returns the local clock's reading at each millisecond of a remote
// clock. The drift changes at random, and is often at its limit.
func drawClockPair(random *rand.Rand, length int) []time.Duration {
	local := []time.Duration{time.Duration(random.Int64N(int64(time.Hour)))}
	var driftPPM time.Duration
	for len(local) < length {
		if random.IntN(length/4) == 0 || len(local) == 1 {
			driftPPM = time.Duration(max(-1, min(1, 4*random.Float64()-2)) * fieldlink.MaxDriftPPM)
		}
		local = append(local, local[len(local)-1]+time.Millisecond+driftPPM) // 1 ppm of 1 ms is 1 ns.
	}
	return local
}

func TestTranslateIsALowerBoundUnderDrift(t *testing.T) {
	const lengthMS, maxDelay = 60_000, 50 * time.Millisecond
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 1))
		truth, clocks := drawClockPair(random, lengthMS), Clocks{Local: localClock}
		for range 50 {
			related := random.IntN(lengthMS)
			delay := max(0, time.Duration(random.Int64N(int64(2*maxDelay)))-maxDelay)
			clocks.Relate(remoteClock, fieldlink.FromMilliseconds(uint64(related)), truth[related]-delay, 0)
			for _, stamp := range []int{0, related, random.IntN(lengthMS), lengthMS - 1} {
				bound, datedFrom := clocks.Translate(remoteClock, fieldlink.FromMilliseconds(uint64(stamp)))
				ok := datedFrom != state.Never
				maxSlack := maxDelay + 2*fieldlink.MaxDriftPPM*lengthMS*2
				if slack := truth[stamp] - bound; !ok || slack < 0 || slack > maxSlack {
					t.Fatalf("seed %d: the bound for %d ms is %v (ok %t), expected at most %v below %v", seed, stamp, bound, ok, maxSlack, truth[stamp])
				}
			}
		}
	}
}

func TestRelateKeepsTheBetterAnchorAndForgetsTheOldestClock(t *testing.T) {
	clocks := Clocks{Local: localClock}
	clocks.Relate(remoteClock, time.Second, 10*time.Second, 0)
	clocks.Relate(remoteClock, 2*time.Second, 5*time.Second, 0)
	if bound, _ := clocks.Translate(remoteClock, time.Second); bound != 10*time.Second {
		t.Errorf("after a delayed echo the bound is %v, expected 10s", bound)
	}
	for boot := range uint32(maxRemoteClocks) {
		clocks.Relate(100+boot, 0, 0, 0)
	}
	if bound, _ := clocks.Translate(remoteClock, 0); bound != state.Never {
		t.Errorf("the clock is still known after %d later ones", maxRemoteClocks)
	}
}

func recordFull(table *Table, now time.Duration, status fieldlink.Status, events ...switchio.Event) error {
	report := fieldlink.Report{Status: status, Flags: fieldlink.AllGroups, Events: events}
	return table.Record(now, 0, report.Append(nil))
}

func TestRecordOrdersByTheCabinetAndNotByArrival(t *testing.T) {
	for name, c := range map[string]struct {
		boot     uint32
		time     time.Duration
		expected error
	}{
		"later heartbeat":                  {7, 1001 * time.Millisecond, nil},
		"later boot":                       {8, 2 * time.Second, nil},
		"duplicate":                        {7, time.Second, ErrStale},
		"earlier heartbeat":                {7, 999 * time.Millisecond, ErrStale},
		"detached controller, still alive": {6, 9 * time.Second, ErrStale},
	} {
		table := newTestTable(t)
		firstErr := recordFull(table, time.Second, fieldlink.Status{Cabinet: 1, Boot: 7, BootNumber: 7, Time: time.Second})
		err := recordFull(table, 2*time.Second, fieldlink.Status{Cabinet: 1, Boot: c.boot, BootNumber: uint64(c.boot), Time: c.time})
		if isStored := table.Link(0).ReceivedAt == 2*time.Second; firstErr != nil || !errors.Is(err, c.expected) || isStored != (err == nil) {
			t.Errorf("%s: error %v, stored %t; expected error %v", name, err, isStored, c.expected)
		}
	}
}

func TestReplacedCabinetWinsOnlyWithAProof(t *testing.T) {
	table := newTestTable(t)
	sample := func(cabinet uint32, cabinetTime, stamp time.Duration) fieldlink.Status {
		return fieldlink.Status{Cabinet: cabinet, Boot: cabinet, Time: cabinetTime, Clock: localClock, Stamp: stamp, ContactTime: cabinetTime}
	}
	for index, step := range []struct {
		name     string
		status   fieldlink.Status
		expected uint32
	}{
		{"first status", sample(1, time.Hour, 9*time.Second), 1},
		{"replacement with no fresh stamp", sample(2, time.Second, 9*time.Second), 1},
		{"replacement with a fresh stamp", sample(2, 2*time.Second, 11*time.Second), 2},
		{"replay of the old cabinet's last status", sample(1, time.Hour+time.Second, 10*time.Second), 2},
	} {
		err := recordFull(table, time.Duration(10+index)*time.Second, step.status)
		if link := table.Link(0); link.Status.Cabinet != step.expected || link.NeedsFull != (err != nil) {
			t.Errorf("%s: error %v and link %+v, expected cabinet %d", step.name, err, link, step.expected)
		}
	}
}

func TestOnlyAValidEchoProvesFreshness(t *testing.T) {
	for name, c := range map[string]struct {
		clock           uint32
		stamp, expected time.Duration
	}{
		"delayed by 9 s":  {localClock, time.Second, time.Second},
		"related clock":   {remoteClock, 500 * time.Millisecond, 4 * time.Second},
		"no downlink yet": {0, 9 * time.Second, state.Never},
		"unknown clock":   {3, 9 * time.Second, state.Never},
		"from the future": {localClock, 10_001 * time.Millisecond, state.Never},
	} {
		table := newTestTable(t)
		table.Clocks.Relate(remoteClock, 500*time.Millisecond, 4*time.Second, 0)
		err := recordFull(table, 10*time.Second, fieldlink.Status{Cabinet: 1, Boot: 7, Clock: c.clock, Stamp: c.stamp})
		if actual := table.Link(0).SampledAfter; err != nil || actual != c.expected {
			t.Errorf("%s: SampledAfter is %v with error %v, expected %v", name, actual, err, c.expected)
		}
	}
}

func TestStampThatContradictsTheCabinetClockProvesNothing(t *testing.T) {
	table := newTestTable(t)
	firstErr := recordFull(table, 10*time.Second, fieldlink.Status{Cabinet: 1, Boot: 7, Time: time.Minute})
	// The cabinet clock had passed 63 s by the time of this stamp, which it claims to have received by 61 s.
	err := recordFull(table, 14*time.Second, fieldlink.Status{
		Cabinet: 1, Boot: 7, Time: 61 * time.Second, ContactTime: 61 * time.Second, Clock: localClock, Stamp: 13500 * time.Millisecond,
	})
	if link := table.Link(0); errors.Join(firstErr, err) != nil || link.ContactAt != state.Never || link.SampledAfter != state.Never {
		t.Errorf("errors %v and %v, ContactAt %v and SampledAfter %v, expected no error and no date", firstErr, err, link.ContactAt, link.SampledAfter)
	}
}

func TestTimeBoundsHoldAndStayTightUnderDrift(t *testing.T) {
	const lengthMS, maxDelayMS, maxFinalSlack = 60_000, 400, 120 * time.Millisecond
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 2))
		truth, table := drawClockPair(random, lengthMS), newTestTable(t)
		var sampleSlack, clockSlack time.Duration
		for sentAt := 0; sentAt < lengthMS-3*maxDelayMS; sentAt += 2 * maxDelayMS {
			contactAt := sentAt + random.IntN(maxDelayMS)
			sampledAt := contactAt + random.IntN(maxDelayMS)
			receivedAt := sampledAt + random.IntN(maxDelayMS)
			err := recordFull(table, truth[receivedAt], fieldlink.Status{
				Cabinet: 1, Boot: 7, Time: time.Duration(sampledAt) * time.Millisecond,
				Clock: localClock, Stamp: truth[sentAt], ContactTime: time.Duration(contactAt) * time.Millisecond,
			})
			sampleSlack, clockSlack = truth[sampledAt]-table.Link(0).SampledAfter, time.Duration(receivedAt)*time.Millisecond-table.Link(0).GetClockBound(truth[receivedAt])
			if err != nil || min(sampleSlack, clockSlack) < -time.Millisecond/10 {
				t.Fatalf("seed %d: error %v; SampledAfter is %v and GetClockBound %v below the truth", seed, err, sampleSlack, clockSlack)
			}
		}
		if max(sampleSlack, clockSlack) > maxFinalSlack {
			t.Errorf("seed %d: SampledAfter is %v and GetClockBound %v below the truth, expected at most %v", seed, sampleSlack, clockSlack, maxFinalSlack)
		}
	}
}

func TestEventsMergeUntilDiscarded(t *testing.T) {
	table := newTestTable(t)
	for index, run := range [][]switchio.Event{{{Sequence: 1}, {Sequence: 2}}, {{Sequence: 2}, {Sequence: 3}}, {{Sequence: 3}}, {{Sequence: 40}}} {
		status := fieldlink.Status{Cabinet: 1, Boot: 1, Time: time.Duration(index) * time.Second, Sequence: run[len(run)-1].Sequence}
		if err := recordFull(table, status.Time, status, run...); err != nil {
			t.Fatal(err)
		}
	}
	table.DiscardEvents(0, 1)
	link, expected := table.Link(0), []switchio.Event{{Sequence: 2}, {Sequence: 3}, {Sequence: 40}}
	if !slices.Equal(link.Events, expected) || link.FirstRetained != 9 || link.ChangeCount != 3 || len(link.BuildReport().Events) != 1 {
		t.Errorf("the link is %+v, expected events %v, FirstRetained 9, 3 changes, and 1 event to relay", link, expected)
	}
}

func TestRoundTripFollowsTheMedianOfItsSubstation(t *testing.T) {
	table := newTestTable(t)
	samples := []time.Duration{250 * time.Millisecond, 300 * time.Millisecond, 20 * time.Second}
	for index := range 300 {
		stamp := time.Duration(index) * time.Minute
		status := fieldlink.Status{Cabinet: 1, Boot: 7, Time: stamp + time.Second, Clock: localClock, Stamp: stamp, ContactTime: stamp}
		if err := recordFull(table, status.Time+samples[index%len(samples)], status); err != nil {
			t.Fatal(err)
		}
	}
	if actual := table.RoundTrip(0); (actual - samples[1]).Abs() > 30*time.Millisecond {
		t.Errorf("the round trip is %v, expected about %v", actual, samples[1])
	}
	if actual := table.RoundTrip(table.model.SwitchByID["cb2"]); actual != initialRoundTrip {
		t.Errorf("the round trip of the other substation is %v, expected %v", actual, initialRoundTrip)
	}
}

func TestOneCabinetClockAloneShowsNoSuspend(t *testing.T) {
	var detector suspendDetector
	for _, sw := range []grid.SwitchIndex{1, 1, 2, 1} {
		if detector.observeClock(sw, time.Duration(2-sw)*time.Second); detector.isDetected {
			t.Fatal("the gains of one clock count as a suspend")
		}
	}
	if detector.observeClock(3, time.Second); !detector.isDetected {
		t.Error("the gains of two clocks in a row do not count as a suspend")
	}
}

func TestStatusIsDatedOnceTheClockThatItEchoesIsRelated(t *testing.T) {
	for checkedSince, expected := range map[time.Duration]bool{0: true, 6 * time.Second: false} {
		table := newTestTable(t)
		if err := recordFull(table, 2*time.Second, fieldlink.Status{Cabinet: 1, Boot: 1, Clock: remoteClock, Stamp: 5 * time.Second, Time: time.Hour, ContactTime: time.Hour}); err != nil {
			t.Fatal(err)
		}
		if sampledAfter, _ := table.DateSample(0); sampledAfter != state.Never {
			t.Errorf("the status of an unknown clock is dated at %v", sampledAfter)
		}
		table.Clocks.Relate(remoteClock, 7*time.Second, 3*time.Second, checkedSince)
		sampledAfter, datedFrom := table.DateSample(0)
		if isChecked := table.Clocks.IsChecked(datedFrom); isChecked != expected || sampledAfter > time.Second || sampledAfter < 990*time.Millisecond {
			t.Errorf("with the clock checked since %v, the status is dated at %v (checked %t), expected just under 1s (checked %t)", checkedSince, sampledAfter, isChecked, expected)
		}
	}
}
