package httplimit

import (
	"io"
	"net/http"
	"sync"
	"time"
)

// ChunkBytes is the progress that renews a deadline. A transfer has no deadline as a whole, since a model or a backup can be large.
const ChunkBytes = 16 << 10

func (l *Limiter) addDeadlines(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(inner http.ResponseWriter, request *http.Request) {
		controller := http.NewResponseController(inner)
		writer := &deadlineWriter{inner, controller, l.config.WriteTimeout}
		writer.clearDeadline()
		defer writer.renewDeadline() // net/http writes the end of the response after the handler returns.
		if request.Body != http.NoBody {
			body := &deadlineBody{ReadCloser: request.Body, controller: controller, timeout: l.config.ReadTimeout}
			defer body.stopRenewing()
			request = request.WithContext(request.Context())
			request.Body = body
		}
		handler.ServeHTTP(writer, request)
	})
}

// deadlineBody renews the deadline that http.Server.ReadTimeout set at the start of the request.
type deadlineBody struct {
	io.ReadCloser
	timeout   time.Duration
	byteCount int

	// mutex guards controller, which must not be used after the handler returns. A proxy's read can outlast that.
	mutex      sync.Mutex
	controller *http.ResponseController
}

func (b *deadlineBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	// At the end of the body, net/http clears the deadline. A new one would cancel a long HTTP/1 response.
	if b.byteCount += count; b.byteCount >= ChunkBytes && err == nil && b.controller != nil {
		b.byteCount = 0
		_ = b.controller.SetReadDeadline(time.Now().Add(b.timeout))
	}
	return count, err
}

func (b *deadlineBody) stopRenewing() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.controller = nil
}

// deadlineWriter has a deadline only during a write: HTTP/2 resets a stream at its deadline even if it is idle.
type deadlineWriter struct {
	http.ResponseWriter
	controller *http.ResponseController
	timeout    time.Duration
}

func (w *deadlineWriter) renewDeadline() {
	_ = w.controller.SetWriteDeadline(time.Now().Add(w.timeout))
}

func (w *deadlineWriter) clearDeadline() { _ = w.controller.SetWriteDeadline(time.Time{}) }

func (w *deadlineWriter) Write(data []byte) (writtenCount int, err error) {
	defer w.clearDeadline()
	for {
		w.renewDeadline()
		count, err := w.ResponseWriter.Write(data[writtenCount:min(len(data), writtenCount+ChunkBytes)])
		if writtenCount += count; err != nil || writtenCount == len(data) {
			return writtenCount, err
		}
	}
}

func (w *deadlineWriter) Flush() {
	defer w.clearDeadline()
	w.renewDeadline()
	_ = w.controller.Flush() // The next Write returns the error.
}

// Unwrap serves http.ResponseController.
func (w *deadlineWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
