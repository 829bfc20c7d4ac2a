package evidence_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/switchio"
)

// This file is the oracle's plant. It knows where the faults are, and shares no code with the package under test.
//
//	source -breaker- upstream -entry- trunk -branch- spur
//	                    |              | | \-tie- backup
//	                 sibling           | \-lateralFuse- lateral
//	                    |            joint
//	                 outside           |
//	                                  tail -exit- downstream -farExit- end
//	                                                   \-farFuse- farLateral
//
// The largest zone is trunk, lateral and tail. Its controllers are entry, branch, tie and exit.

const (
	source = iota
	backup
	upstream
	outside
	trunk
	lateral
	tail
	spur
	downstream
	end
	farLateral
	segmentCount
)

const (
	breaker = iota
	sibling
	entry
	branch
	tie
	exit
	farExit
	controllerCount
	lateralFuse = controllerCount
	joint       = controllerCount + 1
	farFuse     = controllerCount + 2
	switchCount = controllerCount + 3
	noSwitch    = -1
)

var switchSides = [switchCount][2]int{
	breaker: {source, upstream}, sibling: {upstream, outside}, entry: {upstream, trunk}, branch: {spur, trunk},
	tie: {trunk, backup}, exit: {tail, downstream}, farExit: {downstream, end},
	lateralFuse: {trunk, lateral}, joint: {trunk, tail}, farFuse: {downstream, farLateral},
}

func isSource(segment int) bool { return segment <= backup }

const (
	senseTime = 40 * time.Millisecond
	tripTime  = 200 * time.Millisecond
	latchTime = time.Second
	// chargeTime is the supply after which a cabinet with an empty battery starts.
	chargeTime = 2 * time.Second
	never      = -time.Hour
)

type indicator uint8

const (
	directional indicator = iota
	undirected
	absent
	latched
)

// equipment is constant in one history.
type equipment struct {
	isProtective [switchCount]bool
	indicators   [controllerCount]indicator
	// The indicator of wrongSwitch misses passages, or with isFalse flags each loss, in the steps of wrongSteps' bits.
	wrongSwitch int
	isFalse     bool
	wrongSteps  int
	// failedSwitch does not open on a fault in the steps of failedSteps' bits. A saved fuse behaves in the same way.
	failedSwitch, failedSteps int
	// Without hasFarFuse, farLateral does not exist.
	hasFarFuse bool
}

type quantity uint8

const (
	passageQuantity quantity = iota
	fromVoltage
	toVoltage
	contacts
	newCabinet
	quantityCount
)

type sensedChange struct {
	time      time.Duration
	quantity  quantity
	value     bool
	direction switchio.Direction
	cause     switchio.Cause
}

func (c sensedChange) String() string {
	name := [...]string{"passage", "from", "to", "closed", "cabinet"}[c.quantity]
	if c.quantity == passageQuantity {
		return fmt.Sprintf("%.3f:%s=%d,sag=%t", c.time.Seconds(), name, c.direction, c.value)
	}
	return fmt.Sprintf("%.3f:%s=%t", c.time.Seconds(), name, c.value)
}

// truth is the state of the plant, and what the caller of a judgement may know.
type truth struct {
	now                       time.Duration
	isLive, hasFault, isShown [segmentCount]bool
	// provedAt is the time of the latest repair report or passed line test.
	provedAt, energizedAt [segmentCount]time.Duration
	// The three are indexed by switch and side.
	closedUntil, supplyUntil, protectionUntil [controllerCount][2]time.Duration
	// shownAt is indexed by segment, and openUntil, the latest time at which it was open, by switch.
	shownAt               [segmentCount]time.Duration
	openUntil             [switchCount]time.Duration
	isEmpty               [controllerCount]bool
	faultCount, lastFault int
	// hasCloseTrips means that two trips, or a trip and a close, were within the windows in which sensors may confuse
	// them.
	hasCloseTrips                                              bool
	hasNewCabinet, hasOpenedJoint, hasHadLoop, hasHadZoneFault bool
}

type plant struct {
	truth
	equipment
	random   *rand.Rand
	step     int
	isClosed [switchCount]bool
	supplies [segmentCount]int
	tripsAt  [segmentCount]time.Duration
	// wrongAt is the time of the latest error of the wrong indicator.
	lastTripAt, wrongAt time.Duration
	isLatched           [controllerCount]bool
	isSourceLost        bool
	firstSource         int
	// emptyPeriods holds the start and the end of each time that a battery was empty.
	emptyPeriods [controllerCount][][2]time.Duration
	quietSince   [controllerCount]time.Duration
	// latchPeriods holds the start and the end of each time that a flag was set.
	latchPeriods [controllerCount][][2]time.Duration
	sensedAt     [controllerCount][quantityCount]time.Duration
	changes      [controllerCount][]sensedChange
}

func newPlant(e equipment, random *rand.Rand) *plant {
	p := &plant{equipment: e, random: random, lastTripAt: never, wrongAt: never}
	for sw := range switchCount {
		p.isClosed[sw], p.openUntil[sw] = sw != tie && (sw != farFuse || e.hasFarFuse), never
	}
	for segment := range segmentCount {
		p.isLive[segment], p.provedAt[segment] = true, never
	}
	for sw := range controllerCount {
		p.closedUntil[sw] = [2]time.Duration{never, never}
	}
	p.supplyUntil, p.protectionUntil = p.closedUntil, p.closedUntil
	p.supplies[source], p.supplies[backup] = noSwitch, noSwitch
	p.updateSupply(0)
	return p
}

func getFarSegment(sw, segment int) int { return switchSides[sw][0] + switchSides[sw][1] - segment }

// listJoined returns start and what closed switches for which crosses holds join to it, short of the source.
func (p *plant) listJoined(start int, crosses func(sw int) bool) []int {
	joined := []int{start}
	for next := 0; next < len(joined); next++ {
		for sw, sides := range switchSides {
			far := getFarSegment(sw, joined[next])
			if slices.Contains(sides[:], joined[next]) && p.isClosed[sw] && crosses(sw) && !isSource(far) &&
				!slices.Contains(joined, far) {
				joined = append(joined, far)
			}
		}
	}
	return joined
}

// listPath returns the switches from the live segment to the source.
func (p *plant) listPath(segment int) (path []int) {
	for ; !isSource(segment); segment = getFarSegment(p.supplies[segment], segment) {
		path = append(path, p.supplies[segment])
	}
	return path
}

// updateSupply follows a move. flagged has a bit for each switch that a trip's current has passed.
func (p *plant) updateSupply(flagged int) {
	wasLive, oldSupplies := p.isLive, p.supplies
	p.isLive = [segmentCount]bool{source: !p.isSourceLost, backup: true}
	// In a loop, the first source supplies all that it reaches.
	for _, queue := range [][]int{{p.firstSource}, {source + backup - p.firstSource}} {
		for ; len(queue) > 0 && p.isLive[queue[0]]; queue = queue[1:] {
			for sw, sides := range switchSides {
				far := getFarSegment(sw, queue[0])
				if slices.Contains(sides[:], queue[0]) && p.isClosed[sw] && !p.isLive[far] {
					p.isLive[far], p.supplies[far], queue = true, sw, append(queue, far)
				}
			}
		}
	}
	for segment, isLive := range p.isLive {
		if isLive && !wasLive[segment] {
			p.energizedAt[segment], p.tripsAt[segment] = p.now, p.now+tripTime
		}
	}
	for sw := range controllerCount {
		hasLoss := slices.ContainsFunc(switchSides[sw][:], func(s int) bool { return wasLive[s] && !p.isLive[s] })
		isPassed := flagged&(1<<sw) != 0
		change := sensedChange{quantity: passageQuantity}
		if p.isWrong(sw, isPassed, hasLoss) {
			p.wrongAt = p.now
		}
		if isPassed != p.isWrong(sw, isPassed, hasLoss) {
			change.direction = p.flagPassage(sw, oldSupplies[switchSides[sw][0]] != sw)
		}
		// Each switch that supplied a segment senses the sag.
		change.value = flagged != 0 &&
			slices.ContainsFunc(switchSides[sw][:], func(s int) bool { return wasLive[s] && oldSupplies[s] == sw })
		if change.value || change.direction != switchio.NoPassage {
			p.senseChange(sw, change)
		}
		for side, segment := range switchSides[sw] {
			if p.isLive[segment] != wasLive[segment] {
				p.quietSince[sw] = p.now
				p.senseChange(sw, sensedChange{quantity: fromVoltage + quantity(side), value: p.isLive[segment]})
			}
		}
	}
}

func (p *plant) isWrong(sw int, isPassed, hasLoss bool) bool {
	isDefective := sw == p.wrongSwitch && p.wrongSteps&(1<<p.step) != 0 && p.indicators[sw] != absent
	return isDefective && (p.isFalse && hasLoss && !isPassed || !p.isFalse && isPassed)
}

// flagPassage returns what the indicator flags.
func (p *plant) flagPassage(sw int, isForward bool) switchio.Direction {
	direction, wasLatched := switchio.Reverse, p.isLatched[sw]
	if p.indicators[sw] == undirected {
		direction = switchio.Undirected
	} else if isForward {
		direction = switchio.Forward
	}
	p.isLatched[sw], p.quietSince[sw] = p.indicators[sw] == latched, p.now
	if p.isLatched[sw] && !wasLatched {
		p.latchPeriods[sw] = append(p.latchPeriods[sw], [2]time.Duration{p.now, -never})
	}
	if p.indicators[sw] == absent || wasLatched {
		return switchio.NoPassage
	}
	return direction
}

// senseChange delays a change by up to senseTime, with a bias toward both limits. No loss precedes its passage.
func (p *plant) senseChange(sw int, change sensedChange) {
	delay := []time.Duration{0, senseTime, time.Duration(p.random.Int64N(int64(senseTime)))}[p.random.IntN(3)]
	change.time = max(p.now+delay, p.sensedAt[sw][change.quantity])
	if (change.quantity == fromVoltage || change.quantity == toVoltage) && !change.value {
		change.time = max(change.time, p.sensedAt[sw][passageQuantity])
	}
	p.sensedAt[sw][change.quantity], p.changes[sw] = change.time, append(p.changes[sw], change)
}

func (p *plant) moveSwitch(sw int, isClosed bool, cause switchio.Cause, flagged int) {
	p.hasCloseTrips = p.hasCloseTrips || isClosed && p.now-p.lastTripAt <= 2*senseTime
	if p.isClosed[sw] = isClosed; sw < controllerCount {
		p.senseChange(sw, sensedChange{quantity: contacts, value: isClosed, cause: cause})
	}
	p.updateSupply(flagged)
}

// advanceTo lets protection clear each fault that is due by time until.
func (p *plant) advanceTo(until time.Duration) {
	for {
		due := -1
		for _, segment := range p.random.Perm(segmentCount) {
			if p.hasFault[segment] && p.isLive[segment] && (due < 0 || p.tripsAt[segment] < p.tripsAt[due]) {
				due = segment
			}
		}
		if due < 0 || p.tripsAt[due] > until {
			p.setTime(until)
			return
		}
		p.setTime(p.tripsAt[due])
		p.tripProtection(due)
	}
}

// setTime records the roles that the switches have had until now.
func (p *plant) setTime(now time.Duration) {
	p.now = now
	for sw, isClosed := range p.isClosed {
		if !isClosed {
			p.openUntil[sw] = now
		}
	}
	for sw := range controllerCount {
		sides := switchSides[sw]
		for _, side := range sides {
			if startAt := p.energizedAt[side] + chargeTime; p.isEmpty[sw] && p.isLive[side] && startAt <= now {
				p.isEmpty[sw], p.emptyPeriods[sw][len(p.emptyPeriods[sw])-1][1] = false, startAt
				p.changes[sw] = append(p.changes[sw], sensedChange{time: startAt, quantity: newCabinet})
			}
		}
		if resetAt := p.quietSince[sw] + latchTime; p.isLatched[sw] && resetAt <= now && p.isLive[sides[0]] {
			p.isLatched[sw], p.latchPeriods[sw][len(p.latchPeriods[sw])-1][1] = false, resetAt
		}
		for side := 0; side < 2 && p.isClosed[sw]; side++ {
			p.closedUntil[sw][side] = now
			if p.isLive[sides[side]] && p.reachesSource(sw, sides[side]) {
				p.supplyUntil[sw][side] = now
			}
			if p.hasProtectionBeyond(sw, sides[side]) {
				p.protectionUntil[sw][side] = now
			}
		}
	}
}

// reachesSource reports that closed switches join sw, on its far side from segment, to a source.
func (p *plant) reachesSource(sw, segment int) bool {
	far := getFarSegment(sw, segment)
	for next, sides := range switchSides {
		if next != sw && slices.Contains(sides[:], far) && p.isClosed[next] && p.reachesSource(next, far) {
			return true
		}
	}
	return isSource(far)
}

// hasProtectionBeyond reports that sw, or a switch on its far side from segment, is protective.
func (e *equipment) hasProtectionBeyond(sw, segment int) bool {
	far := getFarSegment(sw, segment)
	for next, sides := range switchSides {
		if next != sw && slices.Contains(sides[:], far) && e.hasProtectionBeyond(next, far) {
			return true
		}
	}
	return e.isProtective[sw]
}

func (p *plant) findProtection(segment int) int {
	path := p.listPath(segment)
	return path[slices.IndexFunc(path, func(sw int) bool {
		return p.isProtective[sw] && (sw != p.failedSwitch || p.failedSteps&(1<<p.step) == 0)
	})]
}

func (p *plant) tripProtection(faulted int) {
	tripped, flagged := p.findProtection(faulted), 0
	isInterrupted := func(segment int) bool { return p.isLive[segment] && slices.Contains(p.listPath(segment), tripped) }
	for segment := range segmentCount {
		for _, sw := range p.listPathIf(p.hasFault[segment] && isInterrupted(segment), segment) {
			flagged |= 1 << sw
		}
	}
	// A trip that only opens a loop shows nothing.
	opensLoop := p.reachesSource(tripped, switchSides[tripped][0]) && p.reachesSource(tripped, switchSides[tripped][1])
	for segment := range segmentCount {
		if p.hasFault[segment] && p.isLive[segment] && p.findProtection(segment) == tripped && !p.isShown[segment] &&
			!opensLoop {
			p.isShown[segment], p.shownAt[segment] = p.showsFault(segment, tripped, flagged, isInterrupted), p.now
		}
	}
	p.hasCloseTrips, p.lastTripAt = p.hasCloseTrips || p.now-p.lastTripAt <= 7*senseTime, p.now
	p.moveSwitch(tripped, false, switchio.CauseProtection, flagged)
}

func (p *plant) listPathIf(condition bool, segment int) []int {
	if !condition {
		return nil
	}
	return p.listPath(segment)
}

// showsFault applies the definition of a shown fault: no current left its zone, and the indicators around that were
// correct, also in any trip that sensors may confuse with this one.
// Closed switches with no controller, no indicator or no battery join zones, up to the protection that tripped.
func (p *plant) showsFault(segment, tripped, flagged int, isInterrupted func(int) bool) bool {
	isInner := func(sw int) bool {
		return p.isClosed[sw] && sw != tripped && (sw >= controllerCount || p.indicators[sw] == absent || p.isEmpty[sw])
	}
	members, path := p.listJoined(segment, isInner), p.listPath(segment)
	for sw, sides := range switchSides[:controllerCount] {
		if isInner(sw) || !slices.Contains(members, sides[0]) && !slices.Contains(members, sides[1]) {
			continue
		}
		isPassed := flagged&(1<<sw) != 0
		if isPassed && !slices.Contains(path, sw) || sw == p.wrongSwitch && p.now-p.wrongAt <= 7*senseTime ||
			p.isWrong(sw, isPassed, slices.ContainsFunc(sides[:], isInterrupted)) {
			return false
		}
	}
	return true
}

// sensedEvent is an event of the cabinet with that id, at a true time.
type sensedEvent struct {
	time    time.Duration
	cabinet uint32
	event   switchio.Event
}

// listEvents returns the events of a switch. Each cabinet has its own clock, and loss counts that soon wrap.
func (p *plant) listEvents(sw int) []sensedEvent {
	slices.SortStableFunc(p.changes[sw], func(a, b sensedChange) int { return cmp.Compare(a.time, b.time) })
	last := sensedEvent{cabinet: 1, event: switchio.Event{
		Time: time.Duration(sw) * time.Minute, Closed: sw != tie, Live: [2]bool{true, true},
		LossCounts: [2]uint32{^uint32(0), uint32(sw)},
	}}
	events, saggedAt := []sensedEvent{last}, never
	for _, change := range p.changes[sw] {
		e := &last.event
		if change.quantity == passageQuantity && change.value {
			saggedAt = change.time
		} else if change.quantity == newCabinet {
			saggedAt = never
		}
		e.Sequence, e.Time, e.Passage = e.Sequence+1, e.Time+change.time-last.time, change.direction
		e.HasSag = change.time-saggedAt <= senseTime
		switch last.time = change.time; change.quantity {
		case fromVoltage, toVoltage:
			if e.Live[change.quantity-fromVoltage] = change.value; !change.value {
				e.LossCounts[change.quantity-fromVoltage]++
			}
		case contacts:
			e.Closed, e.Cause = change.value, change.cause
		case newCabinet:
			last.cabinet, *e = last.cabinet+1, switchio.Event{Closed: e.Closed, Live: e.Live}
		default:
		}
		events = append(events, last)
	}
	return events
}
