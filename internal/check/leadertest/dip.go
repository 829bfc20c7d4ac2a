package leadertest

import "fenmark.example/fenmark/internal/switchio"

// PlayDip makes the live switches of ids, and no others, sense a brief loss of voltage on both sides.
func (f *Fixture) PlayDip(ids ...string) {
	for _, id := range ids {
		c := &f.Cabinets[f.Model.SwitchByID[id]]
		reading := c.lastReading
		reading.Event.LossCounts[0]++
		reading.Event.LossCounts[1]++
		for _, isLive := range []bool{false, true} {
			reading.Event = switchio.Event{
				Sequence: reading.Event.Sequence + 1, Time: f.Now - c.ClockStart, LossCounts: reading.Event.LossCounts,
				Closed: reading.Event.Closed, Live: [2]bool{isLive, isLive}, HasSag: !isLive,
			}
			c.HandleReading(f.Now-c.ClockStart, reading)
		}
		c.lastReading = reading
		c.dipCount++
	}
}

// addDips renumbers a reading of the plant to follow the events of PlayDip.
func (c *cabinet) addDips(reading *switchio.Reading) {
	reading.Event.Sequence += 2 * uint64(c.dipCount)
	reading.Event.LossCounts[0] += c.dipCount
	reading.Event.LossCounts[1] += c.dipCount
	c.lastReading = *reading
}
