package device

import (
	"encoding/gob"
	"net/netip"
	"os"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/sim/plant"
	"fenmark.example/fenmark/internal/util/posix"
)

// peerLink is the sending end of a link between two feeder processes.
type peerLink struct {
	encoder *gob.Encoder
	sent    layoutCache
}

// layoutCache holds the layouts that one link has carried. They never change, so each crosses it only once.
type layoutCache map[grid.FeederIndex]*plant.Layout

// omitLayouts removes from message the layouts that the receiver already has.
func (c layoutCache) omitLayouts(message *plant.Message) {
	if message.Acquire == nil {
		return
	}
	for position, feeder := range message.Acquire.Locked {
		if c[feeder.Layout.Index] != nil {
			message.Acquire.Locked[position].Layout = nil
		}
		c[feeder.Layout.Index] = feeder.Layout
	}
}

// restoreLayouts reverses omitLayouts.
func (c layoutCache) restoreLayouts(message *plant.Message) {
	if message.Acquire == nil {
		return
	}
	for position, feeder := range message.Acquire.Locked {
		index := message.Acquire.Required[position]
		if feeder.Layout != nil {
			c[index] = feeder.Layout
		}
		message.Acquire.Locked[position].Layout = c[index]
	}
}

// peerConnection is a one-way stream to another feeder process. Its first Write connects.
type peerConnection struct {
	address netip.AddrPort
	token   []byte
	socket  *os.File
}

func (c *peerConnection) Write(data []byte) (int, error) {
	for c.socket == nil {
		var err error
		if c.socket, err = posix.DialTCP(c.address); err != nil {
			time.Sleep(redialPeriod)
		} else if _, err := c.socket.Write(c.token); err != nil {
			return 0, err
		}
	}
	return c.socket.Write(data)
}
