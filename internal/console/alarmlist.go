package console

import (
	"cmp"
	"context"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor"
)

// An overview has maxAlarms alarms. Of a longer list, it keeps reservedTrunkAlarms for trunk faults, and prefers the
// first maxAlarmsPerIncident of each incident.
const (
	maxAlarms            = 200
	reservedTrunkAlarms  = 100
	maxAlarmsPerIncident = 3
)

// dangerUrgency precedes every priority.
const dangerUrgency = 0

// alarmEntry is an alarm with its sort key, which a sort of many reads without a cache miss.
type alarmEntry struct {
	// alarm lacks the fields that describeAlarm adds, and surveys share it.
	alarm  *fenmarkv1.Alarm
	feeder grid.FeederIndex
	// urgency is the priority, or dangerUrgency.
	urgency                        fenmarkv1.Alarm_Priority
	isLocal, isFault, isTrunkFault bool
	rank, customers                int32
	sinceMS                        int64
	incident                       uint64
}

// newAlarmEntry gives alarm its area, unless feeder is grid.None.
func newAlarmEntry(model *grid.Model, feeder grid.FeederIndex, alarm *fenmarkv1.Alarm) alarmEntry {
	if feeder != grid.None {
		alarm.Feeder, alarm.Substation = model.Feeders[feeder].ID, model.Substations[getSubstation(model, feeder)].ID
	}
	entry := alarmEntry{
		alarm: alarm, feeder: feeder, urgency: alarm.Priority, isLocal: alarm.Substation != "",
		isFault: alarm.Id == "fault/"+alarm.Segment, isTrunkFault: alarm.TrunkFault,
		rank: math.MaxInt32, customers: alarm.Customers, sinceMS: alarm.SinceUnixMs, incident: alarm.Incident,
	}
	if alarm.Danger {
		entry.urgency = dangerUrgency
	}
	if alarm.TrunkFault {
		entry.rank = 0
	}
	return entry
}

// alarmList holds every alarm of a survey.
type alarmList struct {
	// leading holds those of entries that the overview has.
	entries, leading []alarmEntry
	// repairs is by the id of a fault's first segment.
	repairs          map[string]*fenmarkv1.Repair
	countsByIncident map[uint64]int32
}

// compareAlarms puts dangers first. Within a priority, alarms on the whole system come first, then the trunk faults
// that are not ranked yet, then faults by the rank of their repair, then those with the most customers, then the
// oldest.
func compareAlarms(a, b alarmEntry) int {
	switch {
	case a.urgency != b.urgency:
		return cmp.Compare(a.urgency, b.urgency)
	case a.isLocal && !b.isLocal:
		return 1
	case !a.isLocal && b.isLocal:
		return -1
	case a.rank != b.rank || a.customers != b.customers || a.sinceMS != b.sinceMS:
		return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(b.customers, a.customers), cmp.Compare(a.sinceMS, b.sinceMS))
	}
	return cmp.Compare(a.alarm.Id, b.alarm.Id)
}

// rankAlarms sorts the alarms, and selects those of the overview. ranking may be nil.
func (s *survey) rankAlarms(ranking *fenmarkv1.ListRepairsResponse) {
	list := &s.alarms
	list.repairs = make(map[string]*fenmarkv1.Repair, len(ranking.GetRepairs()))
	list.countsByIncident = make(map[uint64]int32, len(list.entries))
	for _, repair := range ranking.GetRepairs() {
		list.repairs[repair.Segments[0]] = repair
	}
	for i := range list.entries {
		entry := &list.entries[i]
		if entry.isFault {
			entry.rank = cmp.Or(list.repairs[entry.alarm.Segment].GetRank(), entry.rank)
		}
		if entry.isTrunkFault {
			s.overview.TrunkFaultCount++
		}
		if entry.incident != 0 {
			list.countsByIncident[entry.incident]++
		}
	}
	slices.SortFunc(list.entries, compareAlarms)
	list.leading = list.selectLeading()
	s.overview.Alarms, s.overview.AlarmCount = list.describeAlarms(list.leading), int32(len(list.entries))
}

// selectLeading returns the entries of an overview, in order.
func (l *alarmList) selectLeading() (leading []alarmEntry) {
	var indexes []int
	isSelected := make([]bool, len(l.entries))
	selectEntries := func(count int, matches func(alarmEntry) bool) {
		count = min(maxAlarms, len(indexes)+count)
		for index := 0; index < len(l.entries) && len(indexes) < count; index++ {
			if matches(l.entries[index]) && !isSelected[index] {
				isSelected[index], indexes = true, append(indexes, index)
			}
		}
	}
	selectEntries(maxAlarms, func(e alarmEntry) bool {
		return e.urgency == dangerUrgency || !e.isLocal && e.urgency == high
	})
	selectEntries(reservedTrunkAlarms, func(e alarmEntry) bool { return e.isTrunkFault })
	seenCounts := map[uint64]int{}
	selectEntries(maxAlarms, func(e alarmEntry) bool {
		seenCounts[e.incident]++
		return e.incident == 0 || e.isTrunkFault || seenCounts[e.incident] <= maxAlarmsPerIncident
	})
	selectEntries(maxAlarms, func(alarmEntry) bool { return true })
	slices.Sort(indexes)
	for _, index := range indexes {
		leading = append(leading, l.entries[index])
	}
	return leading
}

func (l *alarmList) describeAlarm(entry alarmEntry) *fenmarkv1.Alarm {
	alarm := proto.CloneOf(entry.alarm)
	if alarm.IncidentAlarmCount = l.countsByIncident[entry.incident]; entry.isFault {
		alarm.Repair = l.repairs[alarm.Segment]
	}
	return alarm
}

func (l *alarmList) describeAlarms(entries []alarmEntry) (alarms []*fenmarkv1.Alarm) {
	for _, entry := range entries {
		alarms = append(alarms, l.describeAlarm(entry))
	}
	return alarms
}

func (l *alarmList) selectMatching(request *fenmarkv1.ListAlarmsRequest) (matching []alarmEntry) {
	if request.Incident == 0 && !request.TrunkFaultsOnly {
		return l.entries
	}
	for _, entry := range l.entries {
		if cmp.Or(request.Incident, entry.incident) == entry.incident &&
			(entry.isTrunkFault || !request.TrunkFaultsOnly) {
			matching = append(matching, entry)
		}
	}
	return matching
}

// ListAlarms implements the RPC.
func (s *Service) ListAlarms(ctx context.Context, request *fenmarkv1.ListAlarmsRequest) (*fenmarkv1.ListAlarmsResponse,
	error) {
	var matching, page []alarmEntry
	current, err := s.getExplainedSurvey(ctx, func(current *survey) []alarmEntry {
		matching = current.alarms.selectMatching(request)
		page = supervisor.SelectPage(matching, request.Offset, request.Limit)
		return page
	})
	if err != nil {
		return nil, err
	}
	if err := s.host.BeginList(ctx, len(page)); err != nil {
		return nil, err
	}
	alarms := current.alarms.describeAlarms(page)
	return &fenmarkv1.ListAlarmsResponse{Version: current.overview.Version, Alarms: alarms,
		TotalCount: int32(len(matching))}, nil
}
