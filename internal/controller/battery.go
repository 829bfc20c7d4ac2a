package controller

import (
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
)

// rechargeTime is how long a supply must last to fill the battery.
const rechargeTime = 10 * time.Second

// sampleEquipment returns the Equipment of a status. A real device seldom
// tells when its battery will be empty, so the grant's battery time then does.
func (c *Controller) sampleEquipment(mayStartOpen bool) fieldlink.Equipment {
	reading, batteryTime := c.sensor.Reading, fieldlink.FromMilliseconds(c.durable.grant.GetBatteryMs())
	if reading.BatteryEmptyAt == 0 && batteryTime != 0 && c.sensor.isDead() {
		reading.OnBattery = true
		reading.BatteryEmptyAt = max(reading.Event.Time+batteryTime-c.sensor.sumDrainTime(), time.Millisecond)
	}
	return fieldlink.SampleEquipment(&reading, mayStartOpen)
}

// sumDrainTime returns for how long both sides have been dead, from the last
// recharge or else from the oldest retained event, until the latest event.
func (s *sensor) sumDrainTime() (drained time.Duration) {
	var supplied time.Duration
	for index := len(s.events) - 1; index > 0 && supplied < rechargeTime; index-- {
		if interval := s.events[index].Time - s.events[index-1].Time; s.events[index-1].Live == [2]bool{} {
			drained, supplied = drained+interval, 0
		} else {
			supplied += interval
		}
	}
	return drained
}
