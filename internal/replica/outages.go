package replica

import (
	"time"

	"google.golang.org/protobuf/proto"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/supervisor"
)

// maxExplainedAreasPerFlush bounds the searches of the planner that reads add to one Flush.
const maxExplainedAreasPerFlush = 4

// outageRead is a ListOutages whose view is proved, and whose dead areas are being explained.
type outageRead struct {
	query  *supervisor.OutageQuery
	answer func(proto.Message, *fenmarkv1.Refusal)
}

// startRead has a later Flush pass the result of ServeRead to answer, under a new proof of the view.
func (r *Replica) startRead(request proto.Message, answer func(proto.Message, *fenmarkv1.Refusal)) {
	r.AwaitView(r.now, func(now time.Duration) {
		if list, isOutageList := request.(*fenmarkv1.ListOutagesRequest); isOutageList {
			r.reads.outages = append(r.reads.outages, outageRead{&supervisor.OutageQuery{Request: list}, answer})
		} else {
			answer(r.ServeRead(now, request))
		}
	})
}

func (r *Replica) serveOutageReads() {
	areaCount := maxExplainedAreasPerFlush
	for range min(len(r.reads.outages), maxReadsPerFlush) {
		read := r.reads.outages[0]
		if r.supervisor.Leader != nil {
			if areaCount -= r.supervisor.PrepareOutages(r.now, read.query, areaCount); areaCount == 0 {
				return
			}
		}
		r.reads.outages = r.reads.outages[1:]
		read.answer(r.listOutages(read.query))
	}
}

func (r *Replica) listOutages(query *supervisor.OutageQuery) (proto.Message, *fenmarkv1.Refusal) {
	switch {
	case !r.isServing():
		return nil, RefuseAsStale(r.config.Index)
	case r.supervisor.Leader == nil:
		return nil, r.refuseAsFollower()
	}
	return r.supervisor.ListOutages(r.now, query)
}
