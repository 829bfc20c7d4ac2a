package console

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/advice"
	"fenmark.example/fenmark/internal/supervisor/changes"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/topology"
	"fenmark.example/fenmark/internal/util/knownbug"
)

func TestAlarmOmitsAnOldAnswerOfTheLeader(t *testing.T) {
	const detail = "above an allowance that has been cleared"
	model, now, entry := generateModel(t, 8), time.UnixMilli(100_000_000), &statepb.Entry{Policy: &statepb.Policy{}}
	addIncident(entry, model, 0, statepb.Segment{})
	current, segment, links := state.Restore(model, 0, 1, entry), model.Feeders[0].Segments[0], newLinkSurvey(model)
	logged := links.newAdvisor(current, topology.NewWalker(model)).ExplainSegment(segment)
	answer := leaderAnswer{reason: plan.Reason{Cause: plan.CauseAllowance, Detail: detail}, answeredAt: now.Add(-time.Hour)}
	input := surveyInput{cluster: &fenmarkv1.ClusterView{}, links: links, answers: leaderAnswers{
		0: {map[leaderQuery]leaderAnswer{buildLeaderQuery(current, segment, logged): answer}},
	}}
	for _, alarm := range surveyState(current, input, now).overview.Alarms {
		if strings.Contains(alarm.Text, detail) {
			t.Errorf("an alarm repeats an answer that is an hour old: %s", alarm.Text)
		}
	}
	// A survey that was built while the answer was current must end with it.
	index := newFeederIndex(current, changes.NewTracker(current))
	index.rollingCount = 0
	for _, age := range []time.Duration{time.Second, maxAnswerAge} {
		alarm := surveyIndex(index, input, answer.answeredAt.Add(age)).overview.Alarms[0]
		if strings.Contains(alarm.Text, detail) != (age < maxAnswerAge) {
			t.Errorf("with an answer of age %v and a limit of %v, the alarm says: %s", age, maxAnswerAge, alarm.Text)
		}
	}
}

// findRepairFacts returns the facts of the first feeder, whose first segment is dead with record. Unless cause is
// empty, the leader gave it an hour ago. orders are open.
func findRepairFacts(t *testing.T, record statepb.Segment, cause string, orders ...*statepb.Order) *repairFacts {
	model, now, entry := generateModel(t, 8), time.UnixMilli(100_000_000), &statepb.Entry{Orders: orders}
	addIncident(entry, model, 0, record)
	for _, other := range model.Feeders[0].Segments[1:] {
		entry.Segments = append(entry.Segments, &statepb.Segment{Index: int32(other), Dead: true, Incident: 1})
	}
	current, links := state.Restore(model, 0, 1, entry), newLinkSurvey(model)
	input := surveyInput{links: links, wallTime: now, provedAt: now}
	if cause != "" {
		input.answers = leaderAnswers{0: {map[leaderQuery]leaderAnswer{}}}
		for _, segment := range model.Feeders[0].Segments {
			logged := links.newAdvisor(current, topology.NewWalker(model)).ExplainSegment(segment)
			input.answers[0].byQuery[buildLeaderQuery(current, segment, logged)] = leaderAnswer{
				reason: plan.Reason{Cause: cause}, answeredAt: now.Add(-time.Hour),
			}
		}
	}
	return newFeederIndex(current, changes.NewTracker(current)).refreshFeeders(input)[0].repairs
}

func TestRankingTakesTheNeedForALineTestFromTheLog(t *testing.T) {
	if findRepairFacts(t, statepb.Segment{}, plan.CauseUntestable).dead[0].needsLineTest {
		t.Error("a segment with no restriction needs a line test, by an answer that is an hour old")
	}
	unproved := statepb.Segment{Restriction: &statepb.Restriction{Counted: statepb.Restriction_VERDICT_UNPROVED}}
	if !findRepairFacts(t, unproved, "").dead[0].needsLineTest {
		t.Error("with no answer of the leader, an unproved segment needs no line test")
	}
}

func TestRankingOmitsTheReservationOfAnEndedOrder(t *testing.T) {
	checkNoReservation := func(orders ...*statepb.Order) error {
		for _, obstacle := range findRepairFacts(t, statepb.Segment{}, advice.CauseOrder, orders...).obstacles.ofSwitches {
			if obstacle.Cause == advice.CauseOrder {
				return errors.New("the ranking waits for an order, by an answer that is an hour old")
			}
		}
		return nil
	}
	if err := checkNoReservation(); err != nil {
		t.Error(err)
	}
	knownbug.ExpectFailure(t, "ranking-uses-old-causes", func() error { return checkNoReservation(&statepb.Order{Id: 9}) })
}

func TestLeaderIsAskedAboutEveryFeederInDemandAndFewOthers(t *testing.T) {
	const feederCount, demandedCount = 400, 100
	model, now, entry := generateModel(t, feederCount), time.UnixMilli(100_000_000), &statepb.Entry{}
	for feeder := range feederCount {
		addIncident(entry, model, feeder, statepb.Segment{})
	}
	current, links := state.Restore(model, 0, 1, entry), newLinkSurvey(model)
	index := newFeederIndex(current, changes.NewTracker(current))
	result := surveyIndex(index, surveyInput{cluster: &fenmarkv1.ClusterView{}, links: links}, now)
	demanded, lackingCount := result.listQueriedFeeders(result.alarms.entries[200 : 200+demandedCount])
	if lackingCount != demandedCount {
		t.Fatalf("%d alarms of the page lack an answer, expected %d", lackingCount, demandedCount)
	}
	feeders, askedFeeders := selectDueFeeders(index.parts, demanded, now), map[grid.FeederIndex]bool{}
	for _, request := range buildRequests(current, index.parts, feeders, index.getAdvisor(links), now) {
		if len(request) > maxQueriedFeeders {
			t.Errorf("a request has %d feeders, expected at most %d", len(request), maxQueriedFeeders)
		}
		for _, q := range request {
			askedFeeders[q.feeder] = true
		}
	}
	if len(askedFeeders) > demandedCount+maxQueriedFeeders ||
		slices.ContainsFunc(demanded, func(feeder grid.FeederIndex) bool { return !askedFeeders[feeder] }) {
		t.Errorf("%d feeders are requested, expected the %d in demand and few more", len(askedFeeders), demandedCount)
	}
}
