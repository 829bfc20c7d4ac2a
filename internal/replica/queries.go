package replica

import (
	"sync"
	"sync/atomic"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/supervisor"
	"fenmark.example/fenmark/internal/util/planted"
)

// maxShortQueryRows is the most switches of a query that a QueryServer takes, and about the most that one of its
// flushes describes. The Replica may have to wait for that long, which is under a millisecond.
const maxShortQueryRows = 2048

// sharedView is what a QueryServer reads of its Replica.
type sharedView struct {
	// stateMutex guards what supervisor.GetSwitchStates and SampleLinks read, and the Replica's status, clockLag
	// and stallDetector. The Replica holds it to change them, which no step of a leader does.
	stateMutex sync.RWMutex
	// published changes under both mutexes. publishedMutex is held only to copy it, so no view check waits for a Flush.
	publishedMutex sync.Mutex
	published      publishedView
	timeoutCount   atomic.Uint64
}

type publishedView struct {
	replication.PublishedState
	model *grid.Model
	// provedAt is that of the status. servingUntil is 0 unless the replica mayServe, and passes if it stops flushing.
	provedAt, servingUntil time.Duration
	// needsLeadersProof means that this follower and the peers that it reaches are no majority, even with the leader.
	needsLeadersProof bool
}

// publishView ends each change of the state under stateMutex that runs the node. After a failure, the state may
// lack an applied entry, so nothing is served from it.
func (r *Replica) publishView(failure error) {
	r.shared.publishedMutex.Lock()
	defer r.shared.publishedMutex.Unlock()
	view := &r.shared.published
	r.node.PublishState(&view.PublishedState)
	view.model, view.provedAt, view.servingUntil = r.Model(), r.status.ProvedAt, 0
	if r.mayServe() {
		view.servingUntil = r.now + maxViewAge
	}
	leader := r.status.Leader
	view.needsLeadersProof = leader >= 0 && leader != r.config.Index &&
		!r.status.Group.HasQuorum(r.health.getConnectedMask()|replication.BuildMask(leader))
	if failure != nil {
		*view = publishedView{model: view.model}
	}
}

func (v *sharedView) copyPublished() publishedView {
	v.publishedMutex.Lock()
	defer v.publishedMutex.Unlock()
	return v.published
}

type waitingQuery struct {
	id        uint64
	request   *fenmarkv1.GetSwitchStatesRequest
	round     uint64
	arrivedAt time.Duration
}

// QueryServer answers the short queries of switches, each after a view check that began after it arrived. It is a pure
// state machine, and not safe for concurrent use, but it may run beside the calls on its Replica. The runtime gives it
// the messages of IsViewCheck, and while it IsWaiting, flushes it at NextDeadline and after each flush of the Replica.
type QueryServer struct {
	replica *Replica
	checker replication.ViewChecker
	waiting []waitingQuery // in order of arrival
	// provedAt and unprovedAt are when the last query arrived that got a proof, and the last that got none.
	provedAt, unprovedAt time.Duration
	deadline             time.Duration
	output               Output
}

// GetQueryServer returns the Replica's only one.
func (r *Replica) GetQueryServer() *QueryServer { return r.queries }

// CountRows returns the number of switches that request selects. Any goroutine may call it.
func (q *QueryServer) CountRows(request *fenmarkv1.GetSwitchStatesRequest) int {
	return supervisor.CountSwitchRows(q.replica.shared.copyPublished().model, request)
}

// CanServe reports whether request is one for HandleQuery. The Replica takes the others. Any goroutine may call it.
func (q *QueryServer) CanServe(request *fenmarkv1.GetSwitchStatesRequest) bool {
	view := q.replica.shared.copyPublished()
	return !view.HasOlderPeer && !view.needsLeadersProof &&
		(request == nil || supervisor.CountSwitchRows(view.model, request) <= maxShortQueryRows)
}

// ConfirmView returns the reply to a peer's request, if data is one and this replica can confirm it. Any goroutine may
// call it.
func (q *QueryServer) ConfirmView(now time.Duration, from int, data []byte) (reply replication.Message, exists bool) {
	if last := len(data) - 1; data[last] == kindViewRequest {
		view := q.replica.shared.copyPublished()
		if body := view.ConfirmView(now, from, data[:last]); body != nil {
			return replication.Message{To: from, Data: append(body, kindViewReply)}, true
		}
	}
	return reply, false
}

// HandleReply takes a peer's result of ConfirmView.
func (q *QueryServer) HandleReply(now time.Duration, from int, data []byte) {
	if len(q.waiting) > 0 {
		view := q.replica.shared.copyPublished()
		q.checker.HandleReply(now, from, data[:len(data)-1], &view.PublishedState)
		q.deadline = now
	}
}

// HandleQuery takes a request for which CanServe holds. A later Flush returns its Response.
// A nil request asks only for a proof of the view, and its Response has no Message.
func (q *QueryServer) HandleQuery(now time.Duration, id uint64, request *fenmarkv1.GetSwitchStatesRequest) {
	q.waiting, q.deadline = append(q.waiting, waitingQuery{id, request, q.checker.RequestRound(), now}), now
}

// IsWaiting reports that a query has no Response yet.
func (q *QueryServer) IsWaiting() bool { return len(q.waiting) > 0 }

// NextDeadline returns when Flush is next due.
func (q *QueryServer) NextDeadline() time.Duration {
	if len(q.waiting) == 0 {
		return never
	}
	return q.deadline
}

// Flush answers or refuses the queries that are due, and returns what to send. It may wait for the Replica to finish a
// change of its state.
func (q *QueryServer) Flush(now time.Duration, wall time.Time) *Output {
	clear(q.output.Responses)
	if q.output = (Output{Messages: q.output.Messages[:0], Responses: q.output.Responses[:0]}); len(q.waiting) == 0 {
		return &q.output
	}
	view := q.replica.shared.copyPublished()
	if q.refuseQueries(now, &view); len(q.waiting) > 0 {
		request, mask := q.checker.StartRound(now, &view.PublishedState)
		request = append(request, kindViewRequest)
		for _, to := range replication.ListIndexes(mask) {
			q.output.Messages = append(q.output.Messages, replication.Message{To: to, Data: request})
		}
	}
	// A request leaves before the wait for stateMutex, so the answers follow in the next Flush.
	isDue := len(q.waiting) > 0 && q.checker.FindProvedRound(&view.PublishedState) >= q.waiting[0].round
	if isDue && len(q.output.Messages) == 0 {
		isDue = q.answerQueries(now, wall)
	}
	if len(q.waiting) == 0 {
		q.checker.DiscardRounds(0)
		return &q.output
	}
	q.checker.DiscardRounds(q.waiting[0].round)
	if q.deadline = min(q.checker.GetDeadline(&view.PublishedState), q.waiting[0].arrivedAt+proofTimeout); isDue {
		q.deadline = now
	}
	return &q.output
}

// refuseQueries refuses those that have timed out. Later ones are refused at once, until the node's next proof.
func (q *QueryServer) refuseQueries(now time.Duration, view *publishedView) {
	for len(q.waiting) > 0 {
		first, provedAt := q.waiting[0], max(view.provedAt, q.provedAt)
		switch isServing := now < min(view.servingUntil, provedAt+maxViewAge) && provedAt >= q.unprovedAt; {
		case !isServing || len(q.waiting) > maxWaitingReads:
		case now < first.arrivedAt+proofTimeout:
			return
		default:
			q.unprovedAt = first.arrivedAt
			q.replica.shared.timeoutCount.Add(1)
		}
		if planted.IsActive(planted.StaleRead) {
			q.answerFirst(now)
			continue
		}
		refused := Response{ID: first.id, Refusal: RefuseAsStale(q.replica.config.Index)}
		q.output.Responses, q.waiting = append(q.output.Responses, refused), q.waiting[1:]
	}
}

// answerQueries answers those whose view is proved, and reports whether its budget has left any of them.
func (q *QueryServer) answerQueries(now time.Duration, wall time.Time) (hasMore bool) {
	r := q.replica
	r.shared.stateMutex.RLock()
	defer r.shared.stateMutex.RUnlock()
	view := &r.shared.published
	// After a stop of the clock, only the Replica's next flush distrusts the earlier statuses.
	if now >= view.servingUntil || r.clockLag != 0 || r.requests.stalls.hasWallJumped(now, wall) {
		return false
	}
	provedRound := q.checker.FindProvedRound(&view.PublishedState)
	for rowCount := 0; len(q.waiting) > 0 && q.waiting[0].round <= provedRound; {
		if rowCount >= maxShortQueryRows {
			return true
		}
		q.provedAt = q.waiting[0].arrivedAt
		rowCount += shortReadCost + q.answerFirst(now)
	}
	return false
}

func (q *QueryServer) answerFirst(now time.Duration) (rowCount int) {
	r, response := q.replica, Response{ID: q.waiting[0].id}
	if request := q.waiting[0].request; request != nil {
		states, refusal := r.supervisor.GetSwitchStates(now, r.status.AppliedTerm, request)
		if response.Refusal = refusal; refusal == nil {
			response.Message, rowCount = states, len(states.Switches)
		}
	}
	q.output.Responses, q.waiting = append(q.output.Responses, response), q.waiting[1:]
	return rowCount
}
