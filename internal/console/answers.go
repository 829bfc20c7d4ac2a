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

// Each answer costs the leader's event loop a search. So the leader is asked about few feeders at a time, first about
// those in demand, and not about segments that automation has had no time to restore.
const (
	// One request covers maxQueriedFeeders. A refresh begins further ones, for the feeders in demand, until
	// queryTime has passed or it has sent maxRequestCount.
	maxQueriedFeeders = 16
	maxRequestCount   = 32
	queryTime         = time.Second
	// maxQueriedSegments keeps the request a short one, unless a single feeder has more.
	maxQueriedSegments = 1000
	// renewalAge is the age at which an answer in demand is renewed, so that the next comes before maxAnswerAge.
	renewalAge = 1500 * time.Millisecond
	queryDelay = 3 * time.Second
	// recheckDelay delays a query about a segment whose last answer added nothing to the log.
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

// maxAnswerAge is how long an alarm passes on the leader's answer.
const maxAnswerAge = maxResultAge

// addsToLog reports that the answer to q says more than the log.
func (a leaderAnswer) addsToLog(q leaderQuery) bool {
	return q.loggedDetail == "" || q.needsAdmission || a.reason.Detail != q.loggedDetail
}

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
	if !answer.addsToLog(q) {
		return answer.answeredAt.Add(recheckDelay)
	}
	return answer.answeredAt
}

// explainSegment returns the reason of a dead segment with the leader's answer, and notes the need for one.
func (s feederSurveyor) explainSegment(segment grid.SegmentIndex) advice.Reason {
	logged := s.advisor.ExplainSegment(segment)
	q := buildLeaderQuery(s.current, segment, logged)
	if logged.ReadsOtherFeeders {
		s.expireBy(s.wallTime.Add(distantReadLifetime))
	}
	if logged.NeedsLeader {
		s.addQuery(segment, q)
	}
	answer, isFound := s.answers.findAnswer(q)
	if !isFound {
		return logged
	}
	// The ranking has no other source of these causes, so it uses an answer until the next.
	s.usedAnswers[q], s.leaderCauses[segment] = answer, answer.reason.Cause
	lifetime := maxAnswerAge - s.provedAt.Sub(answer.answeredAt)
	if lifetime <= 0 || !answer.addsToLog(q) {
		return logged
	}
	s.expireBy(s.wallTime.Add(lifetime))
	reason := s.advisor.CompleteReason(segment, logged, answer.reason)
	if reason.NeedsAdmission {
		s.isVolatile = true // The admission rests on a whole source.
		if answer.inputs == (admissionInputs{s.model, s.advisor.DigestAdmissionInputs(logged)}) {
			reason.NextAction = answer.nextAction
		}
	}
	return reason
}

func (s feederSurveyor) addQuery(segment grid.SegmentIndex, q leaderQuery) {
	dueAt := s.answers.getDueTime(q)
	if isNewOutage(q.deadSinceMS, s.provedAt) {
		dueAt = time.UnixMilli(q.deadSinceMS).Add(queryDelay)
	}
	if len(s.queriedSegments) == 0 || dueAt.Before(s.queryDueAt) {
		s.queryDueAt = dueAt
	}
	_, isAnswered := s.answers.findAnswer(q)
	s.queriedSegments, s.hasNewQuery = append(s.queriedSegments, segment), s.hasNewQuery || !isAnswered
}

func isNewOutage(deadSinceMS int64, now time.Time) bool {
	return now.Sub(time.UnixMilli(deadSinceMS)).Abs() <= queryDelay
}

// dueQuery is a leaderQuery that is about to be sent.
type dueQuery struct {
	leaderQuery
	feeder grid.FeederIndex
	inputs admissionInputs
}

// queryLeader returns the previous answers that still apply, with the most overdue ones renewed.
func (s *Service) queryLeader(ctx context.Context, previous leaderAnswers) (leaderAnswers, error) {
	// While closing is stopped, a lost grid has no query, and another pass over its feeders would take seconds.
	if last := s.lastSurvey.Load(); last != nil && len(last.answersDueAt)+len(previous) == 0 &&
		time.Since(last.takenAt) < queryDelay {
		return previous, nil
	}
	input, err := s.readSurveyInput(ctx)
	if err != nil {
		return previous, err
	}
	input.answers = previous
	answers := leaderAnswers{}
	var requests []map[string]dueQuery
	demanded := s.demand.listFeeders(input.provedAt)
	s.readFeeders(input, func(current *state.State, parts []*feederSurvey) {
		for feeder, part := range parts {
			if part.answers != nil && len(part.usedAnswers) == len(part.answers.byQuery) {
				answers[grid.FeederIndex(feeder)] = part.answers
			} else if len(part.usedAnswers) > 0 {
				answers[grid.FeederIndex(feeder)] = &feederAnswers{part.usedAnswers}
			}
		}
		feeders := selectDueFeeders(parts, demanded, input.provedAt)
		requests = buildRequests(current, parts, feeders, s.index.getAdvisor(input.links), input.provedAt)
	})
	if len(requests) == 0 {
		return answers, nil
	}
	cluster, err := s.describeCluster(ctx)
	if err != nil {
		return answers, err
	}
	ctx, cancel := detachContext(ctx) // A long survey must not use up the timeout.
	defer cancel()
	for startedAt := time.Now(); len(requests) > 0 && time.Since(startedAt) < queryTime; requests = requests[1:] {
		askedAt, request := time.Now(), &fenmarkv1.ListOutagesRequest{Buses: slices.Collect(maps.Keys(requests[0]))}
		response, err := s.host.ListOutages(ctx, int(cluster.Leader), request)
		if err != nil {
			return answers, err
		}
		answers.addResponse(requests[0], response, askedAt)
	}
	return answers, nil
}

func (answers leaderAnswers) addResponse(
	due map[string]dueQuery, response *fenmarkv1.ListOutagesResponse, askedAt time.Time,
) {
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
		answers[q.feeder].byQuery[q.leaderQuery] = leaderAnswer{reason, segment.NextAction, askedAt, q.inputs}
	}
}

// convertAnswer returns the leader's reason in a row of ListOutages.
func convertAnswer(row *fenmarkv1.DeadSegment) plan.Reason {
	return plan.Reason{Cause: row.Cause, Detail: row.Detail, MarkedSwitch: row.NextAction.GetSwitch()}
}

// selectDueFeeders returns those of demanded that are due, and then the others that have waited longest, at least a
// quarter of a request of those. Of the feeders that have had no answer, it prefers those with the most customers out.
func selectDueFeeders(parts []*feederSurvey, demanded []grid.FeederIndex, now time.Time) (feeders []grid.FeederIndex) {
	isSelected := map[grid.FeederIndex]bool{}
	isDue := func(feeder grid.FeederIndex) bool {
		return len(parts[feeder].queriedSegments) > 0 && now.After(parts[feeder].queryDueAt) && !isSelected[feeder]
	}
	for _, feeder := range demanded {
		if int(feeder) < len(parts) && isDue(feeder) &&
			(parts[feeder].hasNewQuery || now.Sub(parts[feeder].queryDueAt) >= renewalAge) {
			feeders, isSelected[feeder] = append(feeders, feeder), true
		}
	}
	var others []grid.FeederIndex
	for feeder := range grid.FeederIndex(len(parts)) {
		if isDue(feeder) {
			others = append(others, feeder)
		}
	}
	getSortTime := func(part *feederSurvey) (dueAt time.Time) {
		if !part.hasNewQuery {
			dueAt = part.queryDueAt
		}
		return dueAt
	}
	slices.SortFunc(others, func(a, b grid.FeederIndex) int {
		return cmp.Or(getSortTime(parts[a]).Compare(getSortTime(parts[b])),
			cmp.Compare(parts[b].summary.CustomersOut, parts[a].summary.CustomersOut), cmp.Compare(a, b))
	})
	return append(feeders, others[:min(len(others), max(maxQueriedFeeders/4, maxQueriedFeeders-len(feeders)))]...)
}

// buildRequests returns the due queries of feeders by segment id, in at most maxRequestCount parts.
func buildRequests(
	current *state.State, parts []*feederSurvey, feeders []grid.FeederIndex, advisor *advice.Advisor, now time.Time,
) (requests []map[string]dueQuery) {
	for len(feeders) > 0 && len(requests) < maxRequestCount {
		due := map[string]dueQuery{}
		for count := 0; len(feeders) > 0 && count < maxQueriedFeeders && len(due) < maxQueriedSegments; count++ {
			feeder := feeders[0]
			feeders = feeders[1:]
			for _, segment := range parts[feeder].queriedSegments {
				logged := advisor.ExplainSegment(segment)
				q := buildLeaderQuery(current, segment, logged)
				if !isNewOutage(q.deadSinceMS, now) && now.After(parts[feeder].answers.getDueTime(q)) {
					inputs := admissionInputs{current.Model, advisor.DigestAdmissionInputs(logged)}
					due[q.segment] = dueQuery{q, feeder, inputs}
				}
			}
		}
		if len(due) > 0 {
			requests = append(requests, due)
		}
	}
	return requests
}
