package fieldlink

import (
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
	"fenmark.example/fenmark/internal/switchio"
)

// baseStatus is 10 s before the wrap of the 32-bit time, with loss counts about to wrap too.
var baseStatus = Status{
	Cabinet: 0xc0ffee, Boot: 0xb007, BootNumber: 3, Time: (1<<32 - 10_000) * time.Millisecond, LossCounts: [2]uint32{1<<32 - 1, 0x1234567e},
	Closed: true, Live: [2]bool{true, true}, HasLineTest: true, Epoch: 70_000, Result: ResultDone, GrantVersion: 9, CurrentA: 200,
	Clock: 77, Stamp: time.Hour, ContactTime: (1<<32 - 12_000) * time.Millisecond, WitnessTerm: 2, WitnessIndex: 90_000,
}

// drawReport returns a report that follows base, with only the groups that have changed.
func drawReport(random *rand.Rand, base *Status) Report {
	r := Report{Status: *base}
	for range random.IntN(12) {
		r.Sequence, r.Time = r.Sequence+1, r.Time+FromMilliseconds(random.Uint64N(3000))
		event := switchio.Event{
			Sequence: r.Sequence, Time: r.Time, Closed: random.IntN(2) == 0, Cause: switchio.Cause(random.IntN(5)), LossCounts: r.LossCounts,
			Passage: switchio.Direction(random.IntN(3)), HasSag: random.IntN(2) == 0, TestFailed: random.IntN(8) == 0, Epoch: random.Uint64N(2) * random.Uint64N(99_000),
		}
		for side, wasLive := range r.Live {
			if event.Live[side] = random.IntN(2) == 0; wasLive && !event.Live[side] {
				event.LossCounts[side]++
			}
		}
		r.Closed, r.Cause, r.Live, r.LossCounts, r.Events = event.Closed, event.Cause, event.Live, event.LossCounts, append(r.Events, event)
	}
	r.Time += FromMilliseconds(1 + random.Uint64N(5000))
	r.ContactTime = r.Time + time.Millisecond - FromMilliseconds(random.Uint64N(2)*random.Uint64N(5000))
	r.Stamp += r.ContactTime - base.ContactTime + FromMilliseconds(random.Uint64N(2000)) - time.Second
	r.Epoch, r.Result, r.Moving = r.Epoch+random.Uint64N(2), Result(random.IntN(int(ResultCount))), random.IntN(4) == 0
	r.Clock, r.GrantVersion, r.CurrentA, r.WitnessIndex = r.Clock+random.Uint32N(2), r.GrantVersion+random.Uint64N(2), random.Uint32N(2), r.WitnessIndex+random.Uint64N(2)
	r.AttachTime = FromMilliseconds(random.Uint64N(2) * random.Uint64N(1<<40))
	r.Flags = r.FindChanges(base)
	return r
}

func TestReportDecodesFromItsBaseAndOnlyFromIt(t *testing.T) {
	random, base := rand.New(rand.NewPCG(1, 1)), baseStatus
	for range 2000 {
		var actual Report
		expected := drawReport(random, &base)
		payload := expected.Append(nil)
		if err := actual.Decode(payload, &base); err != nil || actual.Status != expected.Status || !slices.Equal(actual.Events, expected.Events) {
			t.Fatalf("decoded %+v with error %v, expected %+v", actual, err, expected)
		}
		if err := actual.Decode(payload[:random.IntN(len(payload))], &base); !errors.Is(err, ErrMalformed) {
			t.Fatalf("a truncated report gave the error %v, expected ErrMalformed", err)
		}
		base.Boot++
		if err := actual.Decode(payload, &base); !errors.Is(err, ErrNoBase) {
			t.Fatalf("the base of another boot gave the error %v, expected ErrNoBase", err)
		}
		expected.Flags = AllGroups
		if err := actual.Decode(expected.Append(nil), &Status{}); err != nil || actual.Status != expected.Status || !slices.Equal(actual.Events, expected.Events) {
			t.Fatalf("decoded the full report %+v with error %v, expected %+v", actual, err, expected)
		}
		base = expected.Status
	}
}

func TestReplayAfterTheTimeHasWrappedIsRejected(t *testing.T) {
	const wrap = 1 << 32 * time.Millisecond
	heartbeat, later := Report{Status: baseStatus, Flags: GroupWitness}, baseStatus
	heartbeat.Time += time.Second
	later.Time, later.ContactTime, later.Stamp = later.Time+wrap, later.ContactTime+wrap, later.Stamp+wrap
	payload := heartbeat.Append(nil)
	if err := new(Report).Decode(payload, &later); !errors.Is(err, ErrNoBase) || len(payload) != 16 {
		t.Errorf("a heartbeat of %d bytes gave the error %v, expected 16 bytes and ErrNoBase", len(payload), err)
	}
}

func TestDownlinkAndPeerReportRoundTrip(t *testing.T) {
	for _, expected := range []Downlink{{Poll: true}, {WitnessTerm: 1 << 52, SkippedTermCount: 1<<52 - 1}, {
		Clock: 7, Stamp: time.Hour, WitnessTerm: 2, WitnessIndex: 900, SaveWitness: true, HasAcknowledgement: true, Acknowledgement: Acknowledgement{1 << 31, 5},
		Schedule: Schedule{Heartbeat: 2500 * time.Millisecond, RoundTrip: 140 * time.Millisecond, BurstTime: 60 * time.Millisecond, ReachableReplicas: 5},
		Command:  Command{Epoch: 899, Plan: 4, Time: time.Minute, Boot: 3, Close: true, AwaitSupply: true, SupplySide: 1, Cancel: true},
		Grant:    &fieldpb.Grant{Version: 3},
	}} {
		var actual Downlink
		if err := actual.Decode(expected.Append(nil)); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("decoded %+v with error %v, expected %+v", actual, err, expected)
		}
	}
	var actual PeerReport
	expected := PeerReport{Boot: 1, Reading: 2, Segment: 3, Dead: true, DeadFor: time.Second, PassageBalance: -1, EchoBoot: 4, EchoReading: 5}
	if err := actual.Decode(expected.Append(nil)); err != nil || actual != expected {
		t.Errorf("decoded %+v with error %v, expected %+v", actual, err, expected)
	}
}

// FuzzReport checks that no payload panics, and that an accepted one has gap-free events.
func FuzzReport(f *testing.F) {
	seed := drawReport(rand.New(rand.NewPCG(2, 2)), &baseStatus)
	f.Add(seed.Append(nil))
	f.Fuzz(func(t *testing.T, payload []byte) {
		var report Report
		if report.Decode(payload, &baseStatus) == nil && len(report.Events) > 0 && report.Events[0].Sequence != report.Sequence+1-uint64(len(report.Events)) {
			t.Fatalf("accepted %+v", report)
		}
	})
}
