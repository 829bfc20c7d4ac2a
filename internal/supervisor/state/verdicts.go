package state

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/zone"
)

// ProofKind is why a segment may need less caution.
type ProofKind uint8

// The kinds of proof. The first two end only a hold, and only the last four can end an imposed verdict.
const (
	// HoldRelease: a person has released the segment, or has reported the fault that blew its fuse.
	HoldRelease ProofKind = iota
	// HoldSupply: the segment has had a supply, which only a person can give a held one.
	HoldSupply
	// IncompleteCounts: a report that would decide is missing, and none is awaited. It ends only the wait.
	IncompleteCounts
	// RefutingCounts: the reports show that the indications need not place a fault in the segment.
	RefutingCounts
	// BalancedCounts: no fault current ended in the segment.
	BalancedCounts
	// TrunkSupply: the trunk of a fused segment has supply, so that a fault in it blows its fuse or locates the zone.
	TrunkSupply
	// LastingSupply: a controller has measured a supply that outlasted a trip.
	LastingSupply
	// PassedLineTest: a close that reached the segment has passed its test.
	PassedLineTest
	// RepairReport: a person has reported the segment free of faults.
	RepairReport
)

// Proof is an observation that can lower a verdict.
type Proof struct {
	Kind ProofKind
	// Segment is the one that was counted, measured, tested or reported.
	Segment grid.SegmentIndex
	// LogTimeMS is a log time at or before the observation, or 0.
	LogTimeMS uint64
	// OutageNumber is that of the latest outage of Segment which the observation follows by a cabinet's own record.
	OutageNumber uint32
}

// caution orders the verdicts by the closes that they forbid.
type caution uint8

const (
	needsNothing caution = iota
	needsLineTest
	needsReports
	needsRepair
)

func getCaution(verdict statepb.Restriction_Verdict) caution {
	switch {
	case verdict == statepb.Restriction_VERDICT_CLEAR:
		return needsNothing
	case verdict < statepb.Restriction_VERDICT_PENDING:
		return needsLineTest
	case verdict == statepb.Restriction_VERDICT_PENDING:
		return needsReports
	}
	return needsRepair
}

// LowerVerdict is UpdateSegment for an update that may lower the restriction of segment, or end its hold or
// Segment.Unpatrolled. Nothing else does. Unless proofs allow that, in their order, the segment keeps its verdict and
// its earlier proofs, or its hold, the rest of the update applies, and Draft.OnRefusedLowering is called.
func (d *Draft) LowerVerdict(segment grid.SegmentIndex, proofs []Proof, update func(*statepb.Segment)) {
	before := &d.segments[segment]
	record := d.segmentLog.copyRecord(before)
	update(record)
	isRefused := false
	if (before.Restriction != record.Restriction || before.Unpatrolled) && !d.isLoweringProved(before, record, proofs) {
		record.Restriction, record.Unpatrolled, isRefused = before.Restriction, before.Unpatrolled, true
		record.SettledOutage, record.ProvedMs = before.SettledOutage, before.ProvedMs
	}
	if !isHoldEndProved(before, record, proofs) {
		record.Held, record.HeldMs, record.Origin, isRefused = before.Held, before.HeldMs, before.Origin, true
	}
	if isRefused && d.OnRefusedLowering != nil {
		d.OnRefusedLowering(segment)
	}
	d.putSegment(record)
	d.writes.addSegment(segment)
	d.segmentLog.addRecord(d.entry, record)
}

// isLoweringProved reports that after needs at least the caution that proofs leave of before.
func (s *State) isLoweringProved(before, after *statepb.Segment, proofs []Proof) bool {
	segment, r, isUnpatrolled := grid.SegmentIndex(before.Index), before.Restriction, before.Unpatrolled
	counted, imposed := getCaution(r.GetCounted()), getCaution(r.GetImposed())
	for _, proof := range proofs {
		isOwn := proof.Segment == segment
		if !isOwn && !slices.Contains(zone.Find(s.Model, s.IsClosed, proof.Segment).Segments, segment) {
			continue
		}
		// Only a supply says anything about the other segments of its zone, and a report about their fuses.
		if isOwn || proof.Kind == LastingSupply || proof.Kind == TrunkSupply {
			counted, imposed = proof.lowerCounted(before, counted, isOwn), proof.lowerImposed(r, imposed)
		}
		if (proof.Kind == RepairReport || proof.Kind == TrunkSupply) && proof.LogTimeMS >= before.DeadBeforeMs {
			isUnpatrolled = false
		}
	}
	return getCaution(after.Restriction.GetCounted()) >= counted && getCaution(after.Restriction.GetImposed()) >= imposed &&
		(after.Unpatrolled || !isUnpatrolled)
}

// lowerCounted returns what p leaves of counted, the caution that the outages of record need.
func (p Proof) lowerCounted(record *statepb.Segment, counted caution, isOwn bool) caution {
	followsLastOutage := isOwn && p.OutageNumber >= record.Restriction.GetLastOutage()
	switch {
	case p.Kind >= TrunkSupply && p.LogTimeMS >= record.Restriction.GetRaisedMs():
		return needsNothing
	case !followsLastOutage:
	case p.Kind >= LastingSupply && p.OutageNumber > record.SettledOutage:
		return min(counted, needsReports) // An outage that no switch of the segment has reported may have followed.
	case p.Kind == BalancedCounts:
		return needsNothing
	case p.Kind == RefutingCounts, p.Kind == IncompleteCounts && counted == needsReports:
		return min(counted, needsLineTest)
	}
	return counted
}

// lowerImposed returns what p leaves of imposed, the caution of the imposed verdict of r.
func (p Proof) lowerImposed(r *statepb.Restriction, imposed caution) caution {
	isSufficient := p.Kind >= LastingSupply || p.Kind == TrunkSupply && imposed < needsRepair ||
		p.Kind == BalancedCounts && r.GetImposedBySilence()
	if isSufficient && p.LogTimeMS >= r.GetImposedMs() {
		return needsNothing
	}
	return imposed
}
