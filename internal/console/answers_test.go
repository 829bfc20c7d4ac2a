package console

import (
	"fmt"
	"strings"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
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
	knownbug.ExpectFailure(t, "alarm-causes-outdated", func() error {
		for _, alarm := range surveyState(current, input, now).overview.Alarms {
			if strings.Contains(alarm.Text, detail) {
				return fmt.Errorf("an alarm repeats an answer that is an hour old: %s", alarm.Text)
			}
		}
		return nil
	})
}
