package launch

import (
	"bytes"
	"context"
	"io"
	"time"
)

// delayLineCapacity bounds the chunks that a relay holds. Past it, TCP holds the sender back.
const delayLineCapacity = 1 << 14

type delayedChunk struct {
	data  []byte
	dueAt time.Time
}

// delayLine is a writer whose data leaves in order, after the delay in force at each write.
type delayLine struct {
	ctx      context.Context
	getDelay func() time.Duration
	chunks   chan delayedChunk
}

func (l delayLine) Write(data []byte) (int, error) {
	select {
	case l.chunks <- delayedChunk{bytes.Clone(data), time.Now().Add(l.getDelay())}:
		return len(data), nil
	case <-l.ctx.Done():
		return 0, l.ctx.Err()
	}
}

// copyWithDelay copies source to destination until either ends.
func copyWithDelay(ctx context.Context, destination io.Writer, source io.Reader, getDelay func() time.Duration) {
	line := delayLine{ctx, getDelay, make(chan delayedChunk, delayLineCapacity)}
	go func() {
		_, _ = io.Copy(line, source) // an error ends the connection, as its end does
		close(line.chunks)
	}()
	for chunk := range line.chunks {
		time.Sleep(time.Until(chunk.dueAt))
		if _, err := destination.Write(chunk.data); err != nil {
			return
		}
	}
}
