package telemetry

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
)

const localClock, remoteClock = 1, 2

func newTestTable(t *testing.T) *Table {
	t.Helper()
	model, err := grid.Load("../../grid/testdata/two_feeders.json")
	if err != nil {
		t.Fatal(err)
	}
	return NewTable(model, localClock, 0)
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
			clocks.Relate(remoteClock, FromMilliseconds(uint64(related)), truth[related]-delay)
			for _, stamp := range []int{0, related, random.IntN(lengthMS), lengthMS - 1} {
				bound, ok := clocks.Translate(remoteClock, FromMilliseconds(uint64(stamp)))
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
	clocks.Relate(remoteClock, time.Second, 10*time.Second)
	clocks.Relate(remoteClock, 2*time.Second, 5*time.Second)
	if bound, _ := clocks.Translate(remoteClock, time.Second); bound != 10*time.Second {
		t.Errorf("after a delayed echo the bound is %v, expected 10s", bound)
	}
	for boot := range uint32(maxRemoteClocks) {
		clocks.Relate(100+boot, 0, 0)
	}
	if _, ok := clocks.Translate(remoteClock, 0); ok {
		t.Errorf("the clock is still known after %d later ones", maxRemoteClocks)
	}
}

func TestRecordOrdersByReadingAndNotByArrival(t *testing.T) {
	for _, c := range []struct {
		name     string
		status   fieldpb.Status
		expected bool
	}{
		{"later heartbeat", fieldpb.Status{Boot: 7, Reading: 5, TimeMs: 1001}, true},
		{"higher reading after a reboot", fieldpb.Status{Boot: 8, Reading: 6, TimeMs: 1}, true},
		{"duplicate", fieldpb.Status{Boot: 7, Reading: 5, TimeMs: 1000}, false},
		{"earlier heartbeat", fieldpb.Status{Boot: 7, Reading: 5, TimeMs: 999}, false},
		{"lower reading from an earlier boot", fieldpb.Status{Boot: 6, Reading: 4, TimeMs: 9000}, false},
		{"equal reading from another boot", fieldpb.Status{Boot: 6, Reading: 5, TimeMs: 9000}, false},
	} {
		table := newTestTable(t)
		table.Record(time.Second, 0, &fieldpb.Status{Boot: 7, Reading: 5, TimeMs: 1000})
		isNew := table.Record(2*time.Second, 0, &c.status)
		if isStored := table.Link(0).ReceivedAt == 2*time.Second; isNew != c.expected || isStored != c.expected || table.HeardCount() != 1 {
			t.Errorf("%s: new %t, stored %t, %d heard; expected %t and 1 heard", c.name, isNew, isStored, table.HeardCount(), c.expected)
		}
	}
}

func TestOnlyAValidEchoProvesFreshness(t *testing.T) {
	for _, c := range []struct {
		name     string
		clock    uint32
		echoMS   uint64
		expected time.Duration
	}{
		{"delayed by 9 s", localClock, 1000, time.Second},
		{"related clock", remoteClock, 500, 4 * time.Second},
		{"no downlink yet", 0, 9900, state.Never},
		{"unknown clock", 3, 9900, state.Never},
		{"from the future", localClock, 10_001, state.Never},
		{"overflowing", localClock, math.MaxUint64, state.Never},
	} {
		table := newTestTable(t)
		table.Clocks.Relate(remoteClock, 500*time.Millisecond, 4*time.Second)
		table.Record(10*time.Second, 0, &fieldpb.Status{Boot: 7, Clock: c.clock, EchoMs: c.echoMS})
		if actual := table.Link(0).SampledAfter; actual != c.expected {
			t.Errorf("%s: SampledAfter is %v, expected %v", c.name, actual, c.expected)
		}
	}
}

func TestLostAfterIsALowerBoundUnderDrift(t *testing.T) {
	const lengthMS = 60_000
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 2))
		truth, table := drawClockPair(random, lengthMS), newTestTable(t)
		live, dead := table.model.Switches[0].Segments[grid.From], table.model.Switches[0].Segments[grid.To]
		lostAt := random.IntN(lengthMS / 2)
		for sampledAt := lostAt; sampledAt < lengthMS; sampledAt += 1 + random.IntN(4000) {
			table.Record(truth[sampledAt]+time.Duration(random.Int64N(int64(time.Second))), 0, &fieldpb.Status{
				Boot: 7, TimeMs: uint64(sampledAt), Flags: uint32(fieldpb.Flag_FLAG_FROM_LIVE),
				Clock: localClock, EchoMs: uint64(truth[sampledAt].Milliseconds()), ToDeadMs: uint64(sampledAt - lostAt),
			})
			if slack := truth[lostAt] - table.LostAfter(dead); slack < 0 || slack > 2*time.Millisecond || table.LostAfter(live) != state.Never {
				t.Fatalf("seed %d: LostAfter is %v for the dead side and %v for the live one; the loss was at %v",
					seed, table.LostAfter(dead), table.LostAfter(live), truth[lostAt])
			}
		}
	}
}

func TestRoundTripFollowsTheMedianOfItsSubstation(t *testing.T) {
	table := newTestTable(t)
	samples := []time.Duration{250 * time.Millisecond, 300 * time.Millisecond, 20 * time.Second}
	for index := range 300 {
		echo := time.Duration(index) * time.Minute
		table.Record(echo+samples[index%len(samples)], 0, &fieldpb.Status{Boot: 7, Reading: uint64(index), Clock: localClock, EchoMs: uint64(echo.Milliseconds())})
	}
	if actual := table.RoundTrip(0); (actual - samples[1]).Abs() > 30*time.Millisecond {
		t.Errorf("the round trip is %v, expected about %v", actual, samples[1])
	}
	if actual := table.RoundTrip(table.model.SwitchByID["cb2"]); actual != initialRoundTrip {
		t.Errorf("the round trip of the other substation is %v, expected %v", actual, initialRoundTrip)
	}
}
