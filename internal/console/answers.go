package console

import (
	"context"
	"slices"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/advice"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/internal/supervisor/state"
)

// Each answer costs the leader's event loop a search. So the leader is asked about few segments
// at a time, and not about those that automation has had no time to restore.
const (
	maxQueries = 16
	queryDelay = 3 * time.Second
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

// leaderAnswers holds the causes that only the leader knows, such as a limit that binds.
type leaderAnswers map[leaderQuery]leaderAnswer

func (answers leaderAnswers) getDueTime(q leaderQuery) time.Time {
	if q.loggedDetail != "" && !q.needsAdmission {
		return answers[q].answeredAt.Add(recheckDelay)
	}
	return answers[q].answeredAt
}

// queryLeader returns the previous answers that still apply, with the most overdue ones renewed.
func (s *Service) queryLeader(ctx context.Context, previous leaderAnswers) (leaderAnswers, error) {
	links, err := s.getLinks(ctx)
	if err != nil {
		return previous, err
	}
	now, answers := time.Now(), leaderAnswers{}
	var due []leaderQuery
	inputs := map[leaderQuery]admissionInputs{}
	s.recorder.ReadState(func(current *state.State) {
		advisor := links.newAdvisor(current)
		for _, segment := range current.DeadSegments() {
			logged := advisor.ExplainSegment(segment)
			q := buildLeaderQuery(current, segment, logged)
			if answer, ok := previous[q]; ok {
				answers[q] = answer
			}
			if logged.NeedsLeader && now.Sub(time.UnixMilli(q.deadSinceMS)).Abs() > queryDelay && now.After(previous.getDueTime(q)) {
				due, inputs[q] = append(due, q), admissionInputs{current.Model, advisor.DigestAdmissionInputs(logged)}
			}
		}
	})
	if len(due) == 0 {
		return answers, nil
	}
	slices.SortStableFunc(due, func(a, b leaderQuery) int { return previous.getDueTime(a).Compare(previous.getDueTime(b)) })
	request := &fenmarkv1.ListOutagesRequest{}
	for _, q := range due[:min(len(due), maxQueries)] {
		request.Buses = append(request.Buses, q.segment)
	}
	cluster, err := s.describeCluster(ctx)
	if err != nil {
		return answers, err
	}
	response, err := s.host.ListOutages(ctx, int(cluster.Leader), request)
	for _, segment := range response.GetSegments() {
		if index := slices.Index(request.Buses, segment.Id); index >= 0 {
			answers[due[index]] = leaderAnswer{plan.Reason{Cause: segment.Cause, Detail: segment.Detail}, segment.NextAction, now, inputs[due[index]]}
		}
	}
	return answers, err
}
