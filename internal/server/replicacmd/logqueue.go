package replicacmd

import (
	"bytes"
	"io"
	"log/slog"
	"sync/atomic"
	"time"
)

// logQueueCapacity bounds the records that wait for the log's destination. Further ones are dropped.
const logQueueCapacity = 1 << 16

// logGatherTime is the pause of the queue's goroutine once it has written all records. If it waited on the channel
// instead, the event loop would make a system call to wake it for each record of a series.
const logGatherTime = 2 * time.Millisecond

// logQueue is a writer that never blocks, so that a slow disk or journal does not stall the event loop.
type logQueue struct {
	records      chan []byte
	droppedCount atomic.Int64
	done         chan struct{}
}

func startLogQueue(destination io.Writer) *logQueue {
	q := &logQueue{records: make(chan []byte, logQueueCapacity), done: make(chan struct{})}
	go func() {
		defer close(q.done)
		for record := <-q.records; record != nil; record = <-q.records {
			_, _ = destination.Write(record) // There is nowhere to report the error.
			if count := q.droppedCount.Swap(0); count > 0 {
				slog.New(slog.NewJSONHandler(destination, nil)).Warn("log records were dropped", "count", count)
			}
			if len(q.records) == 0 {
				time.Sleep(logGatherTime)
			}
		}
	}()
	return q
}

func (q *logQueue) Write(record []byte) (int, error) {
	select {
	case q.records <- bytes.Clone(record):
	default:
		q.droppedCount.Add(1)
	}
	return len(record), nil
}

// closeQueue waits until the queued records are written.
func (q *logQueue) closeQueue() {
	q.records <- nil
	<-q.done
}
