package judge

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/util/workers"
)

const switchesPerResumeTask = 256

// unprovedSupply is a sign, logged at the log time loggedMS, of a supply of segment that no proof has followed.
type unprovedSupply struct {
	segment  grid.SegmentIndex
	loggedMS uint64
}

// Resume derives from the log what the previous leader kept outside it: the inputs of each restriction, and the
// supplies that no proof has followed.
func (j *Judge) Resume() {
	if !j.Draft.Policy().HasRestrictions {
		j.convertFindings()
	}
	j.due = append(j.due, workers.SelectIndexes(j.Workers, len(j.Model.Segments), func(segment grid.SegmentIndex) bool {
		return j.Draft.Segment(segment).Restriction != nil
	})...)
	switches := workers.SelectIndexes(j.Workers, len(j.Model.Switches), func(sw grid.SwitchIndex) bool {
		return len(j.Draft.Observation(sw).Events) > 1 || j.Draft.Switch(sw).Inferred != nil
	})
	supplies := make([][]unprovedSupply, len(switches))
	j.RunInChunks(len(switches), switchesPerResumeTask, func(own *term.Term, index int) {
		supplies[index] = (&Judge{termView: newTermView(own)}).listUnprovedSupplies(switches[index])
	})
	for _, supply := range slices.Concat(supplies...) {
		j.resumeSupply(supply)
	}
	j.Step() // This finds the inputs, before any of them gains an event.
}

// listUnprovedSupplies spreads the latest supply that the record of sw shows on each side, since the two sides sense one
// supply in separate events. A proof that was logged after that sign stands. It reads only the term.
func (j *Judge) listUnprovedSupplies(sw grid.SwitchIndex) (supplies []unprovedSupply) {
	logged, record, device := j.Draft.Observation(sw), j.Draft.Switch(sw), &j.Model.Switches[sw]
	if sighting := record.Inferred; sighting != nil && record.Closed && !j.Draft.Laterals.ContainsSwitch(device) &&
		(record.ClosedUntilMs != 0 || device.NormallyOpen) {
		sides := slices.DeleteFunc(slices.Clone(device.Segments[:]), func(side grid.SegmentIndex) bool {
			return j.hasStayedDeadSince(device.Across(side), sw, sighting.LogTimeMs)
		})
		supplies = j.appendSupplies(supplies, sw, sides, sighting.LogTimeMs)
	}
	var resumed []grid.SegmentIndex
	for index := len(logged.Events) - 1; index > 0 && len(resumed) < len(device.Segments); index-- {
		sides := slices.DeleteFunc(j.listSuppliedSides(sw, &logged.Events[index-1], &logged.Events[index]),
			func(side grid.SegmentIndex) bool { return slices.Contains(resumed, side) })
		if resumed = append(resumed, sides...); len(sides) > 0 {
			supplies = j.appendSupplies(supplies, sw, sides, findLoggingTime(j.termView, sw, logged.Events[index].Time))
		}
	}
	return supplies
}

// hasStayedDeadSince reports that the controllers of segment cleared its present outage before the log time loggedMS,
// and that it has no possible supply but through sw.
func (j *Judge) hasStayedDeadSince(segment grid.SegmentIndex, sw grid.SwitchIndex, loggedMS uint64) bool {
	return !j.mayHaveSupply(segment, sw) && j.getProofTime(segment) < loggedMS && len(j.listRecorded(segment)) > 0
}

func (j *Judge) appendSupplies(
	supplies []unprovedSupply, sw grid.SwitchIndex, sides []grid.SegmentIndex, loggedMS uint64,
) []unprovedSupply {
	for _, segment := range j.Walker.Walk(func(other grid.SwitchIndex, far grid.SegmentIndex) bool {
		record := j.Draft.Switch(other)
		return other != sw && !j.Draft.Laterals.Contains(far) && (record.Closed || record.ClosedUntilMs >= loggedMS) &&
			j.getProofTime(far) < loggedMS
	}, sides...).Segments {
		if j.getProofTime(segment) < loggedMS && j.Draft.Segment(segment).Restriction.GetRaisedMs() < loggedMS {
			supplies = append(supplies, unprovedSupply{segment, loggedMS})
		}
	}
	return supplies
}

func (j *Judge) resumeSupply(supply unprovedSupply) {
	segment, suppliedBy := supply.segment, j.ToLocalTime(supply.loggedMS)
	if earlier, isKnown := j.energizedBy[segment]; !isKnown || earlier < suppliedBy {
		j.energizedBy[segment] = suppliedBy
	}
	if j.Draft.Segment(segment).Dead {
		j.addDoubt(segment, possibleSupply)
		j.NoteSegment(segment)
	}
}

func (j *Judge) getProofTime(segment grid.SegmentIndex) uint64 {
	return max(j.Draft.Segment(segment).ProvedMs, j.Draft.Segment(segment).RepairedMs)
}

// GetClearTime returns the present log time if segment is dead, and every sign of a supply since its last proof has
// been counted. Otherwise it returns 0.
func (j *Judge) GetClearTime(segment grid.SegmentIndex) uint64 {
	if record := j.Draft.Segment(segment); !record.Dead || record.Restriction.GetOpenedMs() != 0 ||
		j.watches.Get(segment).doubt != noDoubt {
		return 0
	}
	return uint64(j.Draft.LogTime(j.Now).Milliseconds())
}
