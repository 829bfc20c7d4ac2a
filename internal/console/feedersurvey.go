package console

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/advice"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/supply"
)

// feederSurvey is one feeder's share of every view of the whole utility. It does not change once it is built.
type feederSurvey struct {
	summary *fenmarkv1.AreaSummary
	// isNormal means that the feeder adds nothing to a survey.
	isNormal bool
	// hasLiveOpen means that a normally closed switch is open between two live segments.
	hasLiveOpen bool
	alarms      []alarmEntry
	// incidents have a dead segment here, and the alarms of outages name the proposed plans in awaitedPlanIDs.
	incidents, awaitedPlanIDs []uint64
	kwOut                     float64
	inferredCustomerCount     int32
	// unobservedCustomerCount is the part of summary.CustomersUnknown that is due only to silence.
	unobservedCustomerCount int
	problemSwitches         []grid.SwitchIndex
	repairs                 *repairFacts

	// answers may be nil, and usedAnswers holds those of them that still apply.
	answers     *feederAnswers
	usedAnswers map[leaderQuery]leaderAnswer
	// queriedSegments need the leader's answer, the first of them from queryDueAt on.
	queriedSegments []grid.SegmentIndex
	queryDueAt      time.Time
	// hasNewQuery means that one of them has had no answer.
	hasNewQuery bool
	// regionFeeders share a dead region with this one across one of its ties.
	regionFeeders []grid.FeederIndex
	// expiresAt, unless it is zero, is the wall time at which the survey is outdated. If isVolatile, it serves only once.
	expiresAt  time.Time
	isVolatile bool
}

// distantReadLifetime is how long a survey lasts whose reason has advice.Reason.ReadsOtherFeeders.
const distantReadLifetime = time.Second

// feederSurveyor builds a feederSurvey. If it reads more than feederIndex allows for, it sets isVolatile or expiresAt.
type feederSurveyor struct {
	*feederSurvey
	feeder             grid.FeederIndex
	model              *grid.Model
	current            *state.State
	advisor            *advice.Advisor
	links              *linkSurvey
	wallTime, provedAt time.Time
	deadSegments       []grid.SegmentIndex
	leaderCauses       map[grid.SegmentIndex]string
}

func surveyFeeder(current *state.State, advisor *advice.Advisor, input surveyInput,
	feeder grid.FeederIndex, ties []grid.SwitchIndex) *feederSurvey {
	s := feederSurveyor{
		feederSurvey: &feederSurvey{summary: newSummary(current.Model.Feeders[feeder].ID), answers: input.answers[feeder]},
		feeder:       feeder, model: current.Model, current: current, advisor: advisor, links: input.links,
		wallTime: input.wallTime, provedAt: input.provedAt, deadSegments: advisor.SelectSegments(current.IsDead, feeder),
	}
	if s.answers != nil {
		s.usedAnswers, s.leaderCauses = map[leaderQuery]leaderAnswer{}, map[grid.SegmentIndex]string{}
	}
	s.summary.Mode = max(s.summary.Mode, fenmarkv1.Mode(current.Feeder(feeder).Mode))
	for _, sw := range s.model.Feeders[feeder].Switches {
		s.surveySwitch(sw)
	}
	for _, segment := range s.model.Feeders[feeder].Segments {
		s.summary.TagCount += int32(len(current.ListSegmentTags(segment)))
	}
	s.regionFeeders = advisor.ListRegionFeeders(ties)
	s.surveyOutages()
	s.countUnknownCustomers()
	for _, alarm := range listDangerAlarms(current, advisor, feeder) {
		s.addAlarm(alarm)
	}
	s.addLateralAlarms()
	s.addUnprovedAlarm()
	s.addBatteryAlarm()
	s.addOffNormalAlarm()
	s.repairs = s.copyRepairFacts()
	s.isNormal = len(s.alarms)+len(s.deadSegments)+len(s.problemSwitches) == 0 &&
		proto.Equal(s.summary, newSummary(s.summary.Id))
	return s.feederSurvey
}

func (s feederSurveyor) expireBy(wallTime time.Time) {
	if s.expiresAt.IsZero() || wallTime.Before(s.expiresAt) {
		s.expiresAt = wallTime
	}
}

// hasExpired reports a survey that may be outdated although nothing near its feeder has changed.
func (s *feederSurvey) hasExpired(input surveyInput, feeder grid.FeederIndex) bool {
	return s.isVolatile || s.answers != input.answers[feeder] ||
		!s.expiresAt.IsZero() && !input.wallTime.Before(s.expiresAt)
}

func (s feederSurveyor) addAlarm(alarm *fenmarkv1.Alarm) {
	raisePriority(s.summary, alarm.Priority)
	s.alarms = append(s.alarms, newAlarmEntry(s.model, s.feeder, alarm))
}

func (s feederSurveyor) surveySwitch(sw grid.SwitchIndex) {
	device, record := &s.model.Switches[sw], s.current.Switch(sw)
	if record.Closed == device.NormallyOpen {
		s.summary.OffNormalCount++
		s.hasLiveOpen = s.hasLiveOpen || !record.Closed && !slices.ContainsFunc(device.Segments[:], s.current.IsDead)
	}
	s.summary.TagCount += int32(len(s.current.ListSwitchTags(sw)))
	isSilent := device.Remote && s.links.isSilent(sw)
	if isSilent {
		s.summary.SilentCount++
	}
	if isSilent || record.Stuck || record.DiskFailed || record.Local || record.IndicatorBad {
		s.problemSwitches = append(s.problemSwitches, sw)
	}
	s.addSwitchAlarms(sw)
	s.addBlockAlarm(sw)
	s.addUnownedBlockAlarm(sw)
	s.addRemovedControllerAlarm(sw)
}

// countUnknownCustomers adds the segments that count as live, and whose supply is unknown.
func (s feederSurveyor) countUnknownCustomers() {
	for _, segment := range s.advisor.Supply.ListPossiblyDead(s.feeder) {
		customerCount := s.model.Segments[segment].Customers
		if s.summary.CustomersUnknown += int32(customerCount); s.advisor.Supply.GetSupply(segment).Doubt == supply.Unobserved {
			s.unobservedCustomerCount += customerCount
		}
	}
}

// addUnprovedAlarm raises one alarm for the segments that count as live, and yet need a line test.
func (s feederSurveyor) addUnprovedAlarm() {
	if text, action := s.advisor.ExplainLiveUnproved(s.feeder); action != nil {
		s.addAlarm(&fenmarkv1.Alarm{
			Id: "unproved/" + s.summary.Id, Priority: medium, Kind: advice.CauseUnproved, Segment: action.Bus,
			Text: text, NextAction: action,
		})
	}
}

// addLateralAlarms raises one alarm for each lateral incident whose fuse is still sought.
func (s feederSurveyor) addLateralAlarms() {
	isOnOtherFeeder := func(segment int32) bool { return s.model.Segments[segment].Feeder != s.feeder }
	for _, incident := range s.advisor.ListIncidentsWithCandidates(s.feeder) {
		if slices.ContainsFunc(incident.Candidates, func(candidate *statepb.LateralIncident_Candidate) bool {
			return s.model.Switches[candidate.Switch].Feeder != s.feeder ||
				slices.ContainsFunc(candidate.Segments, isOnOtherFeeder)
		}) {
			s.isVolatile = true // The tie that joined those feeders may have opened since.
		}
	}
	for _, incident := range s.advisor.ListLateralIncidents(s.feeder) {
		s.addAlarm(&fenmarkv1.Alarm{
			Id: fmt.Sprint("lateral/", incident.Id), Priority: medium, Kind: advice.CausePossibleTrip, Incident: incident.Id,
			Switch: incident.Candidates[0].Switch, SinceUnixMs: incident.SinceUnixMs, Text: incident.Text,
			NextAction: incident.NextAction, LateralIncident: incident,
		})
	}
}

// addOffNormalAlarm raises an alarm if the feeder needs a request for its return to normal.
func (s feederSurveyor) addOffNormalAlarm() {
	for _, found := range s.advisor.ListOffNormalFeeders(s.feeder) {
		s.addAlarm(&fenmarkv1.Alarm{
			Id: "off-normal/" + s.summary.Id, Priority: low, Kind: "off_normal", Text: found.Text, NextAction: found.NextAction,
		})
	}
}
