package replica

import (
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/supervisor"
)

// Caller is an authenticated API user.
type Caller = supervisor.Caller

// Response answers the request with that ID, with either a Message or a Refusal.
type Response struct {
	ID      uint64
	Message proto.Message
	Refusal *fenmarkv1.Refusal
	// complete, unless it is nil, adds the rows of Message.
	complete func()
}

// CompleteMessage must run once before Message is read. It may take long, and any goroutine may call it.
func (r Response) CompleteMessage() {
	if r.complete != nil {
		r.complete()
	}
}

type request struct {
	id      uint64
	caller  Caller
	message proto.Message
}

// deferredResponse is sent when the entry at index commits in the leader's term.
type deferredResponse struct {
	index uint64
	build func() Response
	id    uint64
	kind  requestKind
}

// requestKind tells what the answer to a request promises.
type requestKind int

const (
	readRequest requestKind = iota
	dryRunRequest
	writeRequest
)

func classifyWrite(options *fenmarkv1.WriteOptions) requestKind {
	if options.GetDryRun() {
		return dryRunRequest
	}
	return writeRequest
}

// waitingWrite is a write that the supervisor has neither logged nor refused yet.
type waitingWrite struct {
	id uint64
	*supervisor.Write
}

const (
	// writeRetryInterval is how often the waiting writes are tried again.
	writeRetryInterval = 50 * time.Millisecond
	// maxWaitingWrites bounds the waiting writes. A further one is refused, and its client retries.
	maxWaitingWrites = 1000
)

type requests struct {
	queued    []request
	models    []modelRequest
	waiting   []waitingWrite
	retryAt   time.Duration
	deferred  []deferredResponse  // ascending by index
	unsecured []unsecuredResponse // ascending by deadline
	stalls    stallDetector
}

func (q *requests) getDeadline() time.Duration {
	if len(q.unsecured) > 0 {
		return min(q.getRetryDeadline(), q.unsecured[0].deadline)
	}
	return q.getRetryDeadline()
}

func (q *requests) getRetryDeadline() time.Duration {
	if len(q.waiting) == 0 {
		return math.MaxInt64
	}
	return q.retryAt
}

func (q *requests) needsEntry(nextIndex uint64) bool {
	return len(q.deferred) > 0 && q.deferred[len(q.deferred)-1].index == nextIndex ||
		slices.ContainsFunc(q.models, func(queued modelRequest) bool { return queued.probeIndex == nextIndex })
}

// HandleRequest takes an API request. A later Flush returns its Response.
func (r *Replica) HandleRequest(now time.Duration, id uint64, caller Caller, message proto.Message) {
	r.now, r.inputsPending = now, true
	r.requests.queued = append(r.requests.queued, request{id, caller, message})
}

func (r *Replica) serveRequests() {
	if r.now >= r.requests.getRetryDeadline() {
		r.retryWrites()
	}
	for _, queued := range r.requests.queued {
		r.serveRequest(queued)
	}
	clear(r.requests.queued)
	r.requests.queued = r.requests.queued[:0]
}

func (r *Replica) serveRequest(q request) {
	write, isWrite := q.message.(supervisor.WriteRequest)
	listTags, isListTags := q.message.(*fenmarkv1.ListTagsRequest)
	_, isStatus := q.message.(*fenmarkv1.GetStatusRequest)
	switch {
	case q.caller.Role < fenmarkv1.Role_ROLE_VIEWER || isWrite && q.caller.Role < fenmarkv1.Role_ROLE_OPERATOR:
		r.respond(q.id, nil, supervisor.Refuse(fenmarkv1.Refusal_CODE_FORBIDDEN, "the role of %q does not allow this request", q.caller.Name))
	case isStatus:
		r.respond(q.id, r.describeStatus(), nil)
	case !isWrite && !isListTags:
		r.startRead(q.id, q.message)
	case r.GetActiveLeader() == nil:
		r.respond(q.id, nil, r.refuseAsFollower())
	case isListTags && r.isSuperseded:
		r.respond(q.id, nil, RefuseAsStale(r.config.Index))
	case isListTags:
		r.deferResponse(q.id, readRequest, func() Response {
			list, complete := r.supervisor.ListTags(r.now, listTags.Ids...)
			return Response{ID: q.id, Message: list, complete: complete}
		})
	default:
		r.serveWrite(waitingWrite{q.id, &supervisor.Write{Caller: q.caller, Request: write}})
	}
}

func (r *Replica) serveWrite(write waitingWrite) {
	// Every other write is checked against the present state. A repair report states a fact, which a newer fault may have outdated.
	if _, isRepair := write.Request.(*fenmarkv1.ReportRepairRequest); isRepair && r.requests.stalls.isDraining(r.now) {
		r.supervisor.Counters["repair_after_stall"]++
		r.respond(write.id, nil, supervisor.Refuse(fenmarkv1.Refusal_CODE_STALE, "replica %d has just resumed from a stall, so the age of the repair report is unknown", r.config.Index))
		return
	}
	response := Response{ID: write.id}
	switch message, refusal := r.supervisor.TryWrite(r.now, write.Write); {
	case message != nil:
		response.Message = message
	case refusal != nil:
		response.Refusal = refusal // It rests on uncommitted state too, so it also waits for the commit.
	case len(r.requests.waiting) >= maxWaitingWrites:
		r.supervisor.Counters["waiting_writes_full"]++
		response.Refusal = supervisor.Refuse(fenmarkv1.Refusal_CODE_STALE, "%d repair reports are already waiting", maxWaitingWrites)
	default:
		r.requests.waiting = append(r.requests.waiting, write)
		return
	}
	r.deferResponse(write.id, classifyWrite(write.Request.GetOptions()), func() Response { return response })
}

func (r *Replica) retryWrites() {
	waiting := r.requests.waiting
	r.requests.waiting, r.requests.retryAt = nil, r.now+writeRetryInterval
	for _, write := range waiting {
		if r.GetActiveLeader() != nil && r.supervisor.CanContinue(write.Write) {
			r.serveWrite(write)
		} else {
			r.respond(write.id, nil, r.refuseAsFollower())
		}
	}
}

// ServeRead answers a read from the last proof of the view. AwaitView obtains a new one.
func (r *Replica) ServeRead(now time.Duration, message proto.Message) (proto.Message, *fenmarkv1.Refusal) {
	r.now = now
	response := r.buildReadResponse(message)
	response.CompleteMessage()
	return response.Message, response.Refusal
}

// buildReadResponse leaves the rows of a list of plans or of orders to CompleteMessage. Its result has no ID.
func (r *Replica) buildReadResponse(message proto.Message) (response Response) {
	if !r.isServing() {
		return Response{Refusal: RefuseAsStale(r.config.Index)}
	}
	switch read := message.(type) {
	case *fenmarkv1.GetSwitchStatesRequest:
		response.Message, response.Refusal = r.supervisor.GetSwitchStates(r.now, r.status.AppliedTerm, read)
	case *fenmarkv1.ListPlansRequest:
		// An earlier leader may have shown such a plan as applied, or a rollback may still remove it.
		if r.supervisor.HasUnsecuredPlanThrough(r.status.TermStartIndex) {
			return Response{Refusal: supervisor.Refuse(fenmarkv1.Refusal_CODE_STALE,
				"the state of a plan is unknown until every replica, or a quorum of the witness controllers, answers")}
		}
		response.Message, response.complete = r.supervisor.ListSecuredPlans(r.now, read)
	case *fenmarkv1.ListOrdersRequest:
		response.Message, response.complete = r.supervisor.ListOrders(r.now, read)
	case *fenmarkv1.GetSettingsRequest:
		response.Message = r.supervisor.GetSettings(r.now)
	case *fenmarkv1.ListOutagesRequest:
		if response.Refusal = r.checkOutageRead(); response.Refusal == nil {
			response.Message, response.Refusal = r.supervisor.ListOutages(r.now, read)
		}
	default:
		name := message.ProtoReflect().Descriptor().Name()
		response.Refusal = supervisor.Refuse(fenmarkv1.Refusal_CODE_INVALID, "unknown request %s", name)
	}
	if response.Refusal != nil {
		response.Message = nil
	}
	return response
}

func (r *Replica) describeStatus() *fenmarkv1.GetStatusResponse {
	status := &fenmarkv1.GetStatusResponse{
		Replica: int32(r.config.Index), ReplicaCount: int32(r.status.Group.CountMembers()),
		Leader: int32(r.status.Leader), Term: r.status.Term,
		Version: r.status.Applied, Serving: r.isServing(), Recovering: r.status.Recovering, Counters: r.Counters(),
	}
	cluster := r.DescribeCluster(r.now)
	status.ReachableReplicas, status.Replicas = cluster.ReachableReplicas, cluster.Replicas
	status.CriticalSites = cluster.CriticalSites
	status.CommitMs = int32(r.status.CommitLatency.Milliseconds())
	r.supervisor.FillStatus(r.now, status)
	return status
}

func (r *Replica) refuseAsFollower() *fenmarkv1.Refusal {
	refusal := supervisor.Refuse(fenmarkv1.Refusal_CODE_NOT_LEADER, "replica %d is not the leader", r.config.Index)
	if r.status.Leader != r.config.Index {
		refusal.Leader = int32(r.status.Leader)
	}
	return refusal
}

func (r *Replica) respond(id uint64, message proto.Message, refusal *fenmarkv1.Refusal) {
	if refusal != nil {
		message = nil
	}
	r.output.Responses = append(r.output.Responses, Response{ID: id, Message: message, Refusal: refusal})
}

// deferResponse ties a response to the next log entry, which makes it linearizable.
func (r *Replica) deferResponse(id uint64, kind requestKind, build func() Response) {
	r.requests.deferred = append(r.requests.deferred, deferredResponse{r.node.NextIndex(), build, id, kind})
}

func (r *Replica) answerCommitted(index uint64) {
	for len(r.requests.deferred) > 0 && r.requests.deferred[0].index <= index {
		r.queueCommittedResponse(r.requests.deferred[0].build(), r.requests.deferred[0].kind)
		r.requests.deferred = r.requests.deferred[1:]
	}
}

func (r *Replica) abandonRequests() {
	for _, deferred := range r.requests.deferred {
		r.respond(deferred.id, nil, supervisor.Refuse(fenmarkv1.Refusal_CODE_OUTCOME_UNKNOWN,
			"replica %d stopped leading before the request committed", r.config.Index))
	}
	for _, held := range r.requests.unsecured {
		r.answerUnsecured(held)
	}
	r.requests.deferred, r.requests.unsecured = nil, nil
}
