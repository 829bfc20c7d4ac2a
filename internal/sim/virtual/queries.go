package virtual

import (
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/replica"
	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/sim/driver"
	"fenmark.example/fenmark/internal/sim/schedule"
)

// A server gives short queries to the replica's QueryServer, and long ones to its event loop, whose proof every other
// read shares. The audit must see both, and the simulated queries are nearly all short. So the loop gets each of them,
// and for a random half the driver gets the QueryServer's answer instead.
//
// A QueryServer changes nothing in its replica. It has its own tasks and random draws here, so it changes no other
// part of a run either.

// queryNode is the QueryServer of one boot of a replica.
type queryNode struct {
	*replica.QueryServer
	flushAt time.Duration
	// isTaken holds the ids of the queries for which the loop's response is discarded.
	isTaken map[uint64]bool
	// pausedInputs replay, in order, the input that arrived during a pause.
	pausedInputs []func(now time.Duration)
}

func newQueryNode(core *replica.Replica) *queryNode {
	return &queryNode{QueryServer: core.GetQueryServer(), flushAt: schedule.Never, isTaken: map[uint64]bool{}}
}

// offerQuery accompanies the delivery of request to the event loop of node.
func (s *simulation) offerQuery(node *replicaNode, request driver.Request) {
	query, isQuery := request.Message.(*fenmarkv1.GetSwitchStatesRequest)
	if queries := node.queries; isQuery && queries.CanServe(query) && s.queryRandom.IntN(2) == 0 {
		queries.isTaken[request.ID] = true
		s.deliverQueryInput(node, func(now time.Duration) { queries.HandleQuery(now, request.ID, query) })
	}
}

// discardResponse reports that the QueryServer answers the request with that id.
func (q *queryNode) discardResponse(id uint64) bool {
	defer delete(q.isTaken, id)
	return q.isTaken[id]
}

func (s *simulation) deliverQueryInput(node *replicaNode, handle func(now time.Duration)) {
	if node.isPaused {
		node.queries.pausedInputs = append(node.queries.pausedInputs, handle)
		return
	}
	handle(node.clock.convertToLocal(s.now))
	s.flushQueries(node)
}

// resumeQueries precedes the first flush of a resumed replica, which is the worst order.
func (s *simulation) resumeQueries(node *replicaNode) {
	if node.core == nil {
		return
	}
	inputs := node.queries.pausedInputs
	node.queries.pausedInputs = nil
	for _, handle := range inputs {
		s.deliverQueryInput(node, handle)
	}
}

// flushQueries also follows each flush of the replica.
func (s *simulation) flushQueries(node *replicaNode) {
	queries := node.queries
	if node.core == nil || node.isPaused || !queries.IsWaiting() {
		return
	}
	output := queries.Flush(node.clock.convertToLocal(s.now), node.clock.readWallTime(s.now))
	for _, message := range output.Messages {
		s.sendViewCheck(node, message)
	}
	for _, response := range output.Responses {
		s.sendResponse(response)
	}
	if !queries.IsWaiting() {
		return
	}
	flushAt := max(node.clock.convertToGlobal(queries.NextDeadline()), s.now)
	if flushAt < queries.flushAt {
		queries.flushAt = flushAt
		s.queryTasks.Push(flushAt, func() {
			if queries.flushAt == flushAt && node.queries == queries {
				queries.flushAt = schedule.Never
				s.flushQueries(node)
			}
		})
	}
}

func (s *simulation) sendViewCheck(from *replicaNode, message replication.Message) {
	to := s.replicas[message.To]
	if to.core == nil || !s.canReach(from, to) {
		return
	}
	receiver, jitter := to.queries, time.Duration(s.queryRandom.Int64N(int64(s.tuning.peerJitter)+1))
	s.queryTasks.Push(s.now+s.getPeerDelay(from, to)+jitter, func() {
		if to.core == nil || to.queries != receiver || !s.canReach(from, to) {
			return
		}
		s.deliverQueryInput(to, func(now time.Duration) {
			if _, isReply := replica.IsViewCheck(message.Data); isReply {
				receiver.HandleReply(now, from.index, message.Data)
			} else if reply, exists := receiver.ConfirmView(now, from.index, message.Data); exists {
				s.sendViewCheck(to, reply)
			}
		})
	})
}
