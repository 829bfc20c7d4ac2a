package server

import "fenmark.example/fenmark/internal/server/peernet"

// relayQueue holds the statuses that other replicas have relayed, so that Raft's
// messages need not wait behind them. When full it drops the oldest, since every
// status supersedes the earlier ones of its controller.
type relayQueue struct {
	messages                []peernet.Message
	byteCount, maxByteCount int
	removedCount            int
}

// add appends message, and returns the number of older messages that it displaced.
func (q *relayQueue) add(message peernet.Message) (droppedCount int) {
	for ; len(q.messages) > 0 && q.byteCount+len(message.Data) > q.maxByteCount; droppedCount++ {
		q.removeOldest()
	}
	q.messages, q.byteCount = append(q.messages, message), q.byteCount+len(message.Data)
	return droppedCount
}

func (q *relayQueue) removeOldest() peernet.Message {
	oldest := q.messages[0]
	q.messages[0] = peernet.Message{}
	q.messages, q.byteCount = q.messages[1:], q.byteCount-len(oldest.Data)
	q.removedCount++
	return oldest
}

// drain handles messages until their sizes reach byteLimit.
func (q *relayQueue) drain(byteLimit int, handle func(peernet.Message)) {
	for byteLimit > 0 && len(q.messages) > 0 {
		message := q.removeOldest()
		byteLimit -= len(message.Data)
		handle(message)
	}
}
