package console

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/cluster/clustertest"
	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/repair"
	"fenmark.example/fenmark/internal/replica"
	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/replication/memstore"
	"fenmark.example/fenmark/internal/sim/generate"
	"fenmark.example/fenmark/internal/supervisor"
	"fenmark.example/fenmark/internal/supervisor/advice"
	"fenmark.example/fenmark/internal/supervisor/changes"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/switchio"
)

func generateModel(t testing.TB, feederCount int) *grid.Model {
	network, err := generate.Network(generate.NetworkOptions{FeederCount: feederCount, SwitchCount: 8 * feederCount, Seed: 1})
	clustertest.Check(t, err)
	model, err := network.Build()
	clustertest.Check(t, err)
	return model
}

// surveyState surveys every feeder of current at the time now.
func surveyState(current *state.State, input surveyInput, now time.Time) *survey {
	return surveyIndex(newFeederIndex(current, changes.NewTracker(current)), input, now)
}

func surveyIndex(index *feederIndex, input surveyInput, now time.Time) *survey {
	input.wallTime, input.provedAt = cmp.Or(input.wallTime, now), now
	result := buildSurvey(index.current, index.refreshFeeders(input), index.getAdvisor(input.links), input)
	result.rankAlarms(input.ranking)
	return result
}

// addIncident makes the first segment of feeder dead and isolated, with the fields of record.
func addIncident(entry *statepb.Entry, model *grid.Model, feeder int, record statepb.Segment) {
	segment := model.Feeders[feeder].Segments[0]
	record.Index, record.Dead, record.Incident = int32(segment), true, uint64(feeder+1)
	entry.Segments = append(entry.Segments, &record)
	for _, sw := range model.Segments[segment].Switches {
		entry.Switches = append(entry.Switches, &statepb.Switch{Index: int32(sw)})
	}
}

func TestAlarmsAreRankedAndEachConditionRaisesOne(t *testing.T) {
	model, now := generateModel(t, 8), time.UnixMilli(1_000_000)
	entry := &statepb.Entry{Policy: &statepb.Policy{ClosingStopped: true}}
	addIncident(entry, model, 0, statepb.Segment{Condition: statepb.Condition_CONDITION_SUSPECT})
	addIncident(entry, model, 1, statepb.Segment{})
	addIncident(entry, model, 2, statepb.Segment{DeadSinceWallMs: now.UnixMilli()}) // Automation is not at work on it, since closing is stopped.
	addIncident(entry, model, 3, statepb.Segment{Held: true})
	addIncident(entry, model, 4, statepb.Segment{Condition: statepb.Condition_CONDITION_SUSPECT})
	entry.Switches = append(entry.Switches, &statepb.Switch{Index: int32(model.Feeders[4].Breaker), Closed: true, Stuck: true})
	entry.LateralIncidents = []*statepb.LateralIncident{{Id: 20, BeforeMs: 1,
		Candidates: []*statepb.LateralIncident_Candidate{
			{Switch: int32(model.Feeders[5].Breaker), Segments: []int32{int32(model.Feeders[5].Segments[0])}},
		}}}
	for id := range uint64(2) {
		entry.Plans = append(entry.Plans, &statepb.Plan{
			Id: 10 + id, Version: 1, Purpose: statepb.Purpose_PURPOSE_RELIEF, State: statepb.PlanState_PLAN_STATE_APPLIED, CreatedWallMs: now.UnixMilli(), Steps: []*statepb.Step{{}},
		})
	}
	links := &linkSurvey{
		model: model, mismatched: []grid.SwitchIndex{0, 1},
		undeclared: map[switchio.Limitations][]grid.SwitchIndex{switchio.Recloses: {0, 1}},
	}
	overview := surveyState(state.Restore(model, 0, 1, entry),
		surveyInput{cluster: &fenmarkv1.ClusterView{}, links: links}, now).overview
	var ids []string
	for _, alarm := range overview.Alarms {
		ids = append(ids, fmt.Sprint(int(alarm.Priority), " ", alarm.Kind))
	}
	expected := []string{"1 closing_stopped", "1 device_mismatch", "1 not_isolated", "1 unrestored", "1 unrestored",
		"2 held",
		"2 line_test_mismatch", "2 possible_trip", "2 relief", "2 repair", "2 stuck_switch"}
	isRanked := slices.IsSortedFunc(overview.Alarms, func(a, b *fenmarkv1.Alarm) int { return int(a.Priority - b.Priority) }) && ids[0] == expected[0]
	if !isRanked || !slices.Equal(slices.Sorted(slices.Values(ids)), expected) {
		t.Errorf("the alarms are %q, expected %q by priority, with the system's first", ids, expected)
	}
}

func TestLiveUnprovedSegmentHasAnAlarmUntilItIsSensedOrRepaired(t *testing.T) {
	model := generateModel(t, 8)
	segment := model.Feeders[0].Segments[0]
	for _, c := range []struct {
		isSilent, expectsAlarm, isRepaired bool
	}{{true, true, false}, {true, false, true}, {false, false, false}} {
		record := &statepb.Segment{Index: int32(segment)}
		if !c.isRepaired {
			record.Restriction = &statepb.Restriction{Imposed: statepb.Restriction_VERDICT_UNPROVED, ImposedMs: 2}
		}
		entry, links := &statepb.Entry{Policy: &statepb.Policy{}, Segments: []*statepb.Segment{record}}, newLinkSurvey(model)
		for _, sw := range model.Segments[segment].Switches {
			if c.isSilent {
				links.silent = append(links.silent, silentController{sw, time.Minute})
			}
		}
		overview := surveyState(state.Restore(model, 0, 1, entry),
			surveyInput{cluster: &fenmarkv1.ClusterView{}, links: links}, time.UnixMilli(0)).overview
		hasAlarm := slices.ContainsFunc(overview.Alarms, func(alarm *fenmarkv1.Alarm) bool {
			return alarm.Kind == "unproved" && alarm.NextAction.Bus == model.SegmentID(segment)
		})
		if hasAlarm != c.expectsAlarm {
			t.Errorf("%+v: the alarms are %v", c, overview.Alarms)
		}
	}
}

func TestOverviewSeparatesOutagesThatNoControllerConfirms(t *testing.T) {
	model, entry := generateModel(t, 8), &statepb.Entry{Policy: &statepb.Policy{}}
	addIncident(entry, model, 0, statepb.Segment{})
	addIncident(entry, model, 1, statepb.Segment{})
	links, unobserved := newLinkSurvey(model), &model.Segments[model.Feeders[0].Segments[0]]
	for _, sw := range unobserved.Switches {
		links.silent = append(links.silent, silentController{sw, time.Minute})
	}
	overview := surveyState(state.Restore(model, 0, 1, entry),
		surveyInput{cluster: &fenmarkv1.ClusterView{}, links: links}, time.UnixMilli(0)).overview
	if count := overview.CustomersInferred; int(count) != unobserved.Customers || count == 0 || count >= overview.CustomersOut {
		t.Errorf("customers_inferred is %d of %d, expected %d", count, overview.CustomersOut, unobserved.Customers)
	}
}

// drawState returns a state whose records need not agree with each other, as during a burst of reports.
func drawState(model *grid.Model, random *rand.Rand) (*state.State, *linkSurvey) {
	entry, links := &statepb.Entry{Policy: &statepb.Policy{}}, &linkSurvey{model: model}
	drawBool := func(probability float64) bool { return random.Float64() < probability }
	entry.Policy.ClosingStopped = drawBool(0.2)
	for id := range uint64(3) {
		entry.Plans = append(entry.Plans, &statepb.Plan{Id: id + 1, State: statepb.PlanState(1 + random.IntN(2)), Purpose: statepb.Purpose_PURPOSE_RESTORATION})
	}
	for i, device := range model.Switches {
		entry.Switches = append(entry.Switches, &statepb.Switch{
			Index: int32(i), Closed: device.NormallyOpen == drawBool(0.3), Stuck: drawBool(0.05), Held: drawBool(0.05), Local: drawBool(0.05), Unverified: drawBool(0.02),
		})
		if active := entry.Plans[i%len(entry.Plans)]; i < len(entry.Plans) || drawBool(0.2) {
			active.Steps = append(active.Steps, &statepb.Step{Switch: int32(i), Close: drawBool(0.6), State: statepb.StepState_STEP_STATE_WAITING})
		}
		if drawBool(0.2) {
			links.silent = append(links.silent, silentController{grid.SwitchIndex(i), time.Minute})
		}
	}
	for i, segment := range model.Segments {
		if segment.Source == grid.None && drawBool(0.6) {
			entry.Segments = append(entry.Segments, &statepb.Segment{
				Index: int32(i), Dead: true, Incident: 1 + random.Uint64N(4), Held: drawBool(0.05), Condition: statepb.Condition(max(0, random.IntN(16)-11)),
			})
		}
		if drawBool(0.1) {
			entry.Tags = append(entry.Tags, &statepb.Tag{Id: uint64(10 + i), Bus: int32(segment.Buses[0]), Switch: grid.None})
		}
	}
	for i := range model.Feeders {
		entry.Feeders = append(entry.Feeders, &statepb.Feeder{Index: int32(i), Mode: max(0, random.Int32N(12)-7)})
	}
	for _, substation := range model.Substations {
		links.collectors = append(links.collectors, &fenmarkv1.Collector{Substation: substation.ID})
	}
	return state.Restore(model, 0, 1, entry), links
}

func TestCountsAgreeAndEveryAlarmHasANextActionInRandomStates(t *testing.T) {
	millbrook, err := grid.Load("testdata/millbrook.json")
	clustertest.Check(t, err)
	models := []*grid.Model{millbrook, generateModel(t, 6)}
	for seed := range uint64(1000) {
		model := models[seed%2]
		current, links := drawState(model, rand.New(rand.NewPCG(seed, 0)))
		index := newFeederIndex(current, changes.NewTracker(current))
		result := surveyIndex(index, surveyInput{cluster: &fenmarkv1.ClusterView{}, links: links}, time.UnixMilli(1_000_000))
		expected, alarmed, summarized, isListed := map[string]int32{}, map[string]int32{}, map[string]int32{}, map[string]bool{}
		for _, segment := range current.DeadSegments() {
			expected[model.Feeders[model.Segments[segment].Feeder].ID] += int32(model.Segments[segment].Customers)
		}
		for _, summary := range result.feeders {
			summarized[summary.Id] = summary.CustomersOut
		}
		for _, alarm := range result.alarms.describeAlarms(result.alarms.entries) {
			if alarm.NextAction.GetText() == "" || isListed[alarm.Id] {
				t.Fatalf("seed %d: the alarm %v has no next action, or repeats an id", seed, alarm)
			}
			alarmed[alarm.Feeder], isListed[alarm.Id] = alarmed[alarm.Feeder]+alarm.Customers, true
		}
		for _, feeder := range model.Feeders {
			if id := feeder.ID; alarmed[id] != expected[id] || summarized[id] != expected[id] {
				t.Fatalf("seed %d: %s has %d customers out in its alarms and %d in its summary, expected %d", seed, id, alarmed[id], summarized[id], expected[id])
			}
		}
		if input := newRankingSource(current, index.parts, 0).combineFeeders().buildState(supervisor.DefaultSettings(),
			time.UnixMilli(1_000_000)); len(input.Faults) > 0 &&
			len(repair.NewRanker(model).RankFaults(input)) != int(result.overview.FaultCount) {
			t.Fatalf("seed %d: the ranking does not have one entry for each of %d faults", seed, result.overview.FaultCount)
		}
		checkAdviceOnWrites(t, current, index.getAdvisor(links))
	}
}

// checkAdviceOnWrites calls what runs on the leader's event loop for every element, since a panic there ends the replica.
func checkAdviceOnWrites(t *testing.T, current *state.State, advisor *advice.Advisor) {
	var texts []string
	for i := range current.Model.Switches {
		for _, closing := range []bool{false, true} {
			texts = append(texts, advisor.PredictMove(grid.SwitchIndex(i), closing)[0].Text, advisor.AdviseOnRefusedMove(grid.SwitchIndex(i), closing).Text)
		}
	}
	for i := range current.Model.Segments {
		segment := grid.SegmentIndex(i)
		texts = append(texts, advisor.PredictTag(segment)[0].Text, advisor.PredictRepair(nil, segment)[0].Text,
			advisor.PredictHoldRelease(segment, nil, nil)[0].Text,
			advisor.PredictHoldRelease(segment, current.DeadSegments(), current.Model.Segments[i].Switches)[0].Text, advisor.AdviseOnRefusedProbe(segment).Text)
	}
	for _, active := range current.ActivePlans() {
		texts = append(texts, advisor.PredictApproval(active)[0].Text, advisor.PredictCancellation(active, state.ConvertIndexes[grid.SegmentIndex](active.Segments), grid.None)[0].Text)
	}
	for _, text := range texts {
		if !strings.HasSuffix(text, ".") || strings.Contains(text, "%!") {
			t.Fatalf("the advice %q is not a sentence", text)
		}
	}
}

// BenchmarkReadModels times the two calls on the event loop, and the survey, which is not on it.
func BenchmarkReadModels(b *testing.B) {
	for _, feederCount := range []int{1500, 15_000} {
		model, store := generateModel(b, feederCount), memstore.New()
		clustertest.Check(b, replication.Initialize(store, 1))
		core, err := replica.New(replica.Config{
			Count: 1, Model: model, Keys: fieldlink.NewKeyring(make([]byte, 32)), Store: store, Settings: supervisor.DefaultSettings(),
		}, 0)
		clustertest.Check(b, err)
		var now time.Duration
		for ; now < 3*time.Second; now += 10 * time.Millisecond {
			_, err := core.Flush(now, time.Time{})
			clustertest.Check(b, err)
		}
		b.Run(fmt.Sprint("feeder/", feederCount), func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				if response, refusal := core.DescribeFeeder(now, model.Feeders[i*7919%feederCount].ID); !response.GetFromLeader() {
					b.Fatalf("the replica does not lead: %v", refusal)
				}
			}
		})
		b.Run(fmt.Sprint("links/", feederCount), func(b *testing.B) {
			samples, switches := make([]replica.LinkSample, len(model.Switches)), newFeederLayout(model).controllers
			for b.Loop() {
				core.SampleLinks(func() time.Duration { return now }, model, switches, samples)
			}
		})
		entry := &statepb.Entry{}
		for feeder := range feederCount * 400 / 1500 {
			addIncident(entry, model, feeder, statepb.Segment{Condition: statepb.Condition_CONDITION_SUSPECT})
		}
		current := state.Restore(model, 0, 1, entry)
		b.Run(fmt.Sprint("survey/", feederCount), func(b *testing.B) {
			for b.Loop() {
				surveyState(current, surveyInput{cluster: &fenmarkv1.ClusterView{}, links: &linkSurvey{model: model}}, time.Now())
			}
		})
	}
}
