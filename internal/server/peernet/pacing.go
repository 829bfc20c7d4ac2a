package peernet

import (
	"context"
	"encoding/binary"
	"io"
	"sync"
	"time"
)

// A connection of its own does not keep bulk data from delaying heartbeats, since TCP fills the queue in front of a
// narrow link, which all connections share. So the receiver acknowledges each part of a paced frame, and the sender
// limits its unacknowledged bytes to what the link carries without a queue. See journal/narrow-peer-link.md.

const (
	minWindowBytes = 512
	maxWindowBytes = 8 << 20
	// maxQueueDelay is the rise of the round trip at which the window shrinks. It is a fifth of the election timeout.
	maxQueueDelay = 40 * time.Millisecond
	// partsPerWindow keeps the parts small. The transmission of a large one would count as a queue.
	partsPerWindow = 8
	// The window grows by 1/windowGrowthDivisor in each round trip.
	windowGrowthDivisor = 4
	// A round trip that stays high for baselineTimeout at minWindowBytes is not the sender's doing,
	// and becomes the baseline.
	baselineTimeout = time.Second
	// probeInterval is the longest wait for an acknowledgement. A write then lets TCP detect a lost connection.
	probeInterval        = time.Second
	acknowledgementBytes = 4
)

// sentPart is one write that awaits its acknowledgement.
type sentPart struct {
	sentAt              time.Duration
	unacknowledgedBytes int
	// inFlightBytes counts the part itself and those before it.
	inFlightBytes int
}

// sendWindow is a delay-based congestion window. It is a pure state machine.
type sendWindow struct {
	limitBytes, inFlightBytes int
	parts                     []sentPart
	// baseline is the round trip with no queue, or 0 before the first acknowledgement.
	baseline time.Duration
	// reducedAt is when limitBytes was last lowered. Earlier parts do not lower it again.
	reducedAt time.Duration
	// delayedSince is when the round trip began to stay high at minWindowBytes, or 0.
	delayedSince time.Duration
}

// getAllowance returns how many of pendingBytes may be written now. It is 0 rather than a small part.
func (w *sendWindow) getAllowance(pendingBytes int) int {
	limitBytes := max(w.limitBytes, minWindowBytes)
	if freeBytes := limitBytes - w.inFlightBytes; freeBytes >= min(pendingBytes, minWindowBytes) {
		return min(pendingBytes, freeBytes, max(limitBytes/partsPerWindow, minWindowBytes))
	}
	return 0
}

func (w *sendWindow) recordWrite(now time.Duration, byteCount int) {
	w.inFlightBytes += byteCount
	w.parts = append(w.parts, sentPart{now, byteCount, w.inFlightBytes})
}

func (w *sendWindow) recordAcknowledgement(now time.Duration, byteCount int) {
	for byteCount > 0 && len(w.parts) > 0 {
		part := &w.parts[0]
		takenBytes := min(byteCount, part.unacknowledgedBytes)
		byteCount, w.inFlightBytes = byteCount-takenBytes, w.inFlightBytes-takenBytes
		w.adjustLimit(now, *part, takenBytes)
		if part.unacknowledgedBytes -= takenBytes; part.unacknowledgedBytes == 0 {
			w.parts = w.parts[1:]
		}
	}
}

func (w *sendWindow) adjustLimit(now time.Duration, part sentPart, acknowledgedBytes int) {
	roundTrip := max(now-part.sentAt, 1)
	if w.limitBytes = max(w.limitBytes, minWindowBytes); w.baseline == 0 || roundTrip < w.baseline {
		w.baseline = roundTrip
	}
	switch {
	case roundTrip <= w.baseline+maxQueueDelay:
		if w.delayedSince = 0; 2*part.inFlightBytes > w.limitBytes && part.sentAt >= w.reducedAt {
			w.limitBytes = min(w.limitBytes+acknowledgedBytes/windowGrowthDivisor, maxWindowBytes)
		}
	case part.sentAt < w.reducedAt:
	case w.limitBytes > minWindowBytes:
		// At least a halving drains the queue, which corrects a baseline that was measured behind other traffic.
		share := min(0.5, float64(w.baseline+maxQueueDelay/2)/float64(roundTrip))
		w.limitBytes, w.reducedAt = max(int(share*float64(w.limitBytes)), minWindowBytes), now
	case w.delayedSince == 0:
		w.delayedSince = part.sentAt
	case now-w.delayedSince >= baselineTimeout:
		w.baseline, w.delayedSince = roundTrip, 0
	}
}

// pacer applies a sendWindow to one connection.
type pacer struct {
	startedAt    time.Time
	acknowledged chan struct{}
	mutex        sync.Mutex
	window       sendWindow
}

func newPacer() *pacer { return &pacer{startedAt: time.Now(), acknowledged: make(chan struct{}, 1)} }

// readAcknowledgements returns when the connection ends.
func (p *pacer) readAcknowledgements(connection io.Reader) error {
	for buffer := make([]byte, acknowledgementBytes); ; {
		if _, err := io.ReadFull(connection, buffer); err != nil {
			return err
		}
		p.mutex.Lock()
		p.window.recordAcknowledgement(time.Since(p.startedAt), int(binary.BigEndian.Uint32(buffer)))
		p.mutex.Unlock()
		select {
		case p.acknowledged <- struct{}{}:
		default:
		}
	}
}

// reserveBytes waits until some of pendingBytes may be written, and returns their number.
func (p *pacer) reserveBytes(ctx context.Context, pendingBytes int) (byteCount int, err error) {
	for minBytes := 0; ; {
		p.mutex.Lock()
		if byteCount = max(p.window.getAllowance(pendingBytes), minBytes); byteCount > 0 {
			p.window.recordWrite(time.Since(p.startedAt), byteCount)
		}
		p.mutex.Unlock()
		if byteCount > 0 {
			return byteCount, nil
		}
		select {
		case <-p.acknowledged:
		case <-time.After(probeInterval):
			minBytes = 1
		case <-ctx.Done():
			return 0, context.Cause(ctx)
		}
	}
}

// acknowledgingReader tells the sender how many bytes each Read has taken.
type acknowledgingReader struct {
	reader     io.Reader
	connection io.Writer
}

func (r acknowledgingReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.reader.Read(buffer)
	if err == nil {
		_, err = r.connection.Write(binary.BigEndian.AppendUint32(nil, uint32(byteCount)))
	}
	return byteCount, err
}
