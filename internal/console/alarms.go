package console

import (
	"cmp"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/advice"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/switchio"
	"fenmark.example/fenmark/internal/util/wording"
)

const (
	high   = fenmarkv1.Alarm_PRIORITY_HIGH
	medium = fenmarkv1.Alarm_PRIORITY_MEDIUM
	low    = fenmarkv1.Alarm_PRIORITY_LOW
)

// addAlarm raises alarm on feeder, which may be grid.None.
func (s surveyor) addAlarm(feeder grid.FeederIndex, alarm *fenmarkv1.Alarm) {
	if feeder != grid.None {
		s.feeders[feeder] = proto.CloneOf(s.feeders[feeder]) // Later surveys share the feeder's own.
		raisePriority(s.feeders[feeder], alarm.Priority)
		raisePriority(s.getSubstationSummary(getSubstation(s.model, feeder)), alarm.Priority)
	}
	s.alarms.entries = append(s.alarms.entries, newAlarmEntry(s.model, feeder, alarm))
}

// addApprovalAlarms raises an alarm for each proposed plan that the alarm of no outage names.
func (s surveyor) addApprovalAlarms() {
	hasAlarm := map[uint64]bool{}
	for _, part := range s.parts {
		for _, id := range part.awaitedPlanIDs {
			hasAlarm[id] = true
		}
	}
	for _, proposed := range s.current.ActivePlans() {
		if proposed.State == statepb.PlanState_PLAN_STATE_PROPOSED && !hasAlarm[proposed.Id] {
			s.addAlarm(s.model.Switches[proposed.Steps[0].Switch].Feeder, &fenmarkv1.Alarm{
				Id: fmt.Sprint("plan/", proposed.Id), Priority: high, Kind: "approval", SinceUnixMs: proposed.CreatedWallMs,
				Text: fmt.Sprintf("Plan %d waits for approval", proposed.Id), NextAction: advice.AdviseApproval(proposed),
			})
		}
	}
}

func raisePriority(summary *fenmarkv1.AreaSummary, priority fenmarkv1.Alarm_Priority) {
	summary.Priority = min(cmp.Or(summary.Priority, priority), priority)
}

// addRadioAlarms raises at most one alarm for each collector.
func (s surveyor) addRadioAlarms() {
	if s.links.isFieldUnreachable {
		return
	}
	unobservedCounts := make([]int, len(s.model.Substations))
	for feeder, part := range s.parts {
		if part.unobservedCustomerCount > 0 {
			unobservedCounts[getSubstation(s.model, grid.FeederIndex(feeder))] += part.unobservedCustomerCount
		}
	}
	for substation, silence := range s.links.silenceBySubstation {
		collector := s.links.collectors[substation]
		alarm := &fenmarkv1.Alarm{
			Id: "radio/" + collector.Substation, Priority: low, Kind: "controllers_silent", Substation: collector.Substation,
			Text:        fmt.Sprintf("%d of %d controllers are silent", collector.SilentCount, collector.ControllerCount),
			SinceUnixMs: s.takenAt.Add(-silence.longest).UnixMilli(),
			NextAction:  advice.Advise("Have the radio links checked. The health view lists them."),
		}
		if emptyCount := silence.emptyBatteryCount; emptyCount > 0 {
			alarm.Text += fmt.Sprintf(" (%d with an empty battery)", emptyCount)
			if emptyCount == collector.SilentCount {
				alarm.NextAction = advice.Advise("Restore the power of their cabinets. The health view lists them.")
			}
		}
		if count := unobservedCounts[substation]; count > 0 {
			alarm.Text += ", so the supply of " + wording.FormatQuantity(count, "customer") + " is unknown"
		}
		if count := silence.routedCount; count > 0 {
			alarm.Text += fmt.Sprintf(". Routes through other substations reach %d", count)
		}
		if collector.SilentCount == 0 {
			alarm.SinceUnixMs, alarm.NextAction = 0, advice.Advise("Have the substation's backhaul checked.")
		}
		if collector.Down {
			alarm.Priority, alarm.Kind, alarm.Text = high, "collector_down", "Radio collector down: "+alarm.Text
		}
		s.addAlarm(grid.None, alarm)
		raisePriority(s.getSubstationSummary(substation), alarm.Priority)
	}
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
		text := fmt.Sprintf("The %s, so automation is disabled there", limitations.DescribeMismatch(wording.JoinNames(ids)))
		if limitations&(switchio.Recloses|switchio.HidesReclosing) != 0 {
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
			if plan.Purpose == statepb.Purpose_PURPOSE_RELIEF && len(plan.Steps) > 0 &&
				s.wallTime.Sub(time.UnixMilli(plan.CreatedWallMs)) < reliefAlarmTime {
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
