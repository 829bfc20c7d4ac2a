package replica

import (
	"time"

	"google.golang.org/protobuf/proto"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/util/planted"
)

const (
	// maxViewAge is how long after its last proof a replica still expects the next. Later reads are refused at once.
	maxViewAge = 2 * time.Second
	// proofTimeout is how long a read waits for its proof. It outlasts a failover.
	proofTimeout = 700 * time.Millisecond
	// Past maxWaitingReads, the oldest reads are refused without waiting for their timeout.
	maxWaitingReads = 8192
	// A Flush gives short reads, and then long ones, each 1/readShareDivisor of the time since the last, within these
	// bounds. So the reads that a failover has held up delay no command, and those of a busy leader do not starve.
	minReadTime, maxReadTime = time.Millisecond, 12 * time.Millisecond
	readShareDivisor         = 5
	// shortReadCost is that of any read, besides its rows.
	shortReadCost = 10
)

// waitingRead is served once the view is proved as of stamp.
type waitingRead struct {
	stamp time.Duration
	serve func(now time.Duration)
}

// reads holds each read until a majority has confirmed the view after the read arrived.
// That proof rests on the order of messages, and not on the rate of any clock.
type reads struct {
	waiting []waitingRead // ascending by stamp
	long    []longRead
	// servedAt is the time of the last Flush.
	servedAt time.Duration
	// unprovedStamp is that of the last read that got no proof.
	unprovedStamp time.Duration
	// roundStamp is that of the last RequestProofRound.
	roundStamp time.Duration
}

// AwaitView has a later Flush call serve, once the view is proved as of now or
// cannot be. In the second case, the Replica's reads refuse.
func (r *Replica) AwaitView(now time.Duration, serve func(now time.Duration)) {
	r.now = now
	r.reads.waiting = append(r.reads.waiting, waitingRead{stamp: r.node.RequestProof(now), serve: serve})
}

// RequestProofRound has a leader's next FlushCommits prove the view for the reads that have reached any replica.
// Under load, each would otherwise wait for two or three long flushes.
func (r *Replica) RequestProofRound(now time.Duration) {
	if r.now = now; r.status.Leading {
		r.reads.roundStamp = r.node.RequestProof(now)
	}
}

// EstimateRowCount returns the cost of serving a read here. See supervisor.EstimateRowCount.
func (r *Replica) EstimateRowCount(request proto.Message) int {
	switch request.(type) {
	case *fenmarkv1.ListTagsRequest, *fenmarkv1.ListOutagesRequest:
		if !r.status.Leading {
			return 0 // It is refused.
		}
	}
	return r.supervisor.EstimateRowCount(request)
}

func (r *Replica) getReadBudget() int {
	return int(min(max((r.now-r.reads.servedAt)/readShareDivisor, minReadTime), maxReadTime).Microseconds())
}

func (r *Replica) serveReads() {
	budget := r.getReadBudget()
	r.reads.servedAt = r.now
	for maxCost := r.supervisor.ReadCost + budget; r.supervisor.ReadCost < maxCost && r.now >= r.getReadDeadline(); {
		r.supervisor.ReadCost += shortReadCost
		read := r.reads.waiting[0]
		r.reads.waiting = r.reads.waiting[1:]
		if read.stamp > r.status.ProvedAt && r.isServing() {
			r.reads.unprovedStamp = read.stamp
			r.shared.timeoutCount.Add(1)
		}
		read.serve(r.now)
	}
	r.serveLongReads(r.supervisor.ReadCost + budget)
}

func (r *Replica) getReadDeadline() time.Duration {
	switch waiting := r.reads.waiting; {
	case len(waiting) == 0:
		return never
	case waiting[0].stamp <= r.status.ProvedAt || !r.isServing() || len(waiting) > maxWaitingReads:
		return r.now
	default:
		return waiting[0].stamp + proofTimeout
	}
}

// isServing reports that the committed state is provably recent.
func (r *Replica) isServing() bool {
	return r.mayServe() && r.status.ProvedAt >= r.reads.unprovedStamp && r.now-r.status.ProvedAt < maxViewAge ||
		planted.IsActive(planted.StaleRead)
}

// mayServe reports that a new proof of the view is enough. After a skip of terms, it waits until the skip is secured:
// a later recovery could otherwise choose a lower term, and so give lower versions.
func (r *Replica) mayServe() bool {
	return !r.status.Recovering && r.status.ProvedAt >= 0 && r.status.SecuredIndex >= r.status.SkipIndex &&
		!r.isSuperseded
}
