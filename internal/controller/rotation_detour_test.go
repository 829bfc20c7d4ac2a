package controller

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
)

func TestReplyToAnOlderGenerationTakesADetour(t *testing.T) {
	countDetours := func(keys *fieldlink.Keyring) (detourCount int) {
		f := createFixture(t, 0, true)
		grantSegment(f, createFixture(t, 1, true))
		c, replica := f.loadWithKey(keys.ControllerKey(f.address)), fieldlink.NewReplicaEndpoint(0, keys)
		c.HandleReading(f.now, f.reading)
		for range 5 { // The uplink is down, so replica receives nothing.
			c.HandleDatagram(f.now, replica.Seal(f.address, &fieldlink.Downlink{Clock: 1, Stamp: f.now, WitnessTerm: 2, Poll: true, UsesDetours: true}).Data)
			for end := f.now + time.Second; f.now < end; f.now += time.Millisecond {
				for _, datagram := range c.Flush(f.now).Datagrams {
					if fieldlink.IsForward(datagram.Data) {
						detourCount++
					}
				}
			}
		}
		return detourCount
	}
	if countDetours(testKeys) == 0 {
		t.Fatal("no reply takes a detour with one key generation")
	}
	if countDetours(createRotatedKeys()) == 0 {
		t.Error("no reply to 5 polls takes a detour with two key generations")
	}
}

func TestOlderGenerationCannotChooseTheEchoedStamp(t *testing.T) {
	f, keys := createFixture(t, 0, true), createRotatedKeys()
	c, replica := f.loadWithKey(keys.ControllerKey(f.address)), fieldlink.NewReplicaEndpoint(0, keys)
	c.HandleReading(f.now, f.reading)
	c.HandleDatagram(f.now, replica.Seal(f.address, &fieldlink.Downlink{Clock: 1, Stamp: time.Hour, Poll: true}).Data)
	replyCount := 0
	for end := f.now + time.Second; f.now < end; f.now += time.Millisecond {
		for _, datagram := range c.Flush(f.now).Datagrams {
			var report fieldlink.Report
			if err := report.Decode(fieldlink.PeekPayload(datagram.Data), &fieldlink.Status{}); err != nil || report.Clock != 0 || report.Stamp != 0 {
				t.Fatalf("a report echoes clock %d and stamp %v with error %v, expected neither", report.Clock, report.Stamp, err)
			}
			if report.Flags.Has(fieldlink.FlagReply) {
				replyCount++
			}
		}
	}
	if replyCount != 1 {
		t.Errorf("the poll got %d replies, expected 1", replyCount)
	}
}
