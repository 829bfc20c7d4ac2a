package console

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/cluster/clustertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/sim/generate"
	"fenmark.example/fenmark/internal/supervisor"
	"fenmark.example/fenmark/internal/supervisor/changes"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

func generateOrdinaryModel(t testing.TB, feederCount int) *grid.Model {
	network, err := generate.Network(generate.NetworkOptions{
		Family: generate.FamilyOrdinary, FeederCount: feederCount, SwitchCount: 42 * feederCount, Seed: 1,
	})
	clustertest.Check(t, err)
	model, err := network.Build()
	clustertest.Check(t, err)
	return model
}

// changeSource draws small changes, whose records need not agree with each other. Half of them lie at a tie.
type changeSource struct {
	*rand.Rand
	index *feederIndex
	input surveyInput
}

func (c *changeSource) drawSwitch() int32 {
	if ties := c.index.ties[c.IntN(len(c.index.ties))]; len(ties) > 0 && c.IntN(2) == 0 {
		return int32(ties[c.IntN(len(ties))])
	}
	return c.Int32N(int32(len(c.index.model.Switches)))
}

func (c *changeSource) drawChange() *statepb.Entry {
	model, current, entry := c.index.model, c.index.current, &statepb.Entry{}
	sw, nowMS := c.drawSwitch(), c.input.wallTime.UnixMilli()
	device := &model.Switches[sw]
	segment := device.Segments[c.IntN(2)]
	// Each kind of record has 4 ids, so that later ones replace and remove earlier ones.
	switch id, isRare := uint64(1+c.IntN(4)), c.IntN(4) == 0; c.IntN(15) {
	case 0, 1, 2:
		entry.Switches = []*statepb.Switch{{
			Index: sw, Closed: device.NormallyOpen == (c.IntN(3) == 0), Held: isRare, MovedByAutomation: true,
			Stuck: c.IntN(8) == 0,
		}}
	case 3, 4, 5, 6:
		record := &statepb.Segment{Index: int32(segment), Dead: c.IntN(5) < 3, Incident: id, DeadSinceWallMs: nowMS}
		if record.Condition = statepb.Condition(max(0, c.IntN(10)-5)); model.Segments[segment].Source != grid.None {
			record = &statepb.Segment{Index: int32(segment), SourceLoss: &statepb.SourceLoss{ReturnedWallMs: c.Int64N(2)}}
		}
		entry.Segments = []*statepb.Segment{record}
	case 7:
		displaced := []string{model.Feeders[c.IntN(len(model.Feeders))].ID}
		entry.Feeders = []*statepb.Feeder{{Index: int32(device.Feeder), Mode: max(0, c.Int32N(12)-7),
			DisplacedFeeders: displaced}}
	case 8:
		entry.Plans = []*statepb.Plan{{
			Id: id, State: statepb.PlanState(1 + c.IntN(3)), Purpose: statepb.Purpose_PURPOSE_RESTORATION, CreatedWallMs: nowMS,
			Steps: []*statepb.Step{{Switch: sw, Close: !current.IsClosed(grid.SwitchIndex(sw)),
				State: statepb.StepState_STEP_STATE_WAITING}},
		}}
	case 9:
		tag := &statepb.Tag{Id: 10 + id, Bus: int32(model.Segments[segment].Buses[0]), Switch: grid.None, LiveLine: isRare}
		if c.IntN(4) == 0 {
			tag.Bus, tag.Switch, tag.LiveLine = grid.None, sw, false
		}
		if current.Tag(tag.Id) == nil {
			entry.Tags = []*statepb.Tag{tag}
		}
	case 10:
		incident := &statepb.LateralIncident{Id: 20 + id, BeforeMs: 1}
		for _, candidate := range []int32{sw, c.drawSwitch()}[:1+c.IntN(2)] {
			if device := &model.Switches[candidate]; !device.NormallyOpen &&
				state.FindCandidate(incident, grid.SwitchIndex(candidate)) == nil {
				incident.Candidates = append(incident.Candidates, &state.Candidate{
					Switch: candidate, Segments: []int32{int32(device.Segments[grid.To])},
					State: statepb.LateralIncident_Candidate_State(c.IntN(4)),
				})
			}
		}
		entry.LateralIncidents = []*statepb.LateralIncident{incident}
	case 11:
		entry.Orders = []*statepb.Order{{
			Id: 30 + id, Steps: []*statepb.OrderStep{{Switch: sw}}, Segments: []int32{int32(device.Segments[grid.To])},
		}}
	case 12:
		entry.RemovedIds = []uint64{10*(1+c.Uint64N(3)) + id}
	case 13:
		c.input.links = &linkSurvey{model: model}
		for _, sw := range c.index.controllers {
			if c.index.links.isSilent(sw) && c.IntN(20) > 0 || c.IntN(len(c.index.controllers)/2) == 0 {
				c.input.links.silent = append(c.input.links.silent, silentController{sw, time.Minute})
			}
		}
	case 14:
		entry.Policy = &statepb.Policy{ClosingStopped: isRare, GrantVersion: c.Uint64(), ConfirmedScale: c.Float64()}
	}
	return entry
}

func TestIndexAgreesWithAWholeSurveyAfterEachChange(t *testing.T) {
	models := []*grid.Model{generateModel(t, 12), generateOrdinaryModel(t, 5)}
	for seed := range uint64(12) {
		current := state.New(models[seed%3/2], 0)
		c := changeSource{rand.New(rand.NewPCG(seed, 0)), newFeederIndex(current, changes.NewTracker(current)), surveyInput{
			cluster: &fenmarkv1.ClusterView{}, links: &linkSurvey{model: current.Model}, wallTime: time.UnixMilli(1_000_000),
		}}
		checkIndexUnderChanges(t, seed, 300, c)
	}
}

func checkIndexUnderChanges(t *testing.T, seed uint64, stepCount int, c changeSource) {
	current := c.index.current
	c.index.rollingCount = 0
	for step := range stepCount {
		actual, whole := c.index.refreshFeeders(c.input), newFeederIndex(current, c.index.tracker)
		for feeder, expected := range whole.refreshFeeders(c.input) {
			if !isSameSurvey(actual[feeder], expected) {
				t.Fatalf("seed %d, step %d: feeder %d has\n%s\nexpected\n%s", seed, step, feeder,
					formatSurvey(actual[feeder]), formatSurvey(expected))
			}
		}
		entry := c.drawChange()
		c.index.tracker.NoteEntry(entry)
		current.Apply(0, entry)
		c.input.wallTime = c.input.wallTime.Add(time.Second)
	}
}

func isSameSurvey(a, b *feederSurvey) bool {
	return proto.Equal(a.summary, b.summary) && a.hasLiveOpen == b.hasLiveOpen &&
		reflect.DeepEqual(a.repairs, b.repairs) &&
		slices.Equal(a.queriedSegments, b.queriedSegments) && slices.Equal(a.problemSwitches, b.problemSwitches) &&
		a.inferredCustomerCount == b.inferredCustomerCount && a.unobservedCustomerCount == b.unobservedCustomerCount &&
		slices.EqualFunc(a.alarms, b.alarms, func(x, y alarmEntry) bool { return proto.Equal(x.alarm, y.alarm) })
}

func formatSurvey(part *feederSurvey) string {
	text := part.summary.String()
	for _, entry := range part.alarms {
		text += "\n" + entry.alarm.String()
	}
	return text
}

// openOutages gives each of the first outageCount feeders a fault in its first segment.
func openOutages(model *grid.Model, outageCount int) *feederIndex {
	entry := &statepb.Entry{}
	for feeder := range outageCount {
		addIncident(entry, model, feeder, statepb.Segment{Condition: statepb.Condition_CONDITION_SUSPECT})
	}
	current := state.Restore(model, 0, 1, entry)
	return newFeederIndex(current, changes.NewTracker(current))
}

func TestCostOfARefreshDoesNotGrowWithTheOpenOutages(t *testing.T) {
	model, now := generateModel(t, 2000), time.UnixMilli(1_000_000)
	var counts [][2]int
	for _, outageCount := range []int{20, 2000} {
		index, input := openOutages(model, outageCount), surveyInput{links: &linkSurvey{model: model}, wallTime: now}
		countSurveys := func() int {
			index.surveyCount = 0
			index.refreshFeeders(input)
			return index.surveyCount
		}
		countSurveys()
		idleCount := countSurveys()
		index.tracker.NoteEntry(&statepb.Entry{
			Segments: []*statepb.Segment{{Index: int32(model.Feeders[7].Segments[0])}}, Policy: &statepb.Policy{GrantVersion: 9},
		})
		counts = append(counts, [2]int{idleCount, countSurveys() - idleCount})
	}
	const maxNeighborCount = 10
	if counts[0][0] != counts[1][0] || counts[1][1] == 0 || counts[1][1] > maxNeighborCount {
		t.Errorf("with 20 and 2,000 outages, an idle refresh and one change survey %v feeders; expected equal idle counts, "+
			"and 1 to %d for the change", counts, maxNeighborCount)
	}
}

func TestOverviewKeepsTrunkFaultsAndLimitsEachIncident(t *testing.T) {
	s := &survey{overview: &fenmarkv1.Overview{}}
	addAlarms := func(count int, template *fenmarkv1.Alarm) {
		for range count {
			alarm := proto.CloneOf(template)
			alarm.Segment, alarm.Substation = string(rune('A'+len(s.alarms.entries))), "sub"
			alarm.Id = alarm.Kind + "/" + alarm.Segment
			s.alarms.entries = append(s.alarms.entries, newAlarmEntry(nil, grid.None, alarm))
		}
	}
	addAlarms(1, &fenmarkv1.Alarm{Kind: "fault", Priority: medium, Customers: 20}) // The ranked lateral A.
	addAlarms(300, &fenmarkv1.Alarm{Kind: "outage", Priority: high, Incident: 1, Customers: 9})
	addAlarms(300, &fenmarkv1.Alarm{Kind: "other", Priority: high, Customers: 3})
	addAlarms(150, &fenmarkv1.Alarm{Kind: "fault", Priority: medium, Customers: 900, TrunkFault: true})
	addAlarms(2, &fenmarkv1.Alarm{Kind: "danger", Priority: high, Danger: true})
	s.rankAlarms(&fenmarkv1.ListRepairsResponse{Repairs: []*fenmarkv1.Repair{{Rank: 1, Segments: []string{"A"}}}})
	counts := map[string]int{}
	for _, alarm := range s.overview.Alarms {
		counts[alarm.Kind]++
	}
	expected := map[string]int{"danger": 2, "outage": maxAlarmsPerIncident, "other": 95, "fault": reservedTrunkAlarms}
	if !reflect.DeepEqual(counts, expected) || s.overview.TrunkFaultCount != 150 ||
		s.overview.Alarms[2].IncidentAlarmCount != 300 {
		t.Errorf("the overview has %v and counts %d trunk faults, expected %v and 150", counts, s.overview.TrunkFaultCount,
			expected)
	}
	if last := s.alarms.describeAlarms(supervisor.SelectPage(s.alarms.entries, 752, 200)); len(last) != 1 ||
		last[0].Repair.GetRank() != 1 {
		t.Errorf("the last page is %v, expected the lateral, after the trunk faults that are not ranked yet", last)
	}
}

func TestProvisionalRepairsAreThePresentFaults(t *testing.T) {
	model, now := generateModel(t, 8), time.UnixMilli(1_000_000)
	index := openOutages(model, 3)
	parts := index.refreshFeeders(surveyInput{links: &linkSurvey{model: model}})
	present := ranking{&fenmarkv1.ListRepairsResponse{}, newRankingSource(index.current, parts, 1), now}
	earlier := ranking{&fenmarkv1.ListRepairsResponse{}, present.source, now.Add(-time.Minute)}
	// The fault on feeder 5 has been repaired, that on feeder 1 is a new one in the same segment, and feeder 2 had none.
	for rank, feeder := range []int{5, 1, 0} {
		earlier.response.Repairs = append(earlier.response.Repairs, &fenmarkv1.Repair{
			Rank: int32(rank + 1), Segments: []string{model.SegmentID(model.Feeders[feeder].Segments[0])}, Incident: 1,
		})
	}
	list := buildProvisionalList(present, earlier)
	var ranks []int32
	for _, repair := range list.Repairs {
		ranks = append(ranks, repair.Rank)
	}
	if !slices.Equal(ranks, []int32{0, 0, 3}) || !list.Provisional || list.RankingAgeMs != 60_000 {
		t.Errorf("the list is %v, expected two unranked faults, then rank 3, from a ranking a minute old", list)
	}
	if first := buildProvisionalList(present, ranking{}); len(first.Repairs) != 3 || first.RankingAgeMs != -1 {
		t.Errorf("with no earlier ranking the list is %v, expected 3 faults and the age -1", first)
	}
}
