package replica

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/supervisor"
)

// outageCostPerFlush bounds the work that lists of outages add to one Flush, to about 2 ms.
const outageCostPerFlush = 2000

// outageRead is a ListOutages whose view is proved, and whose rows are being described.
type outageRead struct {
	id    uint64
	query *supervisor.OutageQuery
}

// startRead has a later Flush answer the request with that id, under a new proof of the view.
func (r *Replica) startRead(id uint64, request proto.Message) {
	r.AwaitView(r.now, func(now time.Duration) {
		if list, isOutageList := request.(*fenmarkv1.ListOutagesRequest); isOutageList {
			r.reads.outages = append(r.reads.outages, outageRead{id, &supervisor.OutageQuery{Request: list}})
		} else {
			message, refusal := r.ServeRead(now, request)
			r.respond(id, message, refusal)
		}
	})
}

// CancelRead ends the work on the list of outages with that request id, which then gets no Response.
func (r *Replica) CancelRead(id uint64) {
	r.reads.outages = slices.DeleteFunc(r.reads.outages, func(read outageRead) bool { return read.id == id })
}

// serveOutageReads takes the lists in turn, so that a short one does not wait for a long one.
func (r *Replica) serveOutageReads() {
	budget := outageCostPerFlush
	for count := min(len(r.reads.outages), maxReadsPerFlush); count > 0 && budget > 0; count-- {
		read := r.reads.outages[0]
		r.reads.outages = r.reads.outages[1:]
		switch refusal := r.checkOutageRead(); {
		case refusal != nil:
			r.respond(read.id, nil, refusal)
		case !r.supervisor.AdvanceOutages(r.now, read.query, &budget):
			r.reads.outages = append(r.reads.outages, read)
		case read.query.Refusal != nil:
			r.respond(read.id, nil, read.query.Refusal)
		default:
			response := Response{ID: read.id, Message: read.query.Response, complete: read.query.CompleteResponse}
			r.output.Responses = append(r.output.Responses, response)
		}
	}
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
