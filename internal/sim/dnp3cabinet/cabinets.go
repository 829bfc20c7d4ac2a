// Package dnp3cabinet puts the plant's switches behind DNP3, as pure state machines. A Switch is an outstation with
// only the guarantees of a real one, and Cabinets joins each to the product's adapter.
package dnp3cabinet

import (
	"fmt"
	"math/rand/v2"
	"time"

	"fenmark.example/fenmark/internal/adapter"
	"fenmark.example/fenmark/internal/adapter/pointmap"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/plant"
	"fenmark.example/fenmark/internal/sim/schedule"
	"fenmark.example/fenmark/internal/switchio"
)

const never = schedule.Never

// Plant is what Cabinets needs of the plant's switches. Its readings go to Cabinets.HandlePlantReading.
type Plant interface {
	Attach(now time.Duration, index grid.SwitchIndex)
	Request(now time.Duration, index grid.SwitchIndex, request switchio.Request)
}

// Cabinets stands between the plant's switches and their controllers. A cabinet's stream loses nothing.
type Cabinets struct {
	plant     Plant
	senseTime time.Duration
	random    *rand.Rand
	cabinets  map[grid.SwitchIndex]*cabinet
	timers    schedule.Queue[*cabinet]
	readings  []plant.SwitchReading
}

type cabinet struct {
	index  grid.SwitchIndex
	points *pointmap.Map
	device *Switch
	// adapter is nil until the plant's first reading.
	adapter    *adapter.Adapter
	savedState []byte
	// isAttachDue means that a controller waits for the plant's next reading, which an empty battery delays.
	isAttachDue bool
	timerAt     time.Duration
}

// New returns the cabinets of the switches in pointMaps, which holds results of FormatPointMap.
func New(
	switches Plant, pointMaps map[grid.SwitchIndex][]byte, behavior scenario.DNP3Behavior, senseTime time.Duration,
	seed uint64,
) (*Cabinets, error) {
	c := &Cabinets{
		plant: switches, senseTime: senseTime, random: rand.New(rand.NewPCG(seed, 0x646e_7033)),
		cabinets: map[grid.SwitchIndex]*cabinet{},
	}
	for index, content := range pointMaps {
		points, err := pointmap.Parse(fmt.Sprintf("the point map of switch %d", index), content)
		if err != nil {
			return nil, err
		}
		if least := adapter.GetMinSenseTime(points, 0); senseTime < least {
			return nil, fmt.Errorf("the sense time is %v, expected at least %v for an adapter", senseTime, least)
		}
		c.cabinets[index] = &cabinet{index: index, points: points, device: NewSwitch(points, behavior), timerAt: never}
	}
	return c, nil
}

// Attach connects a controller that has just booted.
func (c *Cabinets) Attach(now time.Duration, index grid.SwitchIndex) {
	own := c.cabinets[index]
	if own.isAttachDue = true; own.adapter != nil {
		own.adapter.Detach()
	}
	c.plant.Attach(now, index)
}

// Request takes a request from the switch's controller.
func (c *Cabinets) Request(now time.Duration, index grid.SwitchIndex, request switchio.Request) {
	if own := c.cabinets[index]; own.adapter != nil {
		own.device.ObserveRequest(request)
		own.adapter.HandleRequest(now, request)
		c.scheduleFlush(own, now)
	}
}

// HandlePlantReading takes a reading of the plant. It ignores a switch with no controller.
func (c *Cabinets) HandlePlantReading(now time.Duration, r *plant.SwitchReading) {
	own := c.cabinets[r.Switch]
	if own == nil || r.Reading.IsReplay {
		return
	}
	if own.device.HandlePlantReading(now, r) {
		// Only a corrupt state can make it fail.
		own.adapter, _ = adapter.New(adapter.Config{
			Map: own.points, SenseTime: c.senseTime, ClockID: fmt.Sprint(r.Reading.Cabinet), Seed: c.random.Uint64(),
			SavedState: own.savedState,
		}, now)
		own.adapter.SetConnected(true)
		if !own.isAttachDue {
			c.readings = append(c.readings, plant.SwitchReading{Switch: own.index, Reading: switchio.ResetReading})
		}
	}
	if own.isAttachDue {
		own.isAttachDue = false
		own.adapter.Attach()
	}
	c.scheduleFlush(own, now)
}

func (c *Cabinets) scheduleFlush(own *cabinet, at time.Duration) {
	if at < own.timerAt {
		own.timerAt = at
		c.timers.Push(at, own)
	}
}

// NextDeadline returns when Flush must next be called.
func (c *Cabinets) NextDeadline() time.Duration { return c.timers.NextDeadline() }

// Flush returns the readings for the controllers, and whether it has given the plant a request.
func (c *Cabinets) Flush(now time.Duration) (readings []plant.SwitchReading, hasRequested bool) {
	for own, isDue := c.timers.PopDue(now); isDue; own, isDue = c.timers.PopDue(now) {
		if own.timerAt <= now {
			c.flushCabinet(now, own)
			for _, request := range own.device.TakeRequests() {
				c.plant.Request(now, own.index, request)
				hasRequested = true
			}
		}
	}
	readings, c.readings = c.readings, nil
	return readings, hasRequested
}

// flushCabinet exchanges bytes until both ends are idle.
func (c *Cabinets) flushCabinet(now time.Duration, own *cabinet) {
	for isIdle := false; !isIdle; {
		response := own.device.Flush(now)
		if len(response) > 0 {
			own.adapter.HandleDeviceBytes(now, response)
		}
		output := own.adapter.Flush(now)
		if output.State != nil {
			own.savedState = output.State
		}
		for _, reading := range output.Readings {
			own.device.ObserveReading(&reading)
			c.readings = append(c.readings, plant.SwitchReading{Switch: own.index, Reading: reading})
		}
		if output.ClosesDevice {
			own.device.ResetStream()
			own.adapter.SetConnected(true)
		} else {
			own.device.Receive(now, output.DeviceBytes)
		}
		isIdle = len(output.DeviceBytes) == 0 && !output.ClosesDevice
	}
	own.timerAt = never
	c.scheduleFlush(own, min(own.adapter.NextDeadline(), own.device.NextDeadline()))
}
