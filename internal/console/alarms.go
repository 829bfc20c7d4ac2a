package console

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

const (
	high   = fenmarkv1.Alarm_PRIORITY_HIGH
	medium = fenmarkv1.Alarm_PRIORITY_MEDIUM
	low    = fenmarkv1.Alarm_PRIORITY_LOW

	maxAlarms = 200
	// restorationTime is how long automation has before dead healthy load needs a person.
	restorationTime = 10 * time.Second
)

// addAlarm raises alarm on feeder, which may be grid.None.
func (s surveyor) addAlarm(feeder grid.FeederIndex, alarm *fenmarkv1.Alarm) {
	if feeder != grid.None {
		alarm.Feeder, alarm.Substation = s.model.Feeders[feeder].ID, s.model.Substations[s.getSubstation(feeder)].ID
	}
	s.updateSummaries(feeder, func(summary *fenmarkv1.AreaSummary) { raisePriority(summary, alarm.Priority) })
	s.overview.Alarms = append(s.overview.Alarms, alarm)
}

func raisePriority(summary *fenmarkv1.AreaSummary, priority fenmarkv1.Alarm_Priority) {
	summary.Priority = min(cmp.Or(summary.Priority, priority), priority)
}

// rankAlarms puts alarms on the whole system first within a priority, then those
// with the most customers, then the oldest.
func (s surveyor) rankAlarms() {
	alarms := s.overview.Alarms
	slices.SortFunc(alarms, func(a, b *fenmarkv1.Alarm) int {
		return cmp.Or(cmp.Compare(a.Priority, b.Priority), cmp.Compare(min(len(a.Substation), 1), min(len(b.Substation), 1)),
			cmp.Compare(b.Customers, a.Customers), cmp.Compare(a.SinceUnixMs, b.SinceUnixMs), cmp.Compare(a.Id, b.Id))
	})
	s.overview.Alarms, s.overview.AlarmCount = alarms[:min(len(alarms), maxAlarms)], int32(len(alarms))
}

// incident totals the dead segments that share an incident id.
type incident struct {
	id      uint64
	feeder  grid.FeederIndex
	sinceMS int64
	// deadFeeders holds the feeder of each dead segment.
	deadFeeders []grid.FeederIndex
	// Every dead segment is counted once: as faulted, tagged, held or waiting for supply.
	faulted                              []string
	taggedCount, heldCount, waitingCount int
	customers, waitingCustomers          int
	waitingKW                            float64
	proposedPlan                         uint64
	isIsolated                           bool
}

func (s surveyor) surveyIncidents() {
	var incidents []*incident
	byID := map[uint64]*incident{}
	for _, index := range s.current.DeadSegments() {
		segment, record := &s.model.Segments[index], s.current.Segment(index)
		found := byID[record.Incident]
		if found == nil {
			found = &incident{id: record.Incident, feeder: segment.Feeder, sinceMS: record.DeadSinceWallMs, isIsolated: true}
			byID[found.id], incidents = found, append(incidents, found)
		}
		s.addToIncident(found, index)
		s.overview.CustomersOut += int32(segment.Customers)
		s.overview.KwOut += segment.KW
		s.updateSummaries(segment.Feeder, func(summary *fenmarkv1.AreaSummary) { summary.CustomersOut += int32(segment.Customers) })
	}
	s.overview.IncidentCount = int32(len(incidents))
	for _, found := range incidents {
		alarm := &fenmarkv1.Alarm{Id: fmt.Sprint("incident/", found.id), Incident: found.id, Customers: int32(found.customers), SinceUnixMs: found.sinceMS}
		alarm.Priority, alarm.Kind, alarm.Text = found.classifyNeed(s.takenAt)
		s.addAlarm(found.feeder, alarm)
		s.updateSummaries(found.feeder, func(summary *fenmarkv1.AreaSummary) { summary.IncidentCount++ })
		for _, feeder := range found.deadFeeders { // An outage can reach across a closed tie.
			s.updateSummaries(feeder, func(summary *fenmarkv1.AreaSummary) { raisePriority(summary, alarm.Priority) })
		}
	}
}

func (s surveyor) addToIncident(found *incident, index grid.SegmentIndex) {
	segment, record := &s.model.Segments[index], s.current.Segment(index)
	found.customers += segment.Customers
	found.deadFeeders = append(found.deadFeeders, segment.Feeder)
	found.sinceMS = min(found.sinceMS, record.DeadSinceWallMs)
	switch {
	case record.Condition != statepb.Condition_CONDITION_NONE && record.Condition != statepb.Condition_CONDITION_REPAIRED:
		found.faulted, found.feeder = append(found.faulted, s.model.SegmentID(index)), segment.Feeder
		found.isIsolated = found.isIsolated && !slices.ContainsFunc(segment.Switches, s.current.MayBeClosed)
	case s.current.IsSegmentTagged(index):
		found.taggedCount++
	case record.Held:
		found.heldCount++
	default:
		found.waitingCount++
		found.waitingCustomers += segment.Customers
		found.waitingKW += segment.KW
	}
	for _, id := range s.current.PlansServing(index) {
		if s.current.ActivePlan(id).State == statepb.PlanState_PLAN_STATE_PROPOSED {
			found.proposedPlan = id
		}
	}
}

// classifyNeed names the incident's most urgent need.
func (i *incident) classifyNeed(now time.Time) (priority fenmarkv1.Alarm_Priority, kind, text string) {
	switch isRecent := now.Sub(time.UnixMilli(i.sinceMS)) < restorationTime; {
	case i.proposedPlan != 0:
		return high, "approval", fmt.Sprintf("Plan %d waits for approval", i.proposedPlan)
	case isRecent && (i.waitingCount > 0 || !i.isIsolated):
		return low, "restoring", "Supply lost; automation is working on it"
	case i.waitingCount > 0:
		return high, "unrestored", fmt.Sprintf("Still out with no known fault: %d customers, %.0f kW", i.waitingCustomers, i.waitingKW)
	case !i.isIsolated:
		return high, "not_isolated", "Not fully isolated: " + i.describeFaults()
	case i.heldCount > 0:
		return medium, "held", "Held dead until an operator releases it"
	case len(i.faulted) > 0:
		return medium, "repair", "Needs a crew: " + i.describeFaults()
	default:
		return low, "tagged", "Dead under a tag"
	}
}

func (i *incident) describeFaults() string {
	if len(i.faulted) == 1 {
		return "fault in " + i.faulted[0]
	}
	return fmt.Sprintf("faults in %s and %d more", i.faulted[len(i.faulted)-1], len(i.faulted)-1)
}

// addRadioAlarms raises at most one alarm for each collector.
func (s surveyor) addRadioAlarms() {
	longestSilence := map[grid.SubstationIndex]time.Duration{}
	for _, controller := range s.links.silent {
		substation := s.model.Switches[controller.sw].Substation
		longestSilence[substation] = max(longestSilence[substation], controller.silentFor)
	}
	for substation, silentFor := range longestSilence {
		collector := s.links.collectors[substation]
		alarm := &fenmarkv1.Alarm{
			Id: "radio/" + collector.Substation, Priority: low, Kind: "controllers_silent", Substation: collector.Substation,
			Text: fmt.Sprintf("%d of %d controllers are silent", collector.SilentCount, collector.ControllerCount), SinceUnixMs: s.takenAt.Add(-silentFor).UnixMilli(),
		}
		if collector.Down {
			alarm.Priority, alarm.Kind, alarm.Text = high, "collector_down", "Radio collector down: "+alarm.Text
		}
		s.addAlarm(grid.None, alarm)
		raisePriority(s.getSubstationSummary(substation), alarm.Priority)
	}
}

// reliefAlarmTime is how long the alarm of a relief plan lasts after the plan began.
const reliefAlarmTime = 15 * time.Minute

// addPlanAlarms raises one alarm for each feeder with a recent relief plan.
func (s surveyor) addPlanAlarms() {
	latest := map[grid.FeederIndex]*statepb.Plan{}
	for _, plans := range [][]*statepb.Plan{s.current.FinishedPlans(0), s.current.ActivePlans()} {
		for _, plan := range plans {
			if plan.Purpose == statepb.Purpose_PURPOSE_RELIEF && len(plan.Steps) > 0 && s.takenAt.Sub(time.UnixMilli(plan.CreatedWallMs)) < reliefAlarmTime {
				latest[s.model.Switches[plan.Steps[0].Switch].Feeder] = plan
			}
		}
	}
	for feeder, plan := range latest {
		s.addAlarm(feeder, &fenmarkv1.Alarm{
			Id: fmt.Sprint("relief/", plan.Id), Priority: medium, Kind: "relief", SinceUnixMs: plan.CreatedWallMs,
			Text: fmt.Sprintf("Measured load broke a limit; relief plan %d opens %s", plan.Id, s.model.Switches[plan.Steps[0].Switch].ID),
		})
	}
}

func (s surveyor) addSystemAlarms() {
	if policy := s.current.Policy(); policy.ClosingStopped {
		s.addAlarm(grid.None, &fenmarkv1.Alarm{
			Id: "closing", Priority: high, Kind: "closing_stopped", Text: "Automatic closing is stopped: " + cmp.Or(policy.StopReason, "no reason was given"),
		})
	}
	if cluster := s.overview.Cluster; len(cluster.ReachableReplicas) < int(cluster.ReplicaCount) {
		s.addAlarm(grid.None, &fenmarkv1.Alarm{
			Id: "replicas", Priority: medium, Kind: "replica_unreachable",
			Text: fmt.Sprintf("Only %d of %d supervisor replicas are reachable", len(cluster.ReachableReplicas), cluster.ReplicaCount),
		})
	}
}
