package server

import (
	"context"
	"time"

	"fenmark.example/fenmark/internal/replica"
	"fenmark.example/fenmark/internal/server/peernet"
)

// queryLoop runs the replica.QueryServer beside the event loop, so that a query waits for no turn of any replica.
type queryLoop struct {
	*replica.QueryServer
	tasks   chan task
	replies chan peernet.Message
	// flushed holds a signal from the end of a flush of the core until the loop needs it.
	flushed chan struct{}
}

func newQueryLoop(core *replica.Replica) queryLoop {
	return queryLoop{
		QueryServer: core.GetQueryServer(), tasks: make(chan task, taskCapacity),
		replies: make(chan peernet.Message, taskCapacity), flushed: make(chan struct{}, 1),
	}
}

func (l queryLoop) signalFlush() {
	select {
	case l.flushed <- struct{}{}:
	default:
	}
}

// proveView implements console.Host.ProveView.
func (s *Server) proveView(ctx context.Context) (bool, error) {
	if !s.queries.CanServe(nil) {
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		var isServing bool
		err := s.Inspect(ctx, func(now time.Duration, core *replica.Replica) {
			isServing = core.DescribeCluster(now).Serving
		})
		return err == nil && isServing, err
	}
	_, err := s.awaitResponse(ctx, s.queries.tasks, func(now time.Duration, id uint64) {
		s.queries.HandleQuery(now, id, nil)
	})
	return err == nil, nil
}

// takeViewCheck implements peernet.Transport.Intercept.
func (s *Server) takeViewCheck(message peernet.Message) (isTaken bool) {
	isTaken, isReply := replica.IsViewCheck(message.Data)
	if isReply {
		select {
		case s.queries.replies <- message:
		default:
			s.counters.Add("view_replies_dropped_queue_full", 1)
		}
	} else if isTaken {
		if reply, exists := s.queries.ConfirmView(s.readClock(), message.From, message.Data); exists {
			s.peers.Send(reply.To, reply.Data)
		}
	}
	return isTaken
}

func (s *Server) runQueryLoop(ctx context.Context) {
	queries, timer := s.queries, time.NewTimer(0)
	defer timer.Stop()
	runTask := func(work task) {
		if work.ctx.Err() == nil {
			work.run(s.readClock())
		}
	}
	handleReply := func(reply peernet.Message) { queries.HandleReply(s.readClock(), reply.From, reply.Data) }
	for {
		var flushed chan struct{}
		if timer.Stop(); queries.IsWaiting() {
			flushed = queries.flushed
			timer.Reset(queries.NextDeadline() - s.readClock())
		}
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
		case <-flushed:
		case work := <-queries.tasks:
			runTask(work)
		case reply := <-queries.replies:
			handleReply(reply)
		}
		drainQueue(queries.tasks, taskCapacity, runTask)
		drainQueue(queries.replies, taskCapacity, handleReply)
		output := queries.Flush(s.readClock(), time.Now())
		for _, message := range output.Messages {
			s.peers.Send(message.To, message.Data)
		}
		for _, response := range output.Responses {
			s.pending.complete(response)
		}
	}
}
