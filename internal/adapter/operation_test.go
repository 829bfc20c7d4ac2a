package adapter

import (
	"errors"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/adapter/pointmap"
	"fenmark.example/fenmark/internal/switchio"
	"fenmark.example/fenmark/internal/util/knownbug"
)

func TestCloseIsReadBackWithItsEpoch(t *testing.T) {
	runOnEachMap(t, func(f *fixture) {
		f.sendRequest(switchio.Request{Close: true})
		epoch := f.requests[0].Epoch
		f.advanceTime(4 * time.Second)
		f.expectOutcome(switchio.OutcomeDone, true, 1)
		if f.expectCabinetCount(1); f.events[1].Epoch != epoch || f.events[1].Cause != switchio.CauseCommand {
			f.t.Fatalf("the event is %+v, expected the epoch %d", f.events[1], epoch)
		}
	})
}

func TestInterlocks(t *testing.T) {
	for name, c := range map[string]struct {
		signal   pointmap.SignalName
		request  switchio.Request
		expected switchio.Outcome
	}{
		"both sides live":   {pointmap.ToVoltage, switchio.Request{Close: true}, switchio.OutcomeLive},
		"dead close":        {pointmap.OnBattery, switchio.Request{Close: true, DeadClose: true}, switchio.OutcomeLive},
		"other supply side": {pointmap.OnBattery, switchio.Request{Close: true, SupplySide: 1}, switchio.OutcomeDead},
		"supply never comes": {pointmap.OnBattery, switchio.Request{Close: true, SupplySide: 1, AwaitSupply: true},
			switchio.OutcomeExpired},
		"local":               {pointmap.Local, switchio.Request{Close: true}, switchio.OutcomeLocal},
		"hot-line tag":        {pointmap.HotLineTag, switchio.Request{Close: true}, switchio.OutcomeLocal},
		"already in position": {pointmap.OnBattery, switchio.Request{}, switchio.OutcomeDone},
	} {
		t.Run(name, func(t *testing.T) {
			f := createFixture(t, "recloser", false)
			f.setSignal(c.signal, pointmap.On)
			f.advanceTime(testSenseTime)
			f.sendRequest(c.request)
			f.advanceTime(3 * time.Second)
			f.expectOutcome(c.expected, false, 0)
		})
	}
}

func TestIsolatingOpenRefusesALiveSwitch(t *testing.T) {
	runOnEachMap(t, func(f *fixture) {
		f.closeAndSupply()
		f.sendRequest(switchio.Request{OnlyIfDead: true})
		f.advanceTime(time.Second)
		f.expectOutcome(switchio.OutcomeLive, true, 0)
	})
}

func TestVoltageBetweenSelectAndOperateStopsTheClose(t *testing.T) {
	f := createFixture(t, "recloser", false)
	f.onDeviceBytes = func() {
		if f.selected != nil {
			f.setSignal(pointmap.ToVoltage, pointmap.On)
		}
	}
	f.sendRequest(switchio.Request{Close: true})
	f.advanceTime(time.Second)
	f.expectOutcome(switchio.OutcomeLive, false, 0)
}

func TestWaitingCloseStartsWithItsSupplyUnlessCancelled(t *testing.T) {
	for _, isCancelled := range []bool{false, true} {
		f := createFixture(t, "recloser", false)
		f.setSignal(pointmap.FromVoltage, pointmap.Off)
		f.advanceTime(time.Second)
		f.sendRequest(switchio.Request{Close: true, AwaitSupply: true})
		f.advanceTime(500 * ms)
		f.HandleRequest(f.now, switchio.Request{ID: f.reading.RequestID, Cancel: isCancelled})
		f.setSignal(pointmap.FromVoltage, pointmap.On)
		if f.advanceTime(time.Second); isCancelled {
			f.expectOutcome(switchio.OutcomeCancelled, false, 0)
		} else {
			f.expectOutcome(switchio.OutcomeDone, true, 1)
		}
	}
}

func TestStuckSwitchIsOperatedOnce(t *testing.T) {
	runOnEachMap(t, func(f *fixture) {
		f.device.IsStuck = true
		f.sendRequest(switchio.Request{Close: true})
		f.advanceTime(20 * time.Second)
		f.expectOutcome(switchio.OutcomeNoMotion, false, 1)
	})
}

func TestOperateThatIsLostOrLateNeverCloses(t *testing.T) {
	for name, interfere := range map[string]func(*fixture){
		"link lost":      func(f *fixture) { f.isLinkDown = true },
		"delayed 10 s":   func(f *fixture) { f.delay = 10 * time.Second },
		"device restart": func(f *fixture) { f.device.Restart() },
	} {
		t.Run(name, func(t *testing.T) {
			runOnEachMap(t, func(f *fixture) {
				f.sendOperate(func() { interfere(f) })
				f.advanceTime(15 * time.Second)
				f.isLinkDown, f.delay = false, 2*ms
				f.advanceTime(25 * time.Second)
				expected := switchio.OutcomeNoMotion
				if name == "device restart" { // The device answers that it has no selection.
					expected = switchio.OutcomeExpired
				}
				f.expectOutcome(expected, false, 0)
			})
		})
	}
}

func TestLateAnswerToASelectIsNotOperated(t *testing.T) {
	f := createFixture(t, "recloser", false)
	f.config.SenseTime, f.Adapter.config.SenseTime = 2500*ms, 2500*ms // The lease outlasts the delay.
	f.advanceTime(3 * time.Second)
	f.delay = 490 * ms
	f.sendRequest(switchio.Request{Close: true})
	f.advanceTime(time.Second)
	f.delay = 2 * ms
	f.advanceTime(3 * time.Second)
	f.expectOutcome(switchio.OutcomeExpired, false, 0)
}

func TestKilledAdapterFinishesItsMoveWithNoSecondOperate(t *testing.T) {
	f := createFixture(t, "motor-switch", false)
	f.sendOperate(func() {})
	f.advanceTime(time.Second)
	f.restartAdapter()
	f.advanceTime(3 * time.Second)
	f.expectOutcome(switchio.OutcomeDone, true, 1)
	if f.expectCabinetCount(1); f.reading.Event.Cause != switchio.CauseCommand {
		t.Fatalf("the event is %+v, expected a command's", f.reading.Event)
	}
}

func TestAdapterWithNoStateWaitsOutAnEarlierMove(t *testing.T) {
	f := createFixture(t, "motor-switch", false)
	f.sendOperate(func() { f.delay = 900 * ms })
	f.config.SavedState, f.delay = nil, 2*ms
	f.restartAdapter()
	if f.advanceTime(5 * time.Second); !f.reading.Moving || !f.reading.Event.Closed {
		t.Fatalf("got %+v, expected a closed switch that may still move", f.reading)
	}
}

func TestRestartedDeviceHasNoEarlierMove(t *testing.T) {
	f := createFixture(t, "motor-switch", false)
	f.device.Restart()
	f.config.SavedState = nil
	f.restartAdapter()
	if f.advanceTime(time.Second); !f.isKnown() || f.reading.Moving {
		t.Fatalf("got %+v, expected a switch at rest", f.reading)
	}
}

func TestOpenEndsAReclosingSequence(t *testing.T) {
	f := createFixture(t, "recloser", false)
	f.setSignal(pointmap.InSequence, pointmap.On)
	f.advanceTime(testSenseTime)
	f.sendRequest(switchio.Request{})
	f.advanceTime(time.Second)
	f.expectOutcome(switchio.OutcomeDone, false, 1)
}

func TestRecloseBlockIsReadBack(t *testing.T) {
	for name, expected := range map[string]switchio.Outcome{"recloser": switchio.OutcomeDone,
		"motor-switch": switchio.OutcomeLocal} {
		f := createFixture(t, name, false)
		f.sendRequest(switchio.Request{WritesBlock: true, RecloseBlocked: true})
		if f.advanceTime(time.Second); f.reading.BlockOutcome != expected ||
			f.reading.RecloseBlocked != (expected == switchio.OutcomeDone) {
			t.Errorf("%s: got %+v, expected the outcome %d", name, f.reading, expected)
		}
	}
}

func TestReadOnlyAdapterSendsNoControl(t *testing.T) {
	f := createFixture(t, "recloser", true)
	f.setSignal(pointmap.FaultForward, pointmap.On)
	f.sendRequest(switchio.Request{WritesBlock: true, RecloseBlocked: true})
	f.sendRequest(switchio.Request{Close: true})
	f.advanceTime(15 * time.Second)
	f.expectOutcome(switchio.OutcomeLocal, false, 0)
}

func TestMoveLastsWhileItsOperateMayStillArrive(t *testing.T) {
	f := createFixture(t, "recloser", false)
	f.sendOperate(func() { f.isLinkDown = true })
	f.isLinkDown = false
	f.restartAdapter()
	f.advanceTime(100 * ms)
	f.device.SetPosition(f.now, pointmap.On)
	if f.advanceTime(800 * ms); !f.reading.Moving {
		t.Fatalf("got %+v, expected a move in progress", f.reading)
	}
	f.advanceTime(time.Second)
	f.expectOutcome(switchio.OutcomeDone, true, 0)
}

func TestUnblockInFlightOutlivesTheProcess(t *testing.T) {
	f := createFixture(t, "recloser", false)
	f.setSignal(pointmap.ReclosingBlocked, pointmap.On)
	f.advanceTime(time.Second)
	f.onDeviceBytes = func() { f.isLinkDown = f.durable.Block != nil && f.durable.Block.IsOperated }
	for f.sendRequest(switchio.Request{WritesBlock: true}); !f.isLinkDown; {
		f.advanceTime(ms)
	}
	f.isLinkDown, f.onDeviceBytes = false, nil
	f.restartAdapter()
	if f.advanceTime(500 * ms); !f.isKnown() || f.reading.RecloseBlocked {
		t.Fatalf("got %+v, expected no block while the operate may arrive", f.reading)
	}
	if f.advanceTime(2 * time.Second); !f.reading.RecloseBlocked || f.reading.BlockOutcome != switchio.OutcomeExpired {
		t.Fatalf("got %+v, expected the block to stand", f.reading)
	}
}

func TestMoveAfterARefusedOperateIsAPersons(t *testing.T) {
	f := createFixture(t, "motor-switch", false)
	f.sendOperate(f.device.ResetStream) // That ends the selection.
	f.advanceTime(100 * ms)
	f.expectOutcome(switchio.OutcomeExpired, false, 0)
	if f.closeAndSupply(); f.reading.Event.Cause != switchio.CauseManual {
		t.Fatalf("the event is %+v, expected a close by hand", f.reading.Event)
	}
}

func TestLateOperateClosesIfTheSelectTimeoutIsLongerThanMapped(t *testing.T) {
	knownbug.ExpectFailure(t, "device-settings-unchecked", func() error {
		f := createFixture(t, "recloser", false)
		mapped := f.points.SelectTimeout
		f.points.SelectTimeout = 10 * time.Second
		f.device.Restart()
		f.points.SelectTimeout = mapped
		f.advanceTime(time.Second)
		f.sendOperate(func() { f.delay = 5 * time.Second })
		f.device.Receive(f.now+f.delay, f.toDevice[len(f.toDevice)-1].data)
		if len(f.device.Operations) > 0 {
			return errors.New("the switch closed 3 s after the command's deadline")
		}
		return nil
	})
}
