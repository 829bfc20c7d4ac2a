package importer

import "fenmark.example/fenmark/internal/grid"

var sideSuffixes = [2]string{"-from", "-to"}

// placement is the switch at one end of a branch; device is nil if there is none.
type placement struct {
	device *fileSwitch
	isOpen bool
	// isInFile is set if the file lists the switch, or the tie that it stands for.
	isInFile bool
}

// placeSwitches keeps the file's switches and adds those that the network format
// or the remote mode needs. Exactly one end of an open branch is open, because
// every bus must be supplied. A secondary branch gets only a feeder breaker.
func (e *emitter) placeSwitches(b *branch, isSecondary bool) [2]placement {
	var placements [2]placement
	makeDevice := func(side int) *fileSwitch { return &fileSwitch{id: b.id + sideSuffixes[side] + "-switch"} }
	for side, device := range b.switches {
		switch {
		case device != nil && isSecondary:
			b.ratingKVA = selectTighterRating(b.ratingKVA, e.getSwitchRatingKVA(b, side))
			e.addNote("dropped: closed switches at transformers and on low voltage, whose branches take the lower rating", device.id)
		case device != nil:
			placements[side] = placement{device: device, isOpen: !device.isClosed, isInFile: true}
		}
		if placements[side].device == nil && e.isSourceBus(b.ends[side]) {
			placements[side].device = makeDevice(side)
			e.addNote("assumed: a breaker heads each feeder", placements[side].device.id)
		}
	}
	// The far side is away from a source's bus, or else away from the supply.
	farSide := 1
	if e.buses[b.ends[0]].parent == b || e.isSourceBus(b.ends[1]) && !e.isSourceBus(b.ends[0]) {
		farSide = 0
	}
	near, far := &placements[1-farSide], &placements[farSide]
	switch {
	case near.isOpen && far.isOpen:
		near.isOpen = false
		e.addNote("assumed: a line that is open at both ends is closed at one", near.device.id)
	case !b.isClosed() && !near.isOpen && !far.isOpen:
		if far.device == nil {
			far.device = makeDevice(farSide)
		}
		far.isOpen, far.isInFile = true, true
		e.addNote("assumed: lines out of service are ties, open at one end", far.device.id)
	case near.device == nil && far.device == nil && !isSecondary:
		device := makeDevice(1 - farSide)
		if _, isListed := e.isListed[device.id]; isListed || e.options.Remote == RemoteAll {
			near.device = device
			e.addNote("assumed: a sectionalizer sits at the supply end of lines without a switch", device.id)
		}
	}
	return placements
}

// emitSwitch joins buses[index] to the bus called to.
func (e *emitter) emitSwitch(p placement, index int, to string, isToSourceBus bool) {
	record := grid.SwitchRecord{
		ID: p.device.id, Kind: grid.Sectionalizer.String(), From: e.buses[index].id, To: to,
		NormallyOpen: p.isOpen, RatingA: roundSignificant(p.device.ratingA * e.buses[index].kv / e.getSourceKV(index)),
	}
	_, isListed := e.isListed[record.ID]
	if isListed {
		e.isListed[record.ID] = true
	}
	if e.isSourceBus(index) || isToSourceBus {
		record.Kind = grid.Breaker.String()
		e.network.Feeders = append(e.network.Feeders, grid.FeederRecord{ID: "feeder-" + record.ID, Breaker: record.ID})
		if p.isInFile && !p.device.isBreaker {
			e.addNote("assumed: switches at a source's bus are breakers", record.ID)
		}
	} else {
		if p.device.isBreaker {
			record.Kind = grid.Recloser.String()
			e.addNote("assumed: circuit breakers along a feeder are reclosers", record.ID)
		}
		if mode := e.options.Remote; mode == RemoteFile && !p.isInFile || mode == RemoteList && !isListed {
			record.Remote = new(false)
		}
	}
	e.options.applyLineTest(&record)
	if record.RatingA == 0 {
		e.addNote("assumed: switches without a rating are unlimited", record.ID)
	}
	e.network.Switches = append(e.network.Switches, record)
}

func (o *Options) applyLineTest(record *grid.SwitchRecord) {
	isProtective := record.Kind == grid.Breaker.String() || record.Kind == grid.Recloser.String()
	if o.LineTest == LineTestNone || o.LineTest == LineTestProtective && !isProtective {
		record.LineTest = new(false)
	}
}

func (c *circuit) noteLineTests(options Options) {
	if options.LineTest == LineTestNone {
		c.addNote(noLineTestNote)
	}
}

// checkRemoteList reports each id of Options.RemoteSwitches that isFound lacks.
func (c *circuit) checkRemoteList(options Options, isFound map[string]bool) {
	for _, id := range options.RemoteSwitches {
		if !isFound[id] {
			c.problems.Addf("--remote lists %.80q, which is no switch; an import with --remote all shows the ids", id)
		}
	}
}
