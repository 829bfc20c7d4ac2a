package plant

import (
	"math"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/switchio"
)

// findDueFault returns the fault of an OperationTrip if it is live and its trip is due, or else nil.
func (t *transaction) findDueFault() *Fault {
	feeder, _ := t.findFeeder(t.operation.Target.Feeder)
	if index := findFault(feeder.State, t.operation.Bus); index >= 0 {
		if fault := &feeder.State.Faults[index]; fault.Energized && fault.TripAt <= t.time {
			return fault
		}
	}
	return nil
}

// tripProtection opens the switch that findProtected selects, unless
// the fault has gone or lost its supply since the timer was set.
func (t *transaction) tripProtection(faulted *regionSegment) {
	fault := t.findDueFault()
	if fault == nil {
		return
	}
	if fault.TripAt > 0 {
		t.tripDelay = t.time - fault.TripAt
	}
	t.traceSupply()
	protected := t.findProtected(faulted)
	var interrupted []*regionSegment
	for _, segment := range t.segments {
		if len(segment.listFaults()) > 0 && segment.isSuppliedThrough(protected) {
			segment.latchPassage()
			interrupted = append(interrupted, segment)
		}
	}
	root := protected
	for root.parent != nil {
		root = root.parent
	}
	t.sagged = root.supply.feeder.Layout.Siblings
	for _, segment := range t.segments {
		if segment.supply != nil {
			segment.supply.sense.Sag = true
		}
	}
	s := protected.supply
	t.moveContacts(s, switchio.CauseProtection, trace.Record{Switch: s.layout.ID})
	if s.layout.IsFuse {
		t.ageTemporaryFaults(interrupted, math.MaxInt)
	} else {
		t.ageTemporaryFaults(interrupted, 1)
	}
	if s.hasReclosing() {
		s.Reclosing.SupplySide = grid.Side(slices.Index(s.sides[:], protected)).Opposite()
		t.startDeadTime(s)
	}
	// A loop or a second source may still supply the fault.
	t.timers = append(t.timers, timer{t.time, t.operation})
}

// findProtected returns the segment whose supply opens for a fault in faulted: the nearest
// working protection toward the source, unless a breaker or recloser saves that fuse.
func (t *transaction) findProtected(faulted *regionSegment) *regionSegment {
	nearest := faulted.findSupply(func(s *regionSwitch) bool { return s.layout.Protective && !s.layout.IsFuse })
	s := nearest.supply
	if s.layout.FuseSaving && s.ProtectionFailureCount == 0 && !s.isInSequence() && s.hasShot(t.time) {
		return nearest
	}
	return faulted.findSupply(func(s *regionSwitch) bool { return s.layout.Protective && s.ProtectionFailureCount == 0 })
}

// findSupply returns the first segment from s toward the source whose supply matches. The feeder's breaker must.
func (s *regionSegment) findSupply(matches func(*regionSwitch) bool) *regionSegment {
	for !matches(s.supply) {
		s = s.parent
	}
	return s
}

func (s *regionSegment) isSuppliedThrough(ancestor *regionSegment) bool {
	for s != nil && s != ancestor {
		s = s.parent
	}
	return s != nil
}

// latchPassage flags fault current on every switch between the source and the segment.
func (s *regionSegment) latchPassage() {
	for ; s != nil; s = s.parent {
		s.supply.sense.Passage = s.supply.getDirectionInto(s)
	}
}

// updateProtection starts the trip timer of each of the segment's faults that has just become live.
func (t *transaction) updateProtection(segment *regionSegment) {
	for _, fault := range segment.listFaults() {
		if segment.Live && !fault.Energized {
			fault.TripAt = t.time + t.settings.TripTime
			t.timers = append(t.timers, timer{fault.TripAt, Operation{Kind: OperationTrip, Target: segment.ref, Bus: fault.Bus}})
		}
		fault.Energized = segment.Live
	}
}
