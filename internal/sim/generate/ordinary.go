package generate

import (
	"errors"
	"fmt"
	"math"
	"math/cmplx"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/sim/seeded"
)

// The switches of an ordinary feeder, besides its breaker.
const (
	ordinaryRecloserCount = 2
	ordinaryMotorCount    = 5 // ties included
	ordinaryManualCount   = 4
	ordinaryFuseCount     = 30

	ordinaryControllerCount = 1 + ordinaryRecloserCount + ordinaryMotorCount
	ordinarySwitchCount     = ordinaryControllerCount + ordinaryManualCount + ordinaryFuseCount
	// ordinaryBranchCount of the trunk's segments form a branch off its main line.
	ordinaryBranchCount = 2
)

func (o *NetworkOptions) validateOrdinary() error {
	switch {
	case o.FeederCount > maxSwitchCount/ordinarySwitchCount:
		return fmt.Errorf("feeder count is %d, expected at most %d in the ordinary family",
			o.FeederCount, maxSwitchCount/ordinarySwitchCount)
	case o.SwitchCount != o.GetDefaultSwitchCount():
		return fmt.Errorf("switch count is %d, expected %d: an ordinary feeder has %d switches and %d controllers",
			o.SwitchCount, o.GetDefaultSwitchCount(), ordinarySwitchCount, ordinaryControllerCount)
	case o.LineTests != "" || o.SectionalizerMS != 0:
		return errors.New("the ordinary family draws its own line tests and travel times, so neither can be given")
	}
	return nil
}

// addOrdinaryFeeder adds all of an ordinary feeder but its ties, and returns its load in kVA.
// The trunk has about a tenth of its line length.
func (b *networkBuilder) addOrdinaryFeeder(substation int, sourceBus string, origin, heading complex128) float64 {
	r, n := b.random, b.network
	f, devices := drawOrdinaryLayout(r, 1+len(n.Feeders)%2)
	ratingA := seeded.DrawElement[float64](r, 400, 500, 600, 600)
	b.registerFeeder(f, substation, ratingA, r.DrawUniform(0.55, 0.75))
	trunkKM := r.DrawUniform(2.8, 4.2)
	for index, device := range devices {
		segment := &f.segments[index]
		start, lengthKM := origin, trunkKM/float64(f.trunkCount)
		device.ID, device.From, segment.heading = f.id+"-cb", sourceBus, heading
		if index > 0 {
			parent := &f.segments[segment.parent]
			bus, turn := parent.lastBus, r.DrawUniform(-0.2, 0.2)
			if segment.parent != index-1 || index >= f.trunkCount {
				bus = r.DrawInteger(parent.firstBus, parent.lastBus)
				turn = seeded.DrawElement[float64](r, -1, 1) * r.DrawUniform(0.8, 1.4)
			}
			device.ID, device.From = fmt.Sprintf("%s-s%d", f.id, index), n.Buses[bus].ID
			start, segment.heading = b.sites[bus].position, parent.heading*cmplx.Rect(1, turn)
		}
		if index >= f.trunkCount {
			device.ID, lengthKM = fmt.Sprintf("%s-fuse%d", f.id, index-f.trunkCount+1), r.DrawUniform(0.5, 1.6)
		}
		b.addSegment(f, index, start, lengthKM)
		device.To = n.Buses[segment.firstBus].ID
		n.Switches = append(n.Switches, device)
	}
	return f.segments[0].throughKVA
}

// drawOrdinaryLayout returns a feeder's tree, and the switch that supplies each segment.
func drawOrdinaryLayout(r seeded.Random, tieCount int) (*feederLayout, []grid.SwitchRecord) {
	manual := grid.SwitchRecord{Remote: new(false), LineTest: new(false), RatingA: 630}
	devices := slices.Repeat([]grid.SwitchRecord{manual}, ordinaryManualCount)
	for range ordinaryMotorCount - tieCount {
		devices = append(devices, drawMotorSwitch(r))
	}
	r.Shuffle(len(devices), func(i, j int) { devices[i], devices[j] = devices[j], devices[i] })
	devices = slices.Insert(devices, 0, drawRecloser(r, grid.Breaker))
	f := &feederLayout{tieCount: tieCount, trunkCount: len(devices) + ordinaryRecloserCount, hasFuses: true}
	mainCount := f.trunkCount - ordinaryBranchCount
	for number := 1; number <= ordinaryRecloserCount; number++ {
		devices = slices.Insert(devices, r.DrawRounded(float64(number*mainCount)/3), drawRecloser(r, grid.Recloser))
	}
	for index := range f.trunkCount {
		segment := segmentLayout{parent: index - 1, isLeaf: index == mainCount-1 || index == f.trunkCount-1}
		if index == mainCount {
			segment.parent = r.DrawInteger(1, mainCount-3)
		}
		f.segments = append(f.segments, segment)
	}
	for range ordinaryFuseCount {
		f.segments = append(f.segments, segmentLayout{parent: r.IntN(f.trunkCount)})
		devices = append(devices, grid.SwitchRecord{Kind: grid.Fuse.String()})
	}
	return f, devices
}

// drawCabinet returns a switch with a controller, and no line test.
func drawCabinet(r seeded.Random) grid.SwitchRecord {
	device := grid.SwitchRecord{RatingA: 630, LineTest: new(false), BatteryS: 3600 * math.Round(r.DrawLogUniform(4, 32))}
	if !r.DrawBool(0.3) {
		device.Indicator = grid.IndicatorUndirected.String()
	}
	return device
}

func drawMotorSwitch(r seeded.Random) grid.SwitchRecord {
	device, travelMS := drawCabinet(r), 100*math.Round(r.DrawUniform(30, 100))
	device.OpenMS, device.CloseMS, device.Interlock = new(travelMS), new(travelMS), grid.InterlockStart.String()
	return device
}

// drawRecloser returns a breaker or a recloser, with three dead times.
func drawRecloser(r seeded.Random, kind grid.SwitchKind) grid.SwitchRecord {
	device := drawCabinet(r)
	device.Kind = kind.String()
	for _, seconds := range []float64{0.5, 5, 15} {
		device.RecloseS = append(device.RecloseS, roundDecimals(seconds*r.DrawUniform(0.8, 1.2), 1))
	}
	if kind == grid.Recloser {
		device.LineTest, device.FuseSaving = new(r.DrawBool(0.25)), r.DrawBool(0.3)
	}
	return device
}
