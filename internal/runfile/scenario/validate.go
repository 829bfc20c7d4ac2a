package scenario

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/switchio"
	"fenmark.example/fenmark/internal/util/input"
)

const (
	// maxSeconds, about a year, bounds every time in a scenario.
	maxSeconds      = 3.2e7
	maxMilliseconds = 3.6e6
	maxReplicaCount = 9
	maxScale        = 100
)

// validator reports problems under one prefix, such as `events[3] (fault): `.
type validator struct {
	problems *input.Error
	model    *grid.Model
	prefix   string
}

func (v validator) reportProblem(format string, arguments ...any) {
	v.problems.Addf("%s%s", v.prefix, fmt.Sprintf(format, arguments...))
}

func (v validator) checkRange(field string, value, low, high float64) {
	if !(value >= low && value <= high) {
		v.reportProblem("%s is %g, expected %g to %g", field, value, low, high)
	}
}

// checkKeyword normalizes *value, and reports whether it is allowed.
func (v validator) checkKeyword(field string, value *string, allowed []string) bool {
	if keyword := input.NormalizeKeyword(*value); slices.Contains(allowed, keyword) {
		*value = keyword
		return true
	}
	v.reportProblem("%s is %.80q, expected one of: %s", field, *value, strings.Join(allowed, ", "))
	return false
}

func (s *Scenario) validate(model *grid.Model, problems *input.Error) {
	if s.Format != "" && input.NormalizeKeyword(s.Format) != Format {
		*problems = input.Error{File: problems.File}
		problems.Addf("format is %.80q, expected %q", s.Format, Format)
		return
	}
	s.Format = Format
	v := validator{problems: problems, model: model}
	v.checkRange("duration_s", s.DurationS, 0.001, maxSeconds)
	v.checkRange("replicas", float64(s.Replicas), 1, maxReplicaCount)
	v.checkRange("queries_per_s", s.QueriesPerS, 0, 1e5)
	v.checkRadio(&s.Radio)
	v.checkRange("switching.trip_ms", s.Switching.TripMS, 0, maxMilliseconds)
	v.checkRange("switching.open_ms", s.Switching.OpenMS, 0, maxMilliseconds)
	v.checkRange("switching.close_ms", s.Switching.CloseMS, 0, maxMilliseconds)
	v.checkRange("switching.sense_ms", s.Switching.SenseMS, 0, switchio.MaxSenseMS)
	v.checkRange("switching.min_trip_ms", s.Switching.MinTripMS, 0, max(s.Switching.TripMS, 0))
	v.checkRange("switching.travel_spread", s.Switching.TravelSpread, 0, 1)
	v.checkRange("switching.source_loss_delay_s", applyDefault(s.Switching.SourceLossDelayS, 0), 0, maxSeconds)
	v.checkCommandLifetime("switching", s.Switching.CommandLifetimeS)
	v.checkRange("restore_limit_s", s.RestoreLimitS, 0, maxSeconds)
	v.checkRange("measure_from_s", s.MeasureFromS, 0, maxSeconds)
	v.checkRadiosCanWork(s)
	v.checkSites(s)
	v.checkDevices(s)
	if model != nil {
		for _, id := range s.LineTestMismatch {
			checkReference(v, model.SwitchByID, "line_test_mismatch: switch", id)
		}
	}
	v.checkLoad(&s.Load)
	for index := range s.Events {
		v.prefix = fmt.Sprintf("events[%d] (%.40s): ", index, cmp.Or(s.Events[index].Type, "no type"))
		v.checkEvent(&s.Events[index], s.Replicas)
	}
	if v.prefix = ""; model != nil && problems.Err() == nil {
		v.checkScaledLoads(s)
	}
}

// checkScaledLoads refuses a load that s scales beyond what the plant's load flow accepts.
func (v validator) checkScaledLoads(s *Scenario) {
	changeFactor := 1.0
	for index := range s.Events {
		if e := &s.Events[index]; e.Type == LoadChange {
			changeFactor = max(changeFactor, e.Factor)
		}
	}
	scale := s.Load.ColdLoad.Factor * s.Load.PeakScaleFrom(0) * changeFactor
	for index := range v.model.Buses {
		bus := &v.model.Buses[index]
		if max(math.Abs(bus.KW), math.Abs(bus.KVAR))*scale > grid.MaxMagnitude {
			v.reportProblem("bus %.80q has kw %g and kvar %g, which load.cold_load, load.profile and load_change "+
				"scale by up to %g, expected at most %g after that", bus.ID, bus.KW, bus.KVAR, scale, grid.MaxMagnitude)
		}
	}
}

func (v validator) checkSites(s *Scenario) {
	if count := len(s.ReplicaSites); count != 0 && count != s.Replicas {
		v.reportProblem("replica_sites has %d elements, expected one for each of the %d replicas", count, s.Replicas)
	}
	for index, site := range s.ReplicaSites {
		v.checkRange(fmt.Sprintf("replica_sites[%d]", index), float64(site), 0, math.MaxInt32)
	}
	v.checkRange("site_round_trip_ms", s.SiteRoundTripMS, 0, maxMilliseconds)
}

func (v validator) checkLoad(load *LoadSettings) {
	v.checkRange("load.cold_load.factor", load.ColdLoad.Factor, 1, maxScale)
	v.checkRange("load.cold_load.ramp_s", load.ColdLoad.RampS, 0, maxSeconds)
	v.checkRange("load.cold_load.hold_s", load.ColdLoad.HoldS, 0, maxSeconds)
	seenTimes := map[float64]bool{}
	for index, point := range load.Profile {
		v.prefix = fmt.Sprintf("load.profile[%d]: ", index)
		v.checkRange("at_s", point.AtS, 0, maxSeconds)
		v.checkRange("scale", point.Scale, 0, maxScale)
		if seenTimes[point.AtS] {
			v.reportProblem("duplicate at_s %g", point.AtS)
		}
		seenTimes[point.AtS] = true
	}
	if !seenTimes[0] {
		load.Profile = append(load.Profile, ProfilePoint{AtS: 0, Scale: 1})
	}
	slices.SortFunc(load.Profile, func(a, b ProfilePoint) int { return cmp.Compare(a.AtS, b.AtS) })
}

const maxAllowanceKW = 1e9

var (
	eventTypes = slices.Sorted(maps.Keys(eventRules))
	actions    = slices.Sorted(maps.Keys(actionRules))
)

func (v validator) checkEvent(e *Event, replicaCount int) {
	v.checkRange("at_s", e.AtS, 0, maxSeconds)
	v.checkRange("for_s", e.ForS, 0, maxSeconds)
	v.checkRange("delay_s", e.DelayS, 0, maxSeconds)
	v.checkRange("factor", e.Factor, 0, maxScale)
	v.checkRange("drift_ppm", e.DriftPPM, -5e5, 5e5)
	v.checkRange("jump_s", e.JumpS, -maxSeconds, maxSeconds)
	v.checkRange("loss", e.GetLoss(), 0, 1)
	v.checkRange("sync_ms", e.SyncMS, 0, maxMilliseconds)
	v.checkRange("clears_after", float64(e.ClearsAfter), 0, math.MaxInt32)
	if e.KW != nil {
		v.checkRange("kw", *e.KW, 0, maxAllowanceKW)
	}
	if e.Kind != "" {
		v.checkKeyword("kind", &e.Kind, []string{TagDoNotEnergize, TagLiveLine})
	}
	if e.After != nil {
		v.checkKeyword("after.position", &e.After.Position, positions)
	}
	for _, replica := range e.Replicas {
		if int(replica) >= replicaCount || replica < LeaderSite {
			v.reportProblem("replicas holds index %d, expected 0 to %d", replica, replicaCount-1)
		}
	}
	if v.model != nil {
		v.checkReferences(e)
	}
	switch {
	case !v.checkKeyword("type", &e.Type, eventTypes):
	case e.Type != Operator:
		v.checkFields(e, eventRules[e.Type])
	case v.checkKeyword("action", &e.Action, actions):
		if v.checkFields(e, actionRules[e.Action]); e.Action == ActionSetAllowance && len(e.Sources) > 1 {
			v.reportProblem("sources holds %d ids, expected one", len(e.Sources))
		}
	}
}

func (v validator) checkFields(e *Event, rule eventRule) {
	present := map[string]bool{
		"action": e.Action != "" && e.Type != Operator, "bus": e.Bus != "", "feeder": e.Feeder != "",
		"switches": len(e.Switches) > 0, "substation": e.Substation != "", "replicas": len(e.Replicas) > 0,
		"direction": e.Direction != "", "disk": e.Disk != "", "mode": e.Mode != "", "position": e.Position != "",
		"delay_s": e.DelayS != 0, "factor": e.Factor != 0, "drift_ppm": e.DriftPPM != 0, "jump_s": e.JumpS != 0,
		"for_s": e.ForS != 0, "loss": e.Loss != nil, "sync_ms": e.SyncMS != 0, "clock_stopped": e.ClockStopped,
		"sources": len(e.Sources) > 0, "kind": e.Kind != "", "clears_after": e.ClearsAfter != 0, "kw": e.KW != nil,
	}
	allowed := slices.Clone(rule.optional)
	for _, requirement := range rule.required {
		alternatives := strings.Split(requirement, "|")
		allowed = append(allowed, alternatives...)
		switch given := slices.DeleteFunc(slices.Clone(alternatives), func(field string) bool { return !present[field] }); {
		case len(given) == 0:
			v.reportProblem("%s is missing or empty", strings.Join(alternatives, " or "))
		case len(given) > 1:
			v.reportProblem("%s are both given, expected one", strings.Join(given, " and "))
		}
	}
	keywordFields := map[string]*string{"direction": &e.Direction, "disk": &e.Disk, "mode": &e.Mode, "position": &e.Position}
	for _, field := range slices.Sorted(maps.Keys(present)) {
		keywords := rule.keywords[field]
		switch {
		case present[field] && !slices.Contains(allowed, field):
			v.reportProblem("field %q does not apply to this event", field)
		case present[field] && keywords != nil:
			v.checkKeyword(field, keywordFields[field], keywords)
		case keywords != nil && slices.Contains(rule.optional, field):
			*keywordFields[field] = keywords[0]
		}
	}
}

func (v validator) checkReferences(e *Event) {
	if e.After != nil {
		checkReference(v, v.model.SwitchByID, "after.switch", e.After.Switch)
	}
	for _, id := range e.Switches {
		checkReference(v, v.model.SwitchByID, "switch", id)
		if index, exists := v.model.SwitchByID[id]; exists && input.NormalizeKeyword(e.Type) == ProtectionFail {
			if kind := v.model.Switches[index].Kind; kind != grid.Recloser && kind != grid.Fuse {
				v.reportProblem("switch %q is a %v, expected a recloser or a fuse", id, kind)
			}
		}
	}
	for _, id := range e.Sources {
		checkReference(v, v.model.SourceByID, "source", id)
	}
	if e.Bus != "" {
		checkReference(v, v.model.BusByID, "bus", e.Bus)
	}
	if e.Feeder != "" {
		checkReference(v, v.model.FeederByID, "feeder", e.Feeder)
	}
	if e.Substation != "" {
		checkReference(v, v.model.SubstationByID, "substation", e.Substation)
	}
	bus, exists := v.model.BusByID[e.Bus]
	if exists && input.NormalizeKeyword(e.Type) == Fault && v.model.Segments[v.model.Buses[bus].Segment].Source != grid.None {
		v.reportProblem("bus %q is a source's bus, which no breaker protects", e.Bus)
	}
}

func checkReference[Index any](v validator, indexByID map[string]Index, field, id string) {
	if _, exists := indexByID[id]; !exists {
		v.reportProblem("%s %.80q is not in the network", field, id)
	}
}
