package controller

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
	"fenmark.example/fenmark/internal/switchio"
)

// loseVoltageAfterSag de-energizes both sides, as a trip upstream does.
func (f *fixture) loseVoltageAfterSag() {
	f.reading.SagCount++
	f.reading.SagNumber, f.reading.SagTime = f.reading.Number+1, f.now
	f.loseVoltage(switchio.NoPassage, fromSide, toSide)
}

func TestSectionalizingNeedsALeaseAGrantAndASag(t *testing.T) {
	for name, test := range map[string]struct {
		play          func(*fixture)
		expectedCount int
	}{
		"all three": {(*fixture).loseVoltageAfterSag, 1},
		"no sag":    {func(f *fixture) { f.loseVoltage(switchio.NoPassage, fromSide, toSide) }, 0},
		"earlier sag": {func(f *fixture) {
			f.changeReading(func(r *switchio.Reading) { r.SagCount++ })
			f.loseVoltage(switchio.NoPassage, fromSide, toSide)
		}, 0},
		"lease expired": {func(f *fixture) {
			f.advanceTime(5 * time.Second)
			f.loseVoltageAfterSag()
		}, 0},
		"lease withdrawn": {func(f *fixture) {
			f.sendDownlink(&fieldpb.Downlink{})
			f.loseVoltageAfterSag()
		}, 0},
		"lease delayed": {func(f *fixture) {
			delayed := &fieldpb.Downlink{Clock: testClock, StampMs: toMilliseconds(f.now), WitnessTerm: 2, Sectionalize: true}
			f.advanceTime(6 * time.Second)
			f.sendRawDownlink(1, delayed)
			f.loseVoltageAfterSag()
		}, 0},
		"lease after the loss": {func(f *fixture) {
			f.sendDownlink(&fieldpb.Downlink{})
			f.loseVoltageAfterSag()
			f.sendDownlink(&fieldpb.Downlink{Sectionalize: true})
		}, 0},
		"grant on the other side": {func(f *fixture) {
			f.sendDownlink(&fieldpb.Downlink{Sectionalize: true, Grant: &fieldpb.Grant{Version: 2, To: &fieldpb.GrantSide{Segment: 2, Isolate: true}}})
			f.loseVoltageAfterSag()
		}, 1},
		"grant revoked": {func(f *fixture) {
			f.sendDownlink(&fieldpb.Downlink{Sectionalize: true, Grant: &fieldpb.Grant{Version: 2, From: &fieldpb.GrantSide{Segment: 1}}})
			f.loseVoltageAfterSag()
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			_, f, _ := createSegment(t)
			f.sendDownlink(&fieldpb.Downlink{Sectionalize: true})
			f.advanceTime(10 * ms)
			test.play(f)
			f.expectRequestCount(test.expectedCount)
			for _, request := range f.requests {
				if request.Close || !request.OnlyIfDead || request.Cause != switchio.CauseGrant || request.Deadline != f.now+sectionalizeDeadline {
					t.Errorf("the request is %+v, expected a dead open under the grant within %v", request, sectionalizeDeadline)
				}
			}
		})
	}
}

func TestBurstOfSagsReducesCopies(t *testing.T) {
	for sagCount, expectedCount := range map[int]int{sagBurstCount - 1: DefaultPacing().UrgentCopies, sagBurstCount: 1} {
		f := createFixture(t, 0, true)
		f.advanceTime(time.Second)
		f.sendDownlink(&fieldpb.Downlink{AcknowledgedReading: f.reading.Number})
		for range sagCount {
			f.changeReading(func(r *switchio.Reading) { r.SagCount++ })
		}
		f.statuses = nil
		f.changeReading(func(r *switchio.Reading) { r.Closed, r.Cause, r.MoveNumber = false, switchio.CauseProtection, r.Number })
		f.advanceTime(50 * ms)
		if len(f.statuses) != expectedCount {
			t.Errorf("after %d sags, %d statuses reported the trip, expected %d", sagCount, len(f.statuses), expectedCount)
		}
	}
}
