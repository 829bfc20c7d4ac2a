package adapter

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/adapter/pointmap"
	"fenmark.example/fenmark/internal/dnp3/application"
	"fenmark.example/fenmark/internal/switchio"
	"fenmark.example/fenmark/internal/util/knownbug"
)

const faultCurrentA = 3000

// beginFault sets a flag that rises again after each reset.
func (f *fixture) beginFault(flag pointmap.SignalName) {
	f.device.FaultFlag = flag
	f.device.SetCurrent(f.now, faultCurrentA)
	f.advanceTime(10 * ms)
	f.setSignal(flag, pointmap.On)
}

func (f *fixture) endFault() {
	f.device.FaultFlag = ""
	f.device.SetCurrent(f.now, 0)
}

func (f *fixture) tripRecloser() {
	f.endFault()
	f.setSignal(pointmap.Tripped, pointmap.On)
	f.device.SetPosition(f.now, pointmap.Off)
	f.setSignal(pointmap.ToVoltage, pointmap.Off)
}

func (f *fixture) countPassages() int {
	return len(slices.DeleteFunc(slices.Clone(f.events), func(e switchio.Event) bool { return e.Passage == 0 }))
}

// replaceMap restarts the adapter with a changed copy of its map.
func (f *fixture) replaceMap(change func(*pointmap.Map)) {
	points := *f.config.Map
	points.Signals = maps.Clone(points.Signals)
	change(&points)
	f.config.Map = &points
	f.restartAdapter()
	f.advanceTime(3 * time.Second)
}

func TestEachTripOfASequenceIsATripWithAPassage(t *testing.T) {
	for _, isUnsolicited := range []bool{false, true} {
		for clearingTime := time.Duration(0); clearingTime < 3*testSenseTime; clearingTime += clearingTime/4 + ms {
			f := createFixture(t, "recloser", false)
			f.device.Restart()
			f.replaceMap(func(m *pointmap.Map) { m.IsUnsolicited = isUnsolicited })
			cabinetCount := f.cabinetCount
			for range 3 {
				f.closeAndSupply()
				f.beginFault(pointmap.FaultForward)
				f.advanceTime(clearingTime)
				f.tripRecloser()
				f.advanceTime(500 * ms)
				if loss := f.groupLastLoss(1); loss.Passage != switchio.Forward || !loss.HasTripped {
					t.Fatalf("after %v with unsolicited %t, the loss is %+v", clearingTime, isUnsolicited, loss)
				}
			}
			if f.expectCabinetCount(cabinetCount); clearingTime < testSenseTime/2 && f.countPassages() != 3 {
				t.Fatalf("3 trips after %v gave %d passages", clearingTime, f.countPassages())
			}
		}
	}
}

func TestCollapsedSwitchKeepsItsPassageAndRefusesADeadOpen(t *testing.T) {
	f := createFixture(t, "motor-switch", false)
	f.closeAndSupply()
	loseBothSides(f)
	f.beginFault(pointmap.Fault)
	f.advanceTime(300 * ms)
	f.sendRequest(switchio.Request{OnlyIfDead: true})
	if f.advanceTime(time.Second); f.reading.Outcome != switchio.OutcomeLive || f.device.IsMoving() {
		t.Fatalf("got %+v under fault current, expected a refusal", f.reading)
	}
	f.endFault()
	f.advanceTime(300 * ms)
	f.sendRequest(switchio.Request{OnlyIfDead: true})
	f.advanceTime(4 * time.Second)
	if f.expectCabinetCount(1); f.reading.Event.Closed || f.countPassages() != 1 {
		t.Fatalf("got %+v, expected one passage and an open", f.events)
	}
}

func TestFaultCurrentIsNoLoad(t *testing.T) {
	for _, flag := range []pointmap.SignalName{"", pointmap.Fault} { // The first does not rise again.
		f := createFixture(t, "motor-switch", false)
		f.closeAndSupply()
		f.beginFault(pointmap.Fault)
		f.device.FaultFlag = flag
		for range 45 {
			if f.advanceTime(100 * ms); f.reading.CurrentA != 100 {
				t.Fatalf("CurrentA is %g, expected the load of 100", f.reading.CurrentA)
			}
		}
		f.endFault()
		f.device.SetCurrent(f.now, 150)
		if f.advanceTime(6 * time.Second); f.reading.CurrentA != 150 {
			t.Fatalf("CurrentA is %g, expected the new load of 150", f.reading.CurrentA)
		}
	}
}

func TestRestartRemembersAFlagThatWasReset(t *testing.T) {
	for _, isStateLost := range []bool{false, true} {
		f := createFixture(t, "motor-switch", false)
		f.closeAndSupply()
		f.setSignal(pointmap.Fault, pointmap.On)
		if f.advanceTime(time.Second); isStateLost {
			f.config.SavedState = nil
		}
		f.restartAdapter()
		f.advanceTime(2 * time.Second)
		cabinetCount := f.cabinetCount
		loseBothSides(f)
		f.advanceTime(time.Second)
		f.expectCabinetCount(cabinetCount + 1)
	}
}

func TestStateWithNoFlagTimeContinuesItsCabinet(t *testing.T) {
	for delay, cabinetCount := range map[time.Duration]int{time.Second: 2, 6 * time.Second: 1} {
		f := createFixture(t, "motor-switch", false)
		f.closeAndSupply() // The release that saved the state had the same history.
		var err error
		if f.config.SavedState, err = os.ReadFile("testdata/no-flag-time.state"); err != nil {
			t.Fatal(err)
		}
		f.events = nil
		f.restartAdapter()
		f.advanceTime(delay)
		f.expectCabinetCount(1)
		loseBothSides(f)
		f.advanceTime(time.Second)
		f.expectCabinetCount(cabinetCount)
	}
}

func TestOpenRecloserWithNoSequenceInputMayReclose(t *testing.T) {
	f := createFixture(t, "recloser", false)
	f.replaceMap(func(m *pointmap.Map) { delete(m.Signals, pointmap.InSequence) })
	f.closeAndSupply()
	f.tripRecloser()
	for _, expected := range []switchio.RecloseState{switchio.RecloseInSequence, switchio.RecloseLockedOut} {
		if f.advanceTime(time.Second); f.reading.Reclose != expected {
			t.Fatalf("Reclose is %d, expected %d", f.reading.Reclose, expected)
		}
		f.setSignal(pointmap.Lockout, pointmap.On)
	}
}

func TestNewCabinetKeepsTheCauseOfAnOpen(t *testing.T) {
	open := func(f *fixture) { f.device.SetPosition(f.now, pointmap.Off) }
	whileLinkIsDown := func(changes ...func(*fixture)) func(*fixture) {
		return func(f *fixture) {
			f.isLinkDown = true
			for _, change := range changes {
				f.advanceTime(time.Second)
				change(f)
			}
			f.isLinkDown = false
		}
	}
	restartDevice := func(f *fixture) { f.device.Restart() }
	for name, c := range map[string]struct {
		play     func(*fixture)
		expected switchio.Cause
	}{
		"slow open by hand": {func(f *fixture) {
			f.device.SetPosition(f.now, pointmap.Undetermined)
			f.advanceTime(1500 * ms)
			open(f)
		}, switchio.CauseManual},
		"open with no link":    {whileLinkIsDown(open), switchio.CauseManual},
		"open with no adapter": {whileLinkIsDown(open, (*fixture).restartAdapter), switchio.CauseManual},
		"open before the end of the history": {func(f *fixture) {
			open(f)
			f.advanceTime(time.Second)
			restartDevice(f)
		}, switchio.CauseManual},
		"trip with no link": {whileLinkIsDown((*fixture).tripRecloser), switchio.CauseProtection},
		"open after a reclose": {
			whileLinkIsDown((*fixture).tripRecloser, (*fixture).closeAndSupply, open), switchio.CauseManual,
		},
		"open or trip before a restart of the device": {whileLinkIsDown(open, restartDevice), switchio.CauseNone},
	} {
		t.Run(name, func(t *testing.T) {
			f := createFixture(t, "recloser", false)
			f.closeAndSupply()
			c.play(f)
			f.advanceTime(5 * time.Second)
			if f.expectCabinetCount(2); f.reading.Event.Cause != c.expected {
				t.Fatalf("the cause is %d, expected %d", f.reading.Event.Cause, c.expected)
			}
		})
	}
}

// TestLeastSenseTimeSuffices plays a trip whose effects arrive separately, and then a close, at each phase of the polls.
func TestLeastSenseTimeSuffices(t *testing.T) {
	for _, c := range []struct{ reportTime, delay time.Duration }{{300 * ms, 2 * ms}, {20 * ms, 80 * ms}, {200 * ms, 40 * ms}} {
		for phase := time.Duration(0); phase < 400*ms; phase += 23 * ms {
			f := createFixture(t, "recloser", false)
			f.replaceMap(func(m *pointmap.Map) {
				m.ReportTime, m.IsUnsolicited, f.delay = c.reportTime, phase/ms%2 == 0, c.delay
				f.config.SenseTime = GetMinSenseTime(m, 2*c.delay+ms)
			})
			f.closeAndSupply()
			f.advanceTime(phase)
			f.setSignal(pointmap.FaultForward, pointmap.On)
			f.setSignal(pointmap.FromVoltage, pointmap.Off)
			f.advanceTime(c.reportTime / 2)
			f.setSignal(pointmap.ToVoltage, pointmap.Off)
			f.advanceTime(c.reportTime / 2)
			f.tripRecloser()
			f.advanceTime(3 * time.Second)
			f.sendRequest(switchio.Request{Close: true, DeadClose: true})
			if f.advanceTime(3 * time.Second); f.reading.Outcome != switchio.OutcomeDone {
				t.Fatalf("with %+v and the phase %v, got %+v", c, phase, f.reading)
			}
			f.expectCabinetCount(1)
		}
	}
}

func TestSupplyThatShowsNoVoltageIsALossWithItsPassage(t *testing.T) {
	for name, supplyFault := range map[string]func(*fixture){
		"own close": func(f *fixture) { f.device.SetPosition(f.now, pointmap.On) },
		"flag long after the loss": func(f *fixture) {
			f.closeAndSupply()
			loseBothSides(f)
			f.advanceTime(100 * ms)
		},
		"shot of another switch": func(f *fixture) {
			f.closeAndSupply()
			loseBothSides(f)
			f.advanceTime(time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := createFixture(t, "recloser", false)
			supplyFault(f)
			lossCount := f.reading.Event.LossCounts[1]
			f.beginFault(pointmap.FaultForward)
			f.advanceTime(100 * ms)
			f.endFault()
			f.advanceTime(time.Second)
			if f.expectCabinetCount(1); f.reading.Event.LossCounts[1] != lossCount+1 ||
				f.groupLastLoss(1).Passage != switchio.Forward {
				t.Fatalf("got %+v, expected one more loss, with a passage", f.events)
			}
		})
	}
}

func TestFlagThatComesWithTheReturnOfVoltageBelongsToTheNextLoss(t *testing.T) {
	f := createFixture(t, "recloser", false)
	f.device.SetPosition(f.now, pointmap.On)
	f.beginFault(pointmap.FaultForward)
	f.setSignal(pointmap.ToVoltage, pointmap.On)
	f.advanceTime(80 * ms)
	f.tripRecloser()
	f.advanceTime(time.Second)
	if f.expectCabinetCount(1); f.groupLastLoss(1).Passage != switchio.Forward || f.countPassages() != 1 {
		t.Fatalf("got %+v, expected a loss with one passage", f.events)
	}
}

func TestStoppedDeviceClockHidesNoOutage(t *testing.T) {
	f := createFixture(t, "recloser", false)
	stoppedAt := f.now
	for range 2 {
		for _, number := range []float64{0, 1} {
			f.device.OnChange(f.now, pointmap.FromVoltage, pointmap.Off+pointmap.State(number))
			f.device.SetValue(stoppedAt, application.Value{
				Point: f.points.Signals[pointmap.FromVoltage].Points[0], Number: number, Quality: application.Online,
				IsEvent: true,
			})
		}
		f.advanceTime(time.Second)
	}
	if f.expectCabinetCount(1); len(f.events) != 5 {
		t.Fatalf("got %+v, expected two outages", f.events)
	}
}

func TestShotThatShowsOnOneSideKeepsTheHistory(t *testing.T) {
	f := createFixture(t, "recloser", false)
	f.closeAndSupply()
	loseBothSides(f)
	f.advanceTime(time.Second)
	f.setSignal(pointmap.FaultForward, pointmap.On)
	f.setSignal(pointmap.FromVoltage, pointmap.On)
	f.advanceTime(80 * ms)
	f.setSignal(pointmap.FromVoltage, pointmap.Off)
	f.advanceTime(time.Second)
	if f.expectCabinetCount(1); f.groupLastLoss(0).Passage != switchio.Forward {
		t.Fatalf("got %+v, expected a passage with the last loss", f.events)
	}
}

func TestMeterShowsWhetherAFlaggedFaultHasEnded(t *testing.T) {
	for name, c := range map[string]struct {
		laterA, onAboveA           float64
		delay                      time.Duration
		cabinetCount, passageCount int
	}{
		"a fuse drops load":                {80, 0, time.Second, 1, 1},
		"the loss may be of the same trip": {80, 0, testSenseTime, 2, 0},
		"so it may for a slower device":    {80, 0, testSenseTime + 60*ms, 2, 0},
		"a neighbour may count one trip":   {faultCurrentA, 1000, testSenseTime, 2, 0},
		"the load has risen":               {110, 0, time.Second, 2, 0},
		"a high current with no on_above":  {faultCurrentA, 0, time.Second, 2, 0},
		"the fault lasts":                  {faultCurrentA, 1000, time.Second, 1, 2},
		"a rise stays under on_above":      {900, 1000, time.Second, 2, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := createFixture(t, "motor-switch", false)
			current := f.points.Signals[pointmap.Current]
			current.OnAbove = c.onAboveA
			f.points.Signals[pointmap.Current] = current
			f.closeAndSupply()
			f.beginFault(pointmap.Fault)
			f.device.FaultFlag = ""
			f.advanceTime(40 * ms)
			f.device.SetCurrent(f.now, c.laterA)
			f.advanceTime(c.delay)
			f.endFault()
			loseBothSides(f)
			f.advanceTime(time.Second)
			if f.expectCabinetCount(c.cabinetCount); f.countPassages() != c.passageCount {
				t.Fatalf("got %+v, expected %d passages", f.events, c.passageCount)
			}
		})
	}
}

func TestSecondFaultAfterAnEndedOneIsNotTakenForEnded(t *testing.T) {
	f := createFixture(t, "motor-switch", false)
	f.closeAndSupply()
	for _, laterA := range []float64{80, faultCurrentA} {
		f.beginFault(pointmap.Fault)
		f.device.FaultFlag = ""
		f.device.SetCurrent(f.now, laterA)
		f.advanceTime(time.Second)
	}
	loseBothSides(f)
	f.advanceTime(time.Second)
	f.expectCabinetCount(2)
}

func TestOpenThatPrecedesTheAnswerToItsOperateIsTheCommands(t *testing.T) {
	f := createFixture(t, "recloser", false)
	f.device.Restart()
	f.replaceMap(func(m *pointmap.Map) { m.IsUnsolicited = true })
	f.closeAndSupply()
	f.onDeviceBytes = func() {
		if move := f.durable.Move; move != nil && move.IsOperated {
			f.device.SetPosition(f.now, pointmap.Off)
		}
	}
	f.sendRequest(switchio.Request{})
	if f.advanceTime(time.Second); f.reading.Event.Closed || f.reading.Event.Cause != switchio.CauseCommand {
		t.Fatalf("got %+v, expected an open by command", f.reading.Event)
	}
}

func TestLossAfterAnOpenWithALatchedFlagEndsTheHistory(t *testing.T) {
	f := createFixture(t, "recloser", true) // It cannot reset its flags.
	f.closeAndSupply()
	f.beginFault(pointmap.FaultForward)
	f.advanceTime(50 * ms)
	f.tripRecloser()
	f.advanceTime(time.Second)
	f.closeAndSupply()
	f.device.SetPosition(f.now, pointmap.Off)
	f.advanceTime(120 * ms)
	f.setSignal(pointmap.ToVoltage, pointmap.Off)
	f.advanceTime(time.Second)
	f.expectCabinetCount(2)
}

func TestMeteredTripNearTheSenseTimeKeepsTheHistory(t *testing.T) {
	knownbug.ExpectFailure(t, "trip-near-sense-time-strands-load", func() error {
		f := createFixture(t, "recloser", false)
		current := f.points.Signals[pointmap.Current]
		current.OnAbove = 1000
		f.points.Signals[pointmap.Current] = current
		f.closeAndSupply()
		f.beginFault(pointmap.FaultForward)
		f.device.FaultFlag = ""
		f.advanceTime(testSenseTime + 20*ms)
		f.tripRecloser()
		if f.advanceTime(time.Second); f.cabinetCount != 1 {
			return fmt.Errorf("the history has ended: %s", f.evidence.lossReason)
		}
		return nil
	})
}

func TestShotWhoseSidesLagKeepsTheHistory(t *testing.T) {
	f := createFixture(t, "recloser", false)
	f.replaceMap(func(m *pointmap.Map) { m.ReportTime, f.config.SenseTime = 130*ms, 300*ms })
	f.closeAndSupply()
	loseBothSides(f)
	f.advanceTime(time.Second)
	f.setSignal(pointmap.ToVoltage, pointmap.On)
	f.advanceTime(80 * ms)
	f.setSignal(pointmap.FaultForward, pointmap.On)
	f.setSignal(pointmap.ToVoltage, pointmap.Off)
	f.advanceTime(40 * ms)
	f.setSignal(pointmap.FromVoltage, pointmap.On)
	f.advanceTime(80 * ms)
	f.setSignal(pointmap.FromVoltage, pointmap.Off)
	f.advanceTime(time.Second)
	if f.expectCabinetCount(1); f.countPassages() != 1 {
		t.Fatalf("got %+v, expected one passage", f.events)
	}
}

func TestFlagIsResetAsSoonAsLocalModeEnds(t *testing.T) {
	f := createFixture(t, "recloser", false)
	f.closeAndSupply()
	f.setSignal(pointmap.Local, pointmap.On)
	f.advanceTime(time.Second)
	f.setSignal(pointmap.FaultForward, pointmap.On)
	f.advanceTime(time.Second)
	f.setSignal(pointmap.Local, pointmap.Off)
	if f.advanceTime(time.Second); f.device.GetState(pointmap.FaultForward) != pointmap.Off {
		t.Fatalf("the flag is still set after %+v", f.device.Operations)
	}
}

func TestPollRequestsTheTimesOfTheMappedEvents(t *testing.T) {
	f := createFixture(t, "recloser", false)
	f.replaceMap(func(m *pointmap.Map) { m.RequestsTimes, m.IsUnsolicited = true, false })
	objects, err := (&application.Fragment{Function: application.Read, Objects: f.pollObjects}).ParseObjects()
	timedBinary := slices.Index(objects.Types, application.ObjectType{Group: 2, Variation: 2})
	if err != nil || timedBinary < 0 || timedBinary > slices.Index(objects.Types, application.GetClassType(1)) {
		t.Fatalf("the poll reads %v with the error %v, expected timed events before the classes", objects.Types, err)
	}
	f.closeAndSupply()
	f.expectCabinetCount(1)
}

func TestShotOfARecloserEndsAtTheLoadOfItsDeadTime(t *testing.T) {
	f := createFixture(t, "motor-switch", false)
	f.closeAndSupply()
	for range 2 {
		f.beginFault(pointmap.Fault)
		f.device.FaultFlag = ""
		f.advanceTime(80 * ms)
		f.device.SetCurrent(f.now, 80)
		f.advanceTime(time.Second)
	}
	loseBothSides(f)
	f.advanceTime(time.Second)
	f.expectCabinetCount(1)
}

func TestCloseOntoACollapseWithLatePointsKeepsTheHistory(t *testing.T) {
	f := createFixture(t, "recloser", false)
	f.replaceMap(func(m *pointmap.Map) { m.ReportTime, f.config.SenseTime = 130*ms, 300*ms })
	f.setSignal(pointmap.FromVoltage, pointmap.Off)
	f.advanceTime(70 * ms)
	f.setSignal(pointmap.FaultForward, pointmap.On)
	f.advanceTime(30 * ms)
	f.device.SetPosition(f.now, pointmap.On)
	f.advanceTime(time.Second)
	if f.expectCabinetCount(1); f.groupLastLoss(1).Passage != switchio.Forward {
		t.Fatalf("got %+v, expected a loss of the load side with a passage", f.events)
	}
}

func TestStuckMeterEndsNoFault(t *testing.T) {
	f := createFixture(t, "motor-switch", false)
	f.closeAndSupply()
	f.setSignal(pointmap.Fault, pointmap.On)
	f.advanceTime(time.Second)
	loseBothSides(f)
	f.advanceTime(time.Second)
	f.expectCabinetCount(2)
}
