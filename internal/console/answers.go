package console

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/advice"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/internal/supervisor/state"
)

// Each answer costs the leader's event loop a search. So the leader is asked about few feeders
// at a time, and not about segments that automation has had no time to restore.
const (
	maxQueriedFeeders = 16
	// maxQueriedSegments keeps the request a short one, unless a single feeder has more.
	maxQueriedSegments = 1000
	queryDelay         = 3 * time.Second
	// recheckDelay delays a query about a segment for which the log already shows a cause.
	recheckDelay = 10 * time.Second
)

// leaderQuery identifies a dead segment and what the log says about it, so that an answer ends with either.
type leaderQuery struct {
	segment, loggedDetail string
	deadSinceMS           int64
	needsAdmission        bool
}

func buildLeaderQuery(current *state.State, segment grid.SegmentIndex, logged advice.Reason) leaderQuery {
	return leaderQuery{current.Model.SegmentID(segment), logged.Detail, current.Segment(segment).DeadSinceWallMs, logged.NeedsAdmission}
}

type leaderAnswer struct {
	reason     plan.Reason
	nextAction *fenmarkv1.NextAction
	answeredAt time.Time
	inputs     admissionInputs
}

// admissionInputs is what the log held when the leader was asked to admit a close by hand.
type admissionInputs struct {
	model  *grid.Model
	digest uint64
}

// maxAnswerAge is how long the leader's admission of a close by hand is passed on.
const maxAnswerAge = 5 * time.Second

// feederAnswers holds the causes on one feeder that only the leader knows, such as a limit that binds.
type feederAnswers struct{ byQuery map[leaderQuery]leaderAnswer }

// leaderAnswers and its values do not change once they are built.
type leaderAnswers map[grid.FeederIndex]*feederAnswers

func (a *feederAnswers) findAnswer(q leaderQuery) (answer leaderAnswer, isFound bool) {
	if a != nil {
		answer, isFound = a.byQuery[q]
	}
	return answer, isFound
}

func (a *feederAnswers) getDueTime(q leaderQuery) time.Time {
	answer, _ := a.findAnswer(q)
	if q.loggedDetail != "" && !q.needsAdmission && !answer.answeredAt.IsZero() {
		return answer.answeredAt.Add(recheckDelay)
	}
	return answer.answeredAt
}

// explainSegment returns the reason of a dead segment with the leader's answer, and notes the need for one.
func (s feederSurveyor) explainSegment(segment grid.SegmentIndex) advice.Reason {
	logged := s.advisor.ExplainSegment(segment)
	q := buildLeaderQuery(s.current, segment, logged)
	if logged.NeedsLeader {
		if dueAt := s.answers.getDueTime(q); len(s.queriedSegments) == 0 || dueAt.Before(s.queryDueAt) {
			s.queryDueAt = dueAt
		}
		s.queriedSegments = append(s.queriedSegments, segment)
	}
	answer, isFound := s.answers.findAnswer(q)
	if !isFound {
		return logged
	}
	s.usedAnswers[q], s.leaderCauses[segment] = answer, answer.reason.Cause
	reason := s.advisor.CompleteReason(segment, logged, answer.reason)
	if reason.NeedsAdmission && s.provedAt.Sub(answer.answeredAt) < maxAnswerAge {
		s.isVolatile = true // The admission rests on a whole source.
		if answer.inputs == (admissionInputs{s.model, s.advisor.DigestAdmissionInputs(logged)}) {
			reason.NextAction = answer.nextAction
		}
	}
	return reason
}

// dueQuery is a leaderQuery that is about to be sent.
type dueQuery struct {
	leaderQuery
	feeder grid.FeederIndex
	inputs admissionInputs
}

// queryLeader returns the previous answers that still apply, with the most overdue ones renewed.
func (s *Service) queryLeader(ctx context.Context, previous leaderAnswers) (leaderAnswers, error) {
	input, err := s.readSurveyInput(ctx)
	if err != nil {
		return previous, err
	}
	input.answers = previous
	answers := leaderAnswers{}
	var due map[string]dueQuery
	s.readFeeders(input, func(current *state.State, parts []*feederSurvey) {
		for feeder, part := range parts {
			if part.answers != nil && len(part.usedAnswers) == len(part.answers.byQuery) {
				answers[grid.FeederIndex(feeder)] = part.answers
			} else if len(part.usedAnswers) > 0 {
				answers[grid.FeederIndex(feeder)] = &feederAnswers{part.usedAnswers}
			}
		}
		due = selectDueQueries(current, parts, s.index.getAdvisor(input.links), input.provedAt)
	})
	if len(due) == 0 {
		return answers, nil
	}
	cluster, err := s.describeCluster(ctx)
	if err != nil {
		return answers, err
	}
	request := &fenmarkv1.ListOutagesRequest{Buses: slices.Collect(maps.Keys(due))}
	response, err := s.host.ListOutages(ctx, int(cluster.Leader), request)
	isRenewed := map[grid.FeederIndex]bool{}
	for _, segment := range response.GetSegments() {
		q, isDue := due[segment.Id]
		if !isDue {
			continue
		}
		if !isRenewed[q.feeder] {
			renewed := &feederAnswers{map[leaderQuery]leaderAnswer{}}
			if earlier := answers[q.feeder]; earlier != nil {
				maps.Copy(renewed.byQuery, earlier.byQuery)
			}
			answers[q.feeder], isRenewed[q.feeder] = renewed, true
		}
		reason := convertAnswer(segment)
		answers[q.feeder].byQuery[q.leaderQuery] = leaderAnswer{reason, segment.NextAction, input.provedAt, q.inputs}
	}
	return answers, err
}

// convertAnswer returns the leader's reason in a row of ListOutages.
func convertAnswer(row *fenmarkv1.DeadSegment) plan.Reason {
	return plan.Reason{Cause: row.Cause, Detail: row.Detail, MarkedSwitch: row.NextAction.GetSwitch()}
}

// selectDueQueries returns queries by segment id. Of the feeders that have had no answer, it prefers those with the
// most customers out.
func selectDueQueries(
	current *state.State, parts []*feederSurvey, advisor *advice.Advisor, now time.Time,
) map[string]dueQuery {
	var feeders []grid.FeederIndex
	for feeder, part := range parts {
		if len(part.queriedSegments) > 0 && now.After(part.queryDueAt) {
			feeders = append(feeders, grid.FeederIndex(feeder))
		}
	}
	slices.SortFunc(feeders, func(a, b grid.FeederIndex) int {
		return cmp.Or(parts[a].queryDueAt.Compare(parts[b].queryDueAt),
			cmp.Compare(parts[b].summary.CustomersOut, parts[a].summary.CustomersOut), cmp.Compare(a, b))
	})
	due, feederCount := map[string]dueQuery{}, 0
	for _, feeder := range feeders {
		earlierCount := len(due)
		for _, segment := range parts[feeder].queriedSegments {
			if now.Sub(time.UnixMilli(current.Segment(segment).DeadSinceWallMs)).Abs() <= queryDelay {
				continue
			}
			logged := advisor.ExplainSegment(segment)
			if q := buildLeaderQuery(current, segment, logged); now.After(parts[feeder].answers.getDueTime(q)) {
				due[q.segment] = dueQuery{q, feeder, admissionInputs{current.Model, advisor.DigestAdmissionInputs(logged)}}
			}
		}
		if len(due) > earlierCount {
			feederCount++
		}
		if feederCount == maxQueriedFeeders || len(due) >= maxQueriedSegments {
			break
		}
	}
	return due
}
