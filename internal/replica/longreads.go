package replica

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/supervisor"
)

// maxShortReadCost is the most switches that a query describes with no turn in the queue of long reads.
const maxShortReadCost = 512

// longRead is a read whose view is proved, and which shares a budget with the others of its kind.
type longRead struct {
	// id is that of its request, or 0.
	id uint64
	// advance works until the read has ended, which it reports, or until the supervisor's ReadCost has reached maxCost.
	advance func(maxCost int) (hasEnded bool)
}

// startRead has a later Flush answer the request with that id, under a new proof of the view.
func (r *Replica) startRead(id uint64, request proto.Message) {
	r.AwaitView(r.now, func(time.Duration) {
		switch read := request.(type) {
		case *fenmarkv1.ListOutagesRequest:
			r.reads.long = append(r.reads.long, r.buildOutageRead(id, read))
		case *fenmarkv1.GetSwitchStatesRequest:
			if long := r.buildSwitchRead(id, read); !long.advance(r.supervisor.ReadCost + maxShortReadCost) {
				r.reads.long = append(r.reads.long, long)
			}
		default:
			response := r.buildReadResponse(request)
			response.ID = id
			r.output.Responses = append(r.output.Responses, response)
		}
	})
}

// AwaitTurn has a later Flush call serve, for a read that may take milliseconds. It does not prove the view.
func (r *Replica) AwaitTurn(now time.Duration, serve func(now time.Duration)) {
	r.now = now
	r.reads.long = append(r.reads.long, longRead{advance: func(int) bool {
		serve(r.now)
		return true
	}})
}

// CancelRead ends the work on the long read with that request id, which then gets no Response.
func (r *Replica) CancelRead(id uint64) {
	r.reads.long = slices.DeleteFunc(r.reads.long, func(read longRead) bool { return read.id == id })
}

// serveLongReads takes the reads in turn, so that a page does not wait for a whole list.
func (r *Replica) serveLongReads(maxCost int) {
	for count := len(r.reads.long); count > 0 && r.supervisor.ReadCost < maxCost; count-- {
		read := r.reads.long[0]
		if r.reads.long = r.reads.long[1:]; !read.advance(maxCost) {
			r.reads.long = append(r.reads.long, read)
		}
	}
}

func (r *Replica) buildSwitchRead(id uint64, request *fenmarkv1.GetSwitchStatesRequest) longRead {
	query := &supervisor.SwitchQuery{Request: request}
	return longRead{id, func(maxCost int) bool {
		switch {
		case !r.isServing():
			r.respond(id, nil, RefuseAsStale(r.config.Index))
		case r.supervisor.AdvanceSwitchStates(r.now, r.status.AppliedTerm, query, maxCost):
			r.respond(id, query.Response, query.Refusal)
		default:
			return false
		}
		return true
	}}
}

func (r *Replica) buildOutageRead(id uint64, request *fenmarkv1.ListOutagesRequest) longRead {
	query := &supervisor.OutageQuery{Request: request}
	return longRead{id, func(maxCost int) bool {
		switch refusal := r.checkOutageRead(); {
		case refusal != nil:
			r.respond(id, nil, refusal)
		case !r.supervisor.AdvanceOutages(r.now, query, maxCost):
			return false
		case query.Refusal != nil:
			r.respond(id, nil, query.Refusal)
		default:
			response := Response{ID: id, Message: query.Response, complete: query.CompleteResponse}
			r.output.Responses = append(r.output.Responses, response)
		}
		return true
	}}
}

func (r *Replica) checkOutageRead() *fenmarkv1.Refusal {
	switch {
	case !r.isServing():
		return RefuseAsStale(r.config.Index)
	case r.supervisor.Leader == nil:
		return r.refuseAsFollower()
	}
	return nil
}
