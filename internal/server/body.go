package server

import (
	"bytes"
	"io"
	"sync"

	"fenmark.example/fenmark/internal/server/httplimit"
)

// prefetchedBody is a request's body whose first maxRequestBytes have arrived, or else the error of that read.
// Connect reads into a pooled buffer of up to 8 MiB, which a slow upload must not retain.
type prefetchedBody struct {
	io.ReadCloser
	prefix bytes.Buffer
	err    error
}

func prefetchBody(body io.ReadCloser) *prefetchedBody {
	prefetched := &prefetchedBody{ReadCloser: body}
	_, prefetched.err = prefetched.prefix.ReadFrom(io.LimitReader(body, maxRequestBytes))
	return prefetched
}

func (b *prefetchedBody) Read(buffer []byte) (int, error) {
	if b.err != nil {
		return 0, b.err
	}
	if b.prefix.Len() > 0 {
		return b.prefix.Read(buffer)
	}
	b.prefix = bytes.Buffer{}
	return b.ReadCloser.Read(buffer)
}

// meteredBody charges a request's body, at its largest size after decompression, as it arrives.
// A declared length is charged at once, since the parts of many bodies could otherwise fill the budget with none complete.
type meteredBody struct {
	io.ReadCloser
	call      *meteredCall
	budget    *httplimit.Budget
	expansion int
	// declaredBytes is negative if the length is unknown.
	declaredBytes int

	// mutex guards the rest, since a proxy's read can outlast the handler.
	mutex      sync.Mutex
	byteCount  int
	readBytes  int
	isReleased bool
}

func (b *meteredBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.readBytes += count
	// Only an administrator's model may exceed maxRequestBytes.
	if amount := min(max(b.readBytes, b.declaredBytes)*b.expansion, maxRequestBytes) - b.byteCount; amount > 0 && !b.isReleased {
		if !b.budget.TryAcquire(b.call.caller, amount) {
			return 0, b.call.server.refuseAsOverloaded("bytes of requests")
		}
		b.byteCount += amount
	}
	return count, err
}

func (b *meteredBody) releaseBytes() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isReleased = true
	b.budget.Release(b.call.caller, b.byteCount)
}
