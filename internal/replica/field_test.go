package replica_test

import (
	"cmp"
	"time"

	"fenmark.example/fenmark/internal/controller"
	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/switchio"
)

// fieldController is the controller of a switch that never moves, on a radio with no delay.
type fieldController struct {
	*controller.Controller
	record   []byte
	reading  switchio.Reading
	isCutOff bool
	saveErr  error
	// isUplinkDown drops its datagrams to and from the replicas. With hasPeerRadio, it receives those of other controllers.
	isUplinkDown, hasPeerRadio bool
	// keys replaces the initial keyring from its next start.
	keys *fieldlink.Keyring
	// moveCount counts the moves that the controller has requested.
	moveCount int
	lastMove  switchio.Request
}

func (c *fieldController) Load() ([]byte, error) { return c.record, nil }

func (c *fieldController) Save(record []byte) error {
	if c.saveErr == nil {
		c.record = record
	}
	return c.saveErr
}

// startField gives each remote switch of the initial model a controller.
func (g *modelGroup) startField() {
	g.field, g.cutLinks = map[int]*fieldController{}, map[fieldLink]bool{}
	for index, device := range g.initial.Switches {
		if device.Remote {
			g.field[index] = &fieldController{}
			g.startController(index)
		}
	}
	g.advanceTime(5 * time.Second)
}

func (g *modelGroup) startController(index int) {
	g.lastID++
	address, c := fieldlink.ControllerAddress(index), g.field[index]
	var err error
	c.Controller, err = controller.New(controller.Config{
		Address: address, Key: cmp.Or(c.keys, fieldlink.NewKeyring([]byte("secret"))).ControllerKey(address), ReplicaCount: groupSize, Boot: uint32(g.lastID), Seed: g.lastID, Store: c,
		SenseTime: g.senseTimes[index],
	}, g.now)
	g.check(err)
	device := &g.initial.Switches[index]
	c.reading = switchio.Reading{
		InhibitVersion: c.reading.InhibitVersion,
		Number:         g.lastID, Cabinet: uint32(index + 1), LineTest: device.LineTest, Event: switchio.Event{Sequence: 1, Closed: !device.NormallyOpen, Live: [2]bool{true, true}},
	}
	c.HandleReading(g.now, c.reading)
}

func (g *modelGroup) setFieldCutOff(isCutOff bool) {
	for _, c := range g.field {
		c.isCutOff = isCutOff
	}
}

func (g *modelGroup) deliverToField(datagrams []fieldlink.Datagram) {
	if g.delayedLink != nil {
		datagrams = g.delayedLink.exchangeDatagrams(g, datagrams)
	}
	for _, datagram := range datagrams {
		from, _, _ := fieldlink.ParseHeader(datagram.Data)
		if c := g.field[datagram.To.Index()]; c != nil && !c.isCutOff && !c.isUplinkDown && !g.cutLinks[g.getFieldLink(from.Index(), datagram.To.Index(), false)] {
			c.HandleDatagram(g.now, datagram.Data)
		}
	}
}

func (g *modelGroup) flushField() {
	for index := range g.initial.Switches {
		c := g.field[index]
		if c == nil {
			continue
		}
		output := c.Flush(g.now)
		for _, datagram := range output.Datagrams {
			if g.observeUplink != nil && datagram.To.IsReplica() {
				g.observeUplink(datagram)
			}
			if to := datagram.To.Index(); datagram.To.IsReplica() && !c.isCutOff && !c.isUplinkDown && to != g.suspended && !g.cutLinks[g.getFieldLink(to, index, true)] {
				g.replicas[to].HandleDatagram(g.readClock(to), datagram.Data)
			} else if peer := g.field[to]; !datagram.To.IsReplica() && !c.isCutOff && peer != nil && peer.hasPeerRadio && !peer.isCutOff {
				peer.HandleDatagram(g.now, datagram.Data)
			}
		}
		for _, request := range output.Requests {
			if request.WritesInhibit {
				c.reading.InhibitVersion = request.InhibitVersion
				c.HandleReading(g.now, c.reading)
			} else {
				c.moveCount, c.lastMove = c.moveCount+1, request
			}
		}
	}
}

// finishOpen completes the open that c last requested.
func (g *modelGroup) finishOpen(c *fieldController) {
	c.reading.Number++
	c.reading.RequestID, c.reading.Outcome = c.lastMove.ID, switchio.OutcomeDone
	c.reading.Event = switchio.Event{Sequence: c.reading.Event.Sequence + 1, Time: g.now, Live: [2]bool{true, false}, Cause: switchio.CauseCommand}
	c.HandleReading(g.now, c.reading)
}
