package adapter

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/adapter/adaptertest"
	"fenmark.example/fenmark/internal/adapter/pointmap"
	"fenmark.example/fenmark/internal/dnp3/application"
	"fenmark.example/fenmark/internal/switchio"
)

func (f *fixture) groupLastLoss(side int) switchio.Loss {
	f.t.Helper()
	for index := len(f.events) - 1; index > 0; index-- {
		if switchio.IsLoss(f.events, index, side) {
			return switchio.GroupLoss(f.events, index, side, testSenseTime)
		}
	}
	f.t.Fatalf("no loss in %+v", f.events)
	return switchio.Loss{}
}

func TestFlagsThatFollowATripAreOrderedBeforeIt(t *testing.T) {
	f := createFixture(t, "recloser", false)
	for range 2 { // The second trip needs the first one's flags reset.
		f.closeAndSupply()
		f.device.SetPosition(f.now, pointmap.Off)
		f.setSignal(pointmap.ToVoltage, pointmap.Off)
		f.advanceTime(f.points.ReportTime)
		f.setSignal(pointmap.FaultForward, pointmap.On)
		f.setSignal(pointmap.Tripped, pointmap.On)
		f.advanceTime(time.Second)
		if loss := f.groupLastLoss(1); loss.Passage != switchio.Forward || !loss.HasTripped || !loss.HasSag {
			t.Fatalf("the loss is %+v, expected a trip with forward passage", loss)
		}
	}
	f.expectCabinetCount(1)
}

func TestFlagWithNoDirectionIsUndirected(t *testing.T) {
	f := createFixture(t, "motor-switch", false)
	f.closeAndSupply()
	f.setSignal(pointmap.Fault, pointmap.On)
	f.advanceTime(80 * ms)
	f.setSignal(pointmap.FromVoltage, pointmap.Off)
	f.setSignal(pointmap.ToVoltage, pointmap.Off)
	f.advanceTime(time.Second)
	if f.expectCabinetCount(1); f.groupLastLoss(0).Passage != switchio.Undirected || f.reading.CurrentA != 100 {
		t.Fatalf("got %+v and %g A", f.events, f.reading.CurrentA)
	}
}

func TestDeviceWithOneVoltageSensorIsMonitoredWhileClosed(t *testing.T) {
	f := createFixture(t, "motor-switch", false)
	f.closeAndSupply()
	points := *f.config.Map
	points.Signals = maps.Clone(points.Signals)
	delete(points.Signals, pointmap.ToVoltage)
	f.config.Map = &points
	f.restartAdapter()
	f.advanceTime(time.Second)
	f.setSignal(pointmap.Fault, pointmap.On)
	f.advanceTime(80 * ms)
	for _, state := range []pointmap.State{pointmap.Off, pointmap.On} {
		f.setSignal(pointmap.FromVoltage, state)
		f.setSignal(pointmap.ToVoltage, state)
		f.advanceTime(time.Second)
	}
	if f.expectCabinetCount(1); f.groupLastLoss(1).Passage != switchio.Undirected || !f.reading.Local {
		t.Fatalf("got %+v after %+v, expected a passage on a switch in local mode", f.reading, f.events)
	}
	for index, openTime := range []time.Duration{20 * ms, time.Second} {
		f.device.SetPosition(f.now, pointmap.Off)
		f.setSignal(pointmap.ToVoltage, pointmap.Off)
		if f.advanceTime(openTime); openTime > testSenseTime && f.isKnown() {
			t.Fatalf("the open switch has the reading %+v", f.reading)
		}
		f.closeAndSupply()
		f.expectCabinetCount(index + 2)
	}
}

func TestMoveBySecondMasterIsAPersons(t *testing.T) {
	runOnEachMap(t, func(f *fixture) {
		f.closeAndSupply()
		f.device.SetPosition(f.now, pointmap.Off)
		f.advanceTime(time.Second)
		if f.expectCabinetCount(1); f.reading.Event.Closed || f.reading.Event.Cause != switchio.CauseManual {
			f.t.Fatalf("the event is %+v, expected an open by hand", f.reading.Event)
		}
	})
}

func TestUnknownStateEndsTheLease(t *testing.T) {
	for name, c := range map[string]struct {
		begin, end           func(*fixture)
		expectedCabinetCount int
	}{
		"paused adapter": {func(f *fixture) { f.isPaused = true }, func(f *fixture) { f.isPaused = false }, 1},
		"lost link":      {func(f *fixture) { f.isLinkDown = true }, func(f *fixture) { f.isLinkDown = false }, 1},
		"slow link":      {func(f *fixture) { f.delay = 100 * ms }, func(f *fixture) { f.delay = ms }, 1},
		"bad current": {
			func(f *fixture) { f.device.SetQuality(f.now, pointmap.Current, 0) },
			func(f *fixture) { f.device.SetQuality(f.now, pointmap.Current, application.Online) }, 1,
		},
		"forced position": {
			func(f *fixture) {
				f.device.SetQuality(f.now, pointmap.Closed, application.Online|application.LocalForced)
			},
			func(f *fixture) { f.device.SetQuality(f.now, pointmap.Closed, application.Online) }, 2,
		},
		"contacts between positions": {
			func(f *fixture) { f.device.SetPosition(f.now, pointmap.Undetermined) },
			func(f *fixture) { f.device.SetPosition(f.now, pointmap.On) }, 2,
		},
	} {
		t.Run(name, func(t *testing.T) {
			runOnEachMap(t, func(f *fixture) {
				c.begin(f)
				for range 10 {
					if f.advanceTime(testSenseTime); f.isKnown() || f.GetProblem(f.now) == "" {
						f.t.Fatalf("the reading is still valid: %+v", f.reading)
					}
				}
				c.end(f)
				f.advanceTime(3 * time.Second)
				f.expectCabinetCount(c.expectedCabinetCount)
			})
		})
	}
}

func (f *fixture) interruptBriefly() {
	f.setSignal(pointmap.FromVoltage, pointmap.Off)
	f.setSignal(pointmap.FromVoltage, pointmap.On)
}

func TestPossibleGapInTheHistoryBeginsANewCabinet(t *testing.T) {
	for name, causeGap := range map[string]func(*fixture){
		"device restart": func(f *fixture) { f.device.Restart() },
		"event overflow": func(f *fixture) {
			for index := range adaptertest.MaxEventCount + 1 {
				f.setSignal(pointmap.OnBattery, pointmap.On-pointmap.State(index%2))
			}
		},
		"change during a pause": func(f *fixture) {
			f.isPaused = true
			f.interruptBriefly()
			f.advanceTime(time.Second)
			f.isPaused = false
		},
		"kill after the confirmation of a held change": func(f *fixture) {
			f.interruptBriefly()
			f.advanceTime(10 * ms)
			f.restartAdapter()
		},
		"host reboot": func(f *fixture) {
			f.config.ClockID = "second boot"
			f.restartAdapter()
		},
		"change with no event": func(f *fixture) {
			point := f.points.Signals[pointmap.FaultReverse].Points[0]
			f.device.SetValue(f.now, application.Value{Point: point, Number: 1, Quality: application.Online})
		},
		"flag long after the loss and the open": func(f *fixture) {
			f.device.SetPosition(f.now, pointmap.Off)
			loseBothSides(f)
			f.advanceTime(100 * ms)
			f.setSignal(pointmap.FaultForward, pointmap.On)
		},
		"flag long before the loss": func(f *fixture) {
			f.setSignal(pointmap.FaultForward, pointmap.On)
			f.advanceTime(time.Second)
			loseBothSides(f)
		},
		"two losses with one latched flag": func(f *fixture) {
			f.setSignal(pointmap.FaultForward, pointmap.On)
			f.interruptBriefly()
			f.advanceTime(5 * ms)
			loseBothSides(f)
		},
		"flag that is reset during a passage": func(f *fixture) {
			reset := f.points.Controls[pointmap.ResetFault]
			delete(f.points.Controls, pointmap.ResetFault)
			f.setSignal(pointmap.FaultForward, pointmap.On)
			f.advanceTime(time.Minute)
			f.points.Controls[pointmap.ResetFault] = reset // The flag hides a passage that begins now.
			f.advanceTime(500 * ms)
			loseBothSides(f)
		},
		"residual voltage": func(f *fixture) {
			point := f.points.Signals[pointmap.FromVoltage].Points[0]
			signal := f.points.Signals[pointmap.FromVoltage]
			signal.Points = append(signal.Points, f.points.Signals[pointmap.ToVoltage].Points...) // As a second phase.
			f.points.Signals[pointmap.FromVoltage], f.points.Signals[pointmap.ToVoltage] = signal, signal
			for _, number := range []float64{0, 1} {
				f.device.SetValue(f.now, application.Value{Point: point, Number: number, Quality: application.Online, IsEvent: true})
				f.advanceTime(time.Second)
			}
		},
		"flag that is never reset": func(f *fixture) {
			delete(f.points.Controls, pointmap.ResetFault)
			f.setSignal(pointmap.FaultForward, pointmap.On)
			f.advanceTime(time.Minute)
			loseBothSides(f)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := createFixture(t, "recloser", false)
			f.closeAndSupply()
			f.HandleRequest(f.now, switchio.Request{WritesInhibit: true, InhibitVersion: 7})
			f.advanceTime(ms)
			process, expected := f.Adapter, uint64(7)
			if causeGap(f); f.Adapter != process {
				expected = switchio.UnknownInhibitVersion
			}
			f.advanceTime(3 * time.Second)
			if f.expectCabinetCount(2); f.reading.InhibitVersion != expected {
				t.Fatalf("InhibitVersion is %d, expected %d", f.reading.InhibitVersion, expected)
			}
		})
	}
}

func loseBothSides(f *fixture) {
	f.setSignal(pointmap.FromVoltage, pointmap.Off)
	f.setSignal(pointmap.ToVoltage, pointmap.Off)
}

func TestOnlyALossWithinTheClearingTimeOfAPassageEndsTheHistory(t *testing.T) {
	for delay, cabinetCount := range map[time.Duration]int{900 * ms: 2, 1500 * ms: 1} {
		f := createFixture(t, "recloser", false)
		f.points.ClearingTime = time.Second
		f.closeAndSupply()
		f.setSignal(pointmap.FaultForward, pointmap.On)
		f.advanceTime(delay)
		loseBothSides(f)
		f.advanceTime(time.Second)
		f.expectCabinetCount(cabinetCount)
	}
}

func TestEventsOutliveTheProcess(t *testing.T) {
	runOnEachMap(t, func(f *fixture) {
		f.closeAndSupply()
		f.interruptBriefly()
		f.advanceTime(time.Second)
		expected := f.events
		f.events = nil
		f.restartAdapter()
		f.advanceTime(time.Second)
		if f.expectCabinetCount(1); len(expected) != 5 || !slices.Equal(f.events, expected) {
			f.t.Fatalf("replayed %+v, expected the 5 events %+v", f.events, expected)
		}
	})
}

func TestDamagedStateBeginsANewCabinet(t *testing.T) {
	f := createFixture(t, "recloser", false)
	f.config.SavedState[20] ^= 1
	f.restartAdapter()
	f.advanceTime(time.Second)
	if f.expectCabinetCount(2); !f.reading.Moving {
		t.Fatalf("got %+v, expected that an earlier move may be under way", f.reading)
	}
}

// TestRandomFailures relies on the fixture's checks at every step.
func TestRandomFailures(t *testing.T) {
	operationCount := 0
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runOnEachMap(t, func(f *fixture) {
				random := rand.New(rand.NewPCG(seed, 1))
				for range 150 {
					f.drawAction(random)
					f.advanceTime(time.Duration(random.ExpFloat64()*150) * ms)
				}
				f.isPaused, f.isLinkDown, f.delay = false, false, ms
				if f.advanceTime(25 * time.Second); !f.isKnown() || f.reading.Moving {
					f.t.Fatalf("no recovery: %q, %+v", f.GetProblem(f.now), f.reading)
				}
				operationCount += len(f.device.Operations)
			})
		})
	}
	if operationCount < 200 {
		t.Fatalf("only %d controls were operated", operationCount)
	}
}

func (f *fixture) drawAction(random *rand.Rand) {
	state := pointmap.Off + pointmap.State(random.IntN(2))
	switch draw := random.IntN(100); {
	case draw < 25:
		if !f.isPaused && f.isKnown() && !f.reading.Moving {
			f.sendRequest(switchio.Request{Close: !f.reading.Event.Closed, SupplySide: uint8(random.IntN(2))})
		}
	case draw < 50:
		f.setSignal(levelSignals[1+random.IntN(2)], state)
	case draw < 55:
		if !f.device.IsMoving() {
			f.device.SetPosition(f.now, state)
		}
	case draw < 60:
		f.setSignal(flagSignals[random.IntN(len(flagSignals))], pointmap.On)
	case draw < 62:
		f.device.Restart()
	case draw < 65:
		f.restartAdapter()
	case draw < 67:
		f.isPaused = true
	case draw < 69:
		f.isLinkDown = true
	case draw < 73:
		f.delay = time.Duration(random.ExpFloat64()*300) * ms
	default:
		f.isPaused, f.isLinkDown, f.delay = false, false, 2*ms
	}
}

func TestEventsThatAreSentAgainCountOnce(t *testing.T) {
	f := createFixture(t, "motor-switch", false)
	f.onDeviceBytes = func() {
		if len(f.evidence.pending) > 0 { // The output is the confirmation of those events.
			f.isLinkDown, f.onDeviceBytes = true, nil
		}
	}
	for f.interruptBriefly(); !f.isLinkDown; {
		f.advanceTime(ms)
	}
	f.isLinkDown = false
	f.advanceTime(time.Second)
	if f.expectCabinetCount(1); len(f.events) != 3 {
		t.Fatalf("got %+v, expected the first state, one loss and one return", f.events)
	}
}

func TestEachLossWaitsForItsFlag(t *testing.T) {
	for interval := ms; interval < 80*ms; interval += ms {
		f := createFixture(t, "recloser", false)
		f.closeAndSupply()
		f.interruptBriefly()
		f.advanceTime(interval)
		f.setSignal(pointmap.ToVoltage, pointmap.Off)
		f.advanceTime(f.points.ReportTime - ms)
		f.setSignal(pointmap.FaultForward, pointmap.On)
		f.advanceTime(time.Second)
		if f.cabinetCount == 1 && f.groupLastLoss(1).Passage != switchio.Forward {
			t.Fatalf("the loss %v after another has no passage: %+v", interval, f.events)
		}
	}
}
