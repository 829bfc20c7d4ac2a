package console

import (
	"cmp"
	"maps"
	"slices"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/repair"
	"fenmark.example/fenmark/internal/supervisor"
	"fenmark.example/fenmark/internal/supervisor/advice"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

const (
	// deadTimeStep is the unit to which a ranking rounds each outage's duration up, so that it can reuse its plans
	// meanwhile.
	deadTimeStep = time.Minute
	// With more faults, a ranking gives every outage its full cold load. Few of those are repaired before that, and
	// the steps of all of them would outdate its plans faster than it can search.
	maxPromptFaultCount = 500
)

// repairFacts is what a ranking reads of one feeder.
type repairFacts struct {
	faults []openFault
	dead   []deadSegment
	// offNormal and inoperable list switches of the feeder, the latter only those with a controller.
	offNormal, inoperable []grid.SwitchIndex
	obstacles             repairObstacles
	isRestricted          bool
	// loads holds the index, the measured scale and the cold loads of each segment that has either.
	loads []*statepb.Segment
}

type openFault struct {
	segments               []grid.SegmentIndex
	incident               uint64
	outageStartMS, sinceMS int64
}

type deadSegment struct {
	index         grid.SegmentIndex
	outageStartMS int64
	needsLineTest bool
}

// copyRepairFacts follows surveyOutages, which finds the leader's causes.
func (s feederSurveyor) copyRepairFacts() *repairFacts {
	facts := &repairFacts{obstacles: s.findRepairObstacles(),
		isRestricted: s.current.FeederMode(s.feeder) != state.Automatic}
	for _, fault := range s.advisor.ListFaults(s.feeder) {
		record := s.current.Segment(fault[0])
		facts.faults = append(facts.faults,
			openFault{fault, record.Incident, state.GetOutageStartMS(record), state.GetInterruptionStartMS(record)})
	}
	for _, segment := range s.deadSegments {
		startMS := state.GetOutageStartMS(s.current.Segment(segment))
		facts.dead = append(facts.dead, deadSegment{segment, startMS, s.needsLineTest(segment)})
	}
	for _, sw := range s.model.Feeders[s.feeder].Switches {
		if s.current.IsClosed(sw) == s.model.Switches[sw].NormallyOpen {
			facts.offNormal = append(facts.offNormal, sw)
		}
		if s.model.Switches[sw].Remote && !s.advisor.IsOperable(sw) {
			facts.inoperable = append(facts.inoperable, sw)
		}
	}
	for _, segment := range s.model.Feeders[s.feeder].Segments {
		if record := s.current.Segment(segment); record.MeasuredScale > 0 || len(record.ColdLoads) > 0 {
			facts.loads = append(facts.loads,
				&statepb.Segment{Index: record.Index, MeasuredScale: record.MeasuredScale, ColdLoads: record.ColdLoads})
		}
	}
	return facts
}

// needsLineTest reports that no close without a line test may supply the dead segment. The leader's answer may be old,
// or absent, so the log decides what it can, and must show a reason for that answer.
func (s feederSurveyor) needsLineTest(segment grid.SegmentIndex) bool {
	record := s.current.Segment(segment)
	isUnproved := func(verdict statepb.Restriction_Verdict) bool {
		return verdict == statepb.Restriction_VERDICT_UNPROVED || verdict == statepb.Restriction_VERDICT_PROVISIONAL
	}
	if isUnproved(max(record.Restriction.GetCounted(), record.Restriction.GetImposed())) {
		return record.Condition == statepb.Condition_CONDITION_NONE
	}
	hasReason := func(member grid.SegmentIndex) bool {
		own := s.current.Segment(member)
		return own.Restriction != nil || own.LostTestBeforeMs != 0 || own.Unpatrolled ||
			len(s.current.FailedTestsOf(member)) > 0 || len(s.current.ListIncidentsOfSegment(member)) > 0
	}
	return advice.NeedsLineTest(s.leaderCauses[segment]) && slices.ContainsFunc(s.deadSegments, hasReason)
}

func (f openFault) describeRepair(model *grid.Model) *fenmarkv1.Repair {
	feeder := supervisor.GetFeederID(model, model.Segments[f.segments[0]].Feeder)
	described := &fenmarkv1.Repair{Feeder: feeder, Incident: f.incident, SinceUnixMs: f.sinceMS}
	for _, segment := range f.segments {
		described.Segments = append(described.Segments, model.SegmentID(segment))
	}
	return described
}

// rankingInput is a rankingSource with the facts of all feeders combined.
type rankingInput struct {
	rankingSource
	// faults is in the order of their outages.
	faults                    []openFault
	isOffNormal, isInoperable []bool
	obstacles                 repairObstacles
}

func (source rankingSource) combineFeeders() *rankingInput {
	switchCount := len(source.model.Switches)
	input := &rankingInput{source, nil, make([]bool, switchCount), make([]bool, switchCount), newRepairObstacles()}
	for _, facts := range source.feeders {
		input.faults = append(input.faults, facts.faults...)
		for _, sw := range facts.offNormal {
			input.isOffNormal[sw] = true
		}
		for _, sw := range facts.inoperable {
			input.isInoperable[sw] = true
		}
		maps.Copy(input.obstacles.ofSegments, facts.obstacles.ofSegments)
		maps.Copy(input.obstacles.ofReleases, facts.obstacles.ofReleases)
		maps.Copy(input.obstacles.ofSwitches, facts.obstacles.ofSwitches)
	}
	for sw, obstacle := range input.obstacles.ofSwitches {
		if input.isInoperable[sw] = true; obstacle.Cause == advice.CauseSourceLost { // It counts as open.
			input.isOffNormal[sw] = !source.model.Switches[sw].NormallyOpen
		}
	}
	slices.SortFunc(input.faults, func(a, b openFault) int {
		return cmp.Or(cmp.Compare(a.outageStartMS, b.outageStartMS), cmp.Compare(a.segments[0], b.segments[0]))
	})
	return input
}

func (input *rankingInput) isClosed(sw grid.SwitchIndex) bool {
	return input.isOffNormal[sw] == input.model.Switches[sw].NormallyOpen
}

// buildState assumes that each repair is done at now.
func (input *rankingInput) buildState(settings supervisor.Settings, now time.Time) repair.State {
	closeDelay := settings.CloseTime + fieldlink.GetStartTimeout(settings.GetMaxLifetimeExtension())
	actual := repair.State{
		LoadScale: input.loadScale, TransferColdFactor: settings.ColdLoad.GetFactor(closeDelay + term.BlockedTimeout),
		MeasuredScales: map[grid.SegmentIndex]float64{}, ColdFactors: map[grid.SegmentIndex]float64{},
		NeedsLineTest: map[grid.SegmentIndex]bool{}, RestrictedFeeders: map[grid.FeederIndex]bool{},
		RecloseFactor: settings.ColdLoad.GetFactor(settings.GetMaxSequenceTime(input.model)),
		AllowancesKW:  input.allowancesKW,
		IsClosed:      input.isClosed,
		IsOperable:    func(sw grid.SwitchIndex) bool { return !input.isInoperable[sw] },
		IsTagged:      func(segment grid.SegmentIndex) bool { return input.obstacles.ofSegments[segment].Cause != "" },
	}
	for _, fault := range input.faults {
		actual.Faults = append(actual.Faults, fault.segments)
	}
	for feeder, facts := range input.feeders {
		if facts.isRestricted {
			actual.RestrictedFeeders[grid.FeederIndex(feeder)] = true
		}
		for _, record := range facts.loads {
			segment := grid.SegmentIndex(record.Index)
			if actual.ColdFactors[segment] = term.GetHeldColdFactor(record, input.logTime); record.MeasuredScale > 0 {
				actual.MeasuredScales[segment] = record.MeasuredScale
			}
		}
		for _, dead := range facts.dead {
			deadTime := now.Sub(time.UnixMilli(dead.outageStartMS)).Truncate(deadTimeStep) + deadTimeStep
			if len(input.faults) > maxPromptFaultCount {
				deadTime = settings.ColdLoad.Ramp
			}
			factor := settings.ColdLoad.GetFactor(deadTime + closeDelay)
			if actual.ColdFactors[dead.index] = max(actual.ColdFactors[dead.index], factor); dead.needsLineTest {
				actual.NeedsLineTest[dead.index] = true
			}
		}
	}
	actual.Unobstructed = input.obstacles.removeObstacles(actual)
	return actual
}
