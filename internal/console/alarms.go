package console

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/advice"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/supply"
	"fenmark.example/fenmark/internal/switchio"
	"fenmark.example/fenmark/internal/wording"
)

const (
	high   = fenmarkv1.Alarm_PRIORITY_HIGH
	medium = fenmarkv1.Alarm_PRIORITY_MEDIUM
	low    = fenmarkv1.Alarm_PRIORITY_LOW

	maxAlarms = 200
)

// addAlarm raises alarm on feeder, which may be grid.None.
func (s surveyor) addAlarm(feeder grid.FeederIndex, alarm *fenmarkv1.Alarm) {
	if feeder != grid.None {
		alarm.Feeder, alarm.Substation = s.model.Feeders[feeder].ID, s.model.Substations[s.getSubstation(feeder)].ID
	}
	s.updateSummaries(feeder, func(summary *fenmarkv1.AreaSummary) { raisePriority(summary, alarm.Priority) })
	s.alarms = append(s.alarms, alarm)
}

func raisePriority(summary *fenmarkv1.AreaSummary, priority fenmarkv1.Alarm_Priority) {
	summary.Priority = min(cmp.Or(summary.Priority, priority), priority)
}

// rankAlarms puts dangers first. Within a priority, alarms on the whole system come first,
// then faults by the rank of their repair, then those with the most customers, then the oldest.
func (s surveyor) rankAlarms() {
	getUrgency := func(alarm *fenmarkv1.Alarm) fenmarkv1.Alarm_Priority {
		if alarm.Danger {
			return 0
		}
		return alarm.Priority
	}
	getRank := func(alarm *fenmarkv1.Alarm) int32 { return cmp.Or(alarm.Repair.GetRank(), math.MaxInt32) }
	slices.SortFunc(s.alarms, func(a, b *fenmarkv1.Alarm) int {
		return cmp.Or(cmp.Compare(getUrgency(a), getUrgency(b)), cmp.Compare(min(len(a.Substation), 1), min(len(b.Substation), 1)),
			cmp.Compare(getRank(a), getRank(b)), cmp.Compare(b.Customers, a.Customers), cmp.Compare(a.SinceUnixMs, b.SinceUnixMs), cmp.Compare(a.Id, b.Id))
	})
	s.overview.Alarms, s.overview.AlarmCount = s.alarms[:min(len(s.alarms), maxAlarms)], int32(len(s.alarms))
}

func (s surveyor) addDangerAlarms() {
	for _, danger := range s.advisor.ListLiveTagged() {
		id := s.model.SegmentID(danger.Segment)
		s.addAlarm(s.model.Segments[danger.Segment].Feeder, &fenmarkv1.Alarm{
			Id: "live/" + id, Priority: high, Danger: true, Kind: "tagged_live", Segment: id, Text: danger.Text, NextAction: danger.NextAction,
		})
	}
	for _, danger := range s.advisor.ListUnobservedTagged() {
		id := s.model.SegmentID(danger.Segment)
		s.addAlarm(s.model.Segments[danger.Segment].Feeder, &fenmarkv1.Alarm{
			Id: "unknown/" + id, Priority: high, Kind: "tagged_unknown", Segment: id, Text: danger.Text, NextAction: danger.NextAction,
		})
	}
	for _, danger := range s.advisor.ListUnknownSupplies() {
		id := s.model.SegmentID(danger.Segment)
		s.addAlarm(s.model.Segments[danger.Segment].Feeder, &fenmarkv1.Alarm{
			Id: "supply/" + id, Priority: high, Kind: "unknown_supply", Segment: id, Text: danger.Text, NextAction: danger.NextAction,
		})
	}
	for _, danger := range s.advisor.ListParallels() {
		tie := &s.model.Switches[danger.Switch]
		s.addAlarm(tie.Feeder, &fenmarkv1.Alarm{
			Id: "parallel/" + tie.ID, Priority: high, Danger: true, Kind: "paralleled", Switch: tie.ID, Text: danger.Text, NextAction: danger.NextAction,
		})
	}
}

// addUnprovedAlarms raises one alarm for each feeder with segments that count as live, and yet need a line test.
func (s surveyor) addUnprovedAlarms() {
	for feeder := range grid.FeederIndex(len(s.model.Feeders)) {
		if text, action := s.advisor.ExplainLiveUnproved(feeder); action != nil {
			s.addAlarm(feeder, &fenmarkv1.Alarm{Id: "unproved/" + s.model.Feeders[feeder].ID, Priority: medium, Kind: advice.CauseUnproved, Segment: action.Bus, Text: text, NextAction: action})
		}
	}
}

// addLateralAlarms raises one alarm for each lateral incident whose fuse is still sought.
func (s surveyor) addLateralAlarms() {
	for _, incident := range s.advisor.ListLateralIncidents() {
		s.addAlarm(s.model.FeederByID[incident.Feeder], &fenmarkv1.Alarm{
			Id: fmt.Sprint("lateral/", incident.Id), Priority: medium, Kind: advice.CausePossibleTrip, Incident: incident.Id,
			Switch: incident.Candidates[0].Switch, SinceUnixMs: incident.SinceUnixMs, Text: incident.Text,
			NextAction: incident.NextAction, LateralIncident: incident,
		})
	}
}

func (s surveyor) addSwitchAlarms(sw grid.SwitchIndex) {
	device, record := &s.model.Switches[sw], s.current.Switch(sw)
	if record.Stuck {
		s.addAlarm(device.Feeder, &fenmarkv1.Alarm{
			Id: "stuck/" + device.ID, Priority: medium, Kind: "stuck_switch", Switch: device.ID,
			Text: "Switch " + device.ID + " did not move when commanded", NextAction: s.advisor.AdviseOnStuckSwitch(sw),
		})
	}
	if record.DiskFailed {
		s.addAlarm(device.Feeder, &fenmarkv1.Alarm{
			Id: "disk/" + device.ID, Priority: medium, Kind: "controller_disk", Switch: device.ID,
			Text: "The controller of " + device.ID + " cannot write its state to disk, so it refuses every close", NextAction: s.advisor.AdviseOnFailedDisk(sw),
		})
	}
	// Automation never closes a switch with no controller, so its hold changes nothing.
	if record.Held && device.Remote {
		s.updateSummaries(device.Feeder, func(summary *fenmarkv1.AreaSummary) { summary.HeldSwitchCount++ })
		s.addAlarm(device.Feeder, &fenmarkv1.Alarm{
			Id: "held/" + device.ID, Priority: medium, Kind: "held_switch", Switch: device.ID,
			Text: "Switch " + device.ID + " is held open, so no restoration can use it", NextAction: s.advisor.AdviseOnHeldSwitch(sw),
		})
	}
}

// addRadioAlarms raises at most one alarm for each collector.
func (s surveyor) addRadioAlarms() {
	if s.links.isFieldUnreachable {
		return
	}
	longestSilence := map[grid.SubstationIndex]time.Duration{}
	emptyCounts := map[grid.SubstationIndex]int32{}
	for _, controller := range s.links.silent {
		substation := s.model.Switches[controller.sw].Substation
		if s.links.hasEmptyBattery(controller.sw) {
			emptyCounts[substation]++
		}
		longestSilence[substation] = max(longestSilence[substation], controller.silentFor)
	}
	unobservedCounts := s.countUnobservedCustomers()
	for substation, silentFor := range longestSilence {
		collector := s.links.collectors[substation]
		alarm := &fenmarkv1.Alarm{
			Id: "radio/" + collector.Substation, Priority: low, Kind: "controllers_silent", Substation: collector.Substation,
			Text: fmt.Sprintf("%d of %d controllers are silent", collector.SilentCount, collector.ControllerCount), SinceUnixMs: s.takenAt.Add(-silentFor).UnixMilli(),
			NextAction: advice.Advise("Have the radio links checked. The health view lists them."),
		}
		if emptyCount := emptyCounts[substation]; emptyCount > 0 {
			alarm.Text += fmt.Sprintf(" (%d with an empty battery)", emptyCount)
			if emptyCount == collector.SilentCount {
				alarm.NextAction = advice.Advise("Restore the power of their cabinets. The health view lists them.")
			}
		}
		if count := unobservedCounts[substation]; count > 0 {
			alarm.Text += ", so the supply of " + wording.FormatQuantity(count, "customer") + " is unknown"
		}
		if collector.Down {
			alarm.Priority, alarm.Kind, alarm.Text = high, "collector_down", "Radio collector down: "+alarm.Text
		}
		s.addAlarm(grid.None, alarm)
		raisePriority(s.getSubstationSummary(substation), alarm.Priority)
	}
}

// countUnobservedCustomers returns, by substation, the customers whose supply is unknown only because of silence.
func (s surveyor) countUnobservedCustomers() map[grid.SubstationIndex]int {
	counts := map[grid.SubstationIndex]int{}
	if len(s.links.silent) == 0 {
		return counts
	}
	for _, index := range s.advisor.Supply.ListPossiblyDead(s.links.listSilent()) {
		segment := &s.model.Segments[index]
		if segment.Feeder != grid.None && s.advisor.Supply.GetSupply(index).Doubt == supply.Unobserved {
			counts[s.getSubstation(segment.Feeder)] += segment.Customers
		}
	}
	return counts
}

// addLineTestAlarms raises one alarm for each direction of disagreement, since a wrong model concerns many switches.
func (s surveyor) addLineTestAlarms() {
	byModel := map[bool][]string{}
	for _, sw := range s.links.mismatched {
		device := &s.model.Switches[sw]
		byModel[device.LineTest] = append(byModel[device.LineTest], device.ID)
	}
	formats := map[bool]string{true: "The model has a line test that the switch does not report: %s", false: "The switch reports a line test that the model lacks: %s"}
	for isInModel, ids := range byModel {
		s.addAlarm(grid.None, &fenmarkv1.Alarm{
			Id: fmt.Sprint("line-test/", isInModel), Priority: medium, Kind: "line_test_mismatch", Text: fmt.Sprintf(formats[isInModel], wording.JoinNames(ids)),
			NextAction: advice.Advise("Have an engineer correct the model or the switch. Until then, no close relies on that test."),
		})
	}
}

// addLimitationAlarms raises one alarm for each set of limitations that devices report and the model omits.
func (s surveyor) addLimitationAlarms() {
	for limitations, switches := range s.links.undeclared {
		var ids []string
		for _, sw := range switches {
			ids = append(ids, s.model.Switches[sw].ID)
		}
		text := fmt.Sprintf("The model lacks %v for %s, so automation is disabled there", limitations, wording.JoinNames(ids))
		if limitations&switchio.Recloses != 0 {
			text += ", and no tag within reach of the reclosing is confirmed"
		}
		s.addAlarm(grid.None, &fenmarkv1.Alarm{
			Id: fmt.Sprint("limitations/", uint8(limitations)), Priority: high, Kind: "device_mismatch", Text: text,
			NextAction: advice.Advise("Have an engineer correct the model or the point map. Then set the feeders' modes again."),
		})
	}
}

// reliefAlarmTime is how long the alarm of a relief plan lasts after the plan began.
const reliefAlarmTime = 15 * time.Minute

// addPlanAlarms raises one alarm for each feeder with a recent relief plan.
func (s surveyor) addPlanAlarms() {
	latest := map[grid.FeederIndex]*statepb.Plan{}
	for _, plans := range [][]*statepb.Plan{s.current.FinishedPlans(0), s.current.ActivePlans()} {
		for _, plan := range plans {
			if plan.Purpose == statepb.Purpose_PURPOSE_RELIEF && len(plan.Steps) > 0 && s.wallTime.Sub(time.UnixMilli(plan.CreatedWallMs)) < reliefAlarmTime {
				latest[s.model.Switches[plan.Steps[0].Switch].Feeder] = plan
			}
		}
	}
	for feeder, plan := range latest {
		s.addAlarm(feeder, &fenmarkv1.Alarm{
			Id: fmt.Sprint("relief/", plan.Id), Priority: medium, Kind: "relief", SinceUnixMs: plan.CreatedWallMs,
			Text:       fmt.Sprintf("Measured or forecast load broke a limit; relief plan %d opens %s", plan.Id, s.model.Switches[plan.Steps[0].Switch].ID),
			NextAction: advice.Advise("Compare the forecast with the measured load, and raise it if it is too low."),
		})
	}
}

func (s surveyor) addSystemAlarms() {
	if policy := s.current.Policy(); policy.ClosingStopped {
		s.addAlarm(grid.None, &fenmarkv1.Alarm{
			Id: "closing", Priority: high, Kind: "closing_stopped", Text: "Automatic closing is stopped: " + cmp.Or(policy.StopReason, "no reason was given"),
			NextAction: advice.AdviseResumption(),
		})
	}
	if cluster := s.overview.Cluster; len(cluster.ReachableReplicas) < int(cluster.ReplicaCount) {
		s.addAlarm(grid.None, &fenmarkv1.Alarm{
			Id: "replicas", Priority: medium, Kind: "replica_unreachable",
			Text:       fmt.Sprintf("Only %d of %d supervisor replicas are reachable", len(cluster.ReachableReplicas), cluster.ReplicaCount),
			NextAction: advice.Advise("Have an administrator restore the replicas that the health view names."),
		})
	}
	s.addReplicaAlarms()
	for _, alarm := range s.hostAlarms {
		s.addAlarm(grid.None, alarm)
	}
}
