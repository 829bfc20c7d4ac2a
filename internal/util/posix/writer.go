package posix

import (
	"errors"
	"io"
	"sync"
)

// maxQueuedBytes bounds what a QueuedWriter holds for a receiver that does not read.
const maxQueuedBytes = 256 << 20

// ErrQueueFull means that the receiver has left 256 MiB unread.
var ErrQueueFull = errors.New("the receiver has left more than 256 MiB unread")

// QueuedWriter is a writer that never blocks, so that two event loops can write
// to each other without deadlock. It is safe for concurrent use. After an
// error it discards its queue, and every later Write returns that error.
type QueuedWriter struct {
	output  io.Writer
	mutex   sync.Mutex
	queue   []byte
	writing bool
	err     error
}

// NewQueuedWriter returns a writer that copies to output in the background.
func NewQueuedWriter(output io.Writer) *QueuedWriter { return &QueuedWriter{output: output} }

// Write queues data.
func (w *QueuedWriter) Write(data []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.queue) > maxQueuedBytes {
		w.queue, w.err = nil, ErrQueueFull
	}
	if w.err != nil {
		return 0, w.err
	}
	w.queue = append(w.queue, data...)
	if !w.writing {
		w.writing = true
		go w.drainQueue()
	}
	return len(data), nil
}

func (w *QueuedWriter) drainQueue() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.queue) > 0 {
		batch := w.queue
		w.queue = nil
		w.mutex.Unlock()
		_, err := w.output.Write(batch)
		w.mutex.Lock()
		if err != nil {
			w.queue, w.err = nil, err
		}
	}
	w.writing = false
}
