package evidence_test

import (
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/switchio"
)

// action is one step of a history. apply returns false if the step is impossible.
type action struct {
	name  string
	apply func(*plant) bool
}

func newFaultAction(name string, segment int) action {
	return action{"fault " + name, func(p *plant) bool {
		segment := segment
		if segment == end && p.hasFarFuse && p.random.IntN(2) == 0 {
			segment = farLateral
		}
		if p.hasFault[segment] {
			return false
		}
		p.hasFault[segment], p.tripsAt[segment] = true, p.now+tripTime
		p.faultCount, p.lastFault = p.faultCount+1, segment
		p.hasHadZoneFault = p.hasHadZoneFault || segment == trunk || segment == tail || segment == lateral
		return true
	}}
}

var actions = []action{
	newFaultAction("upstream", upstream), newFaultAction("outside", outside), newFaultAction("trunk", trunk),
	newFaultAction("lateral", lateral), newFaultAction("tail", tail), newFaultAction("spur", spur),
	newFaultAction("downstream", downstream), newFaultAction("end", end),
	{"reclose", (*plant).reclose},
	{"faults vanish, reclose", func(p *plant) bool { return p.removeFaults(allSegments...) && p.reclose() }},
	{"outer faults vanish, reclose", func(p *plant) bool { return p.removeFaults(outerSegments...) && p.reclose() }},
	{"repair and report", (*plant).repairSegment},
	{"transfer", (*plant).transferZone},
	{"open by hand", (*plant).openJoint},
	{"new cabinets", (*plant).replaceCabinets},
	{"empty batteries", (*plant).emptyBatteries},
	{"source is lost or returns", (*plant).toggleSource},
	{"open by command", (*plant).openByCommand},
	{"close the tie by hand", (*plant).closeTie},
}

// faultActionCount is the number of the first actions that add a fault.
const faultActionCount = 8

var (
	outerSegments = []int{upstream, outside, spur, downstream, end, farLateral}
	allSegments   = append([]int{trunk, lateral, tail}, outerSegments...)
)

func (p *plant) removeFaults(segments ...int) (hasRemoved bool) {
	for _, segment := range segments {
		hasRemoved = hasRemoved || p.hasFault[segment]
		p.hasFault[segment], p.isShown[segment] = false, false
	}
	return hasRemoved
}

// repairSegment repairs and reports one segment of the zone, so that a fault in the other remains.
func (p *plant) repairSegment() bool {
	segment := []int{trunk, tail}[p.random.IntN(2)]
	p.provedAt[segment] = p.now
	p.removeFaults(segment)
	return true
}

// reclose closes the first open switch that has one live side, or replaces such a fuse. Half of the closes of a
// controller test the line first, and a passed test is a proof for the segments that it reached.
func (p *plant) reclose() bool {
	for sw, sides := range switchSides {
		if p.isClosed[sw] || p.isLive[sides[0]] == p.isLive[sides[1]] || sw == tie && p.isClosed[entry] ||
			sw == farFuse && !p.hasFarFuse {
			continue
		}
		dead := sides[slices.IndexFunc(sides[:], func(segment int) bool { return !p.isLive[segment] })]
		reached := p.listJoined(dead, func(int) bool { return true })
		if isSource(dead) || p.isClosed[breaker] && slices.Contains(reached, upstream) {
			continue // It would energize the lost source.
		}
		hasPassed := sw < controllerCount && p.random.IntN(2) == 0 &&
			!slices.ContainsFunc(reached, func(segment int) bool { return p.hasFault[segment] })
		for index := 0; index < len(reached) && hasPassed; index++ {
			p.provedAt[reached[index]] = p.now
		}
		p.moveSwitch(sw, true, switchio.CauseReclose, 0)
		return true
	}
	return false
}

// transferZone supplies the dead zone through its tie.
func (p *plant) transferZone() bool {
	if p.isLive[trunk] || p.isClosed[tie] {
		return false
	}
	if p.isClosed[entry] {
		p.moveSwitch(entry, false, switchio.CauseCommand, 0)
	}
	p.moveSwitch(tie, true, switchio.CauseCommand, 0)
	return true
}

// openJoint divides the zone with no mark.
func (p *plant) openJoint() bool {
	if !p.isClosed[joint] {
		return false
	}
	p.hasOpenedJoint = true
	p.moveSwitch(joint, false, switchio.CauseManual, 0)
	return true
}

// openByCommand opens a drawn switch, live or dead.
func (p *plant) openByCommand() bool {
	sw := []int{breaker, entry, branch, exit}[p.random.IntN(4)]
	if !p.isClosed[sw] {
		return false
	}
	p.moveSwitch(sw, false, switchio.CauseCommand, 0)
	return true
}

// closeTie joins the two sources, if the switches between them are closed.
func (p *plant) closeTie() bool {
	if p.isClosed[tie] || p.isSourceLost {
		return false
	}
	p.firstSource, p.hasHadLoop = p.random.IntN(2), true
	p.moveSwitch(tie, true, switchio.CauseManual, 0)
	return true
}

// toggleSource ends or restores the supply of the breaker, with no fault current and no move.
func (p *plant) toggleSource() bool {
	if p.isClosed[breaker] && p.isClosed[entry] && p.isClosed[tie] {
		return false
	}
	p.isSourceLost = !p.isSourceLost
	p.updateSupply(0)
	return true
}

// emptyBatteries stops about half of the cabinets that are dead on both sides.
func (p *plant) emptyBatteries() (hasStopped bool) {
	for sw, sides := range switchSides[:controllerCount] {
		if !p.isEmpty[sw] && !p.isLive[sides[0]] && !p.isLive[sides[1]] && sw != p.failedSwitch &&
			p.random.IntN(2) == 0 {
			p.isEmpty[sw], p.emptyPeriods[sw] = true, append(p.emptyPeriods[sw], [2]time.Duration{p.now, -never})
			hasStopped, p.hasNewCabinet = true, true
		}
	}
	return hasStopped
}

// replaceCabinets restarts one cabinet of the zone, or all of them.
func (p *plant) replaceCabinets() bool {
	only := entry + p.random.IntN(exit-entry+2)
	for sw := entry; sw <= exit; sw++ {
		if sw == only || only > exit {
			p.changes[sw] = append(p.changes[sw], sensedChange{time: p.now, quantity: newCabinet})
		}
	}
	p.hasNewCabinet = true
	return true
}

// enumerateSequences yields every list of length indexes into actions. It reuses the list.
func enumerateSequences(length int) iter.Seq[[]int] {
	return func(yield func([]int) bool) {
		for sequence := make([]int, length); yield(sequence); {
			digit := 0
			for ; digit < length && sequence[digit] == len(actions)-1; digit++ {
				sequence[digit] = 0
			}
			if digit == length {
				return
			}
			sequence[digit]++
		}
	}
}

// layoutCount is the number of ways to choose the protection: entry, exit or farExit, and joint.
const layoutCount = 2 * 3 * 2

// drawEquipment returns the protection of layout, with drawn indicators.
func drawEquipment(layout int, random *rand.Rand) equipment {
	e := equipment{wrongSwitch: noSwitch, failedSwitch: noSwitch, hasFarFuse: random.IntN(3) == 0}
	e.isProtective = [switchCount]bool{
		breaker: true, tie: true, lateralFuse: true, farFuse: e.hasFarFuse,
		entry: layout%2 == 1, exit: layout/2%3 == 1, farExit: layout/2%3 == 2, joint: layout/6 == 1,
	}
	if kind := indicator(random.IntN(6)); kind <= latched {
		for sw := range e.indicators {
			if random.IntN(2) == 0 {
				e.indicators[sw] = kind
			}
		}
	}
	if random.IntN(3) == 0 {
		e.wrongSwitch, e.isFalse, e.wrongSteps = random.IntN(controllerCount), random.IntN(2) == 0, random.Int()
		if random.IntN(3) == 0 {
			e.wrongSwitch = entry // The most proofs read it.
		}
	}
	// The proofs assume that protection with a controller does not fail together with an indicator, or in silence.
	if sw := []int{entry, exit, farExit, joint}[random.IntN(4)]; e.isProtective[sw] && random.IntN(3) == 0 &&
		(sw == joint || e.wrongSwitch == noSwitch) {
		e.failedSwitch, e.failedSteps = sw, random.Int()
	}
	return e
}

// drawGap returns the time to the next step: within one sensing of this one, a dead time, or a lasting supply.
func drawGap(random *rand.Rand, isFault bool) time.Duration {
	switch choice := random.IntN(3); {
	case choice == 0 && isFault:
		return time.Duration(random.Int64N(int64(3 * senseTime)))
	case choice == 2:
		return 3 * time.Second
	}
	return tripTime + time.Duration(random.Int64N(int64(2*tripTime)))
}

// playHistory returns the plant after sequence, and its state before each step and at three times after the last.
// The plant is nil if a step is impossible.
func playHistory(sequence []int, e equipment, random *rand.Rand) (*plant, []truth) {
	p := newPlant(e, random)
	p.advanceTo(10 * time.Second)
	states := []truth{p.truth}
	for step, index := range sequence {
		if step > 0 {
			p.advanceTo(p.now + drawGap(random, index < faultActionCount))
			states = append(states, p.truth)
		}
		p.advanceTo(p.now + time.Microsecond)
		if p.step = step; !actions[index].apply(p) {
			return nil, nil
		}
	}
	for _, gap := range []time.Duration{tripTime + senseTime/2, tripTime, 3 * time.Second} {
		p.advanceTo(p.now + gap)
		states = append(states, p.truth)
	}
	return p, states
}
