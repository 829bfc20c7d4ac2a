package launch

import (
	"bufio"
	"context"
	"crypto/subtle"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"fenmark.example/fenmark/internal/runfile/trace"
)

const (
	exchangeTimeout    = 2 * time.Second
	exchangeRetryDelay = 100 * time.Millisecond
	// clockProbeCount round trips make one measurement, and the fastest counts.
	clockProbeCount = 8
)

// exchange is all that the hosts of a run share while it plays. Each serves
// what it has observed, read-only: its clock, and a list of trace records.
type exchange struct {
	token    string
	timeZero *atomic.Pointer[time.Time]
	client   http.Client
	server   http.Server

	mutex    sync.Mutex
	records  []trace.Record
	appended chan struct{} // closed and replaced by each publishRecord
}

// clockReading is the answer to GET /clock.
type clockReading struct {
	// Elapsed is the time since time 0, which may be negative. It is nil until time 0 is set.
	Elapsed *time.Duration `json:"elapsed_ns"`
}

func startExchange(address, token string, timeZero *atomic.Pointer[time.Time]) (*exchange, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	e := &exchange{token: token, timeZero: timeZero, appended: make(chan struct{})}
	e.client.Transport = &http.Transport{DialContext: (&net.Dialer{Timeout: exchangeTimeout}).DialContext}
	routes := http.NewServeMux()
	routes.HandleFunc("GET /clock", e.serveClock)
	routes.HandleFunc("GET /records/{first}", e.serveRecords)
	e.server.Handler, e.server.ReadHeaderTimeout = requireToken(token, routes), exchangeTimeout
	go func() { _ = e.server.Serve(listener) }() // returns at close
	return e, nil
}

func requireToken(token string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+token)) != 1 {
			http.Error(w, "the bearer token is missing or wrong", http.StatusUnauthorized)
			return
		}
		next.ServeHTTP(w, r)
	})
}

func (e *exchange) close() {
	e.server.Close()
	e.client.CloseIdleConnections()
}

func (e *exchange) publishRecord(record trace.Record) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.records = append(e.records, record)
	close(e.appended)
	e.appended = make(chan struct{})
}

func (e *exchange) serveClock(w http.ResponseWriter, _ *http.Request) {
	var reading clockReading
	if timeZero := e.timeZero.Load(); timeZero != nil {
		reading.Elapsed = new(time.Since(*timeZero))
	}
	_ = json.NewEncoder(w).Encode(reading) // the reader retries
}

// serveRecords streams the records from index first on. A blank line follows each batch.
func (e *exchange) serveRecords(w http.ResponseWriter, r *http.Request) {
	next, err := strconv.ParseUint(r.PathValue("first"), 10, 31)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	for r.Context().Err() == nil {
		e.mutex.Lock()
		records, appended := e.records, e.appended
		e.mutex.Unlock()
		var batch []byte
		for ; next < uint64(len(records)); next++ {
			batch = append(records[next].AppendJSON(batch), '\n')
		}
		if _, err := w.Write(append(batch, '\n')); err != nil || http.NewResponseController(w).Flush() != nil {
			return
		}
		select {
		case <-appended:
		case <-r.Context().Done():
		}
	}
}

func (e *exchange) sendRequest(ctx context.Context, address, path string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+path, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+e.token)
	response, err := e.client.Do(request)
	if err == nil && response.StatusCode != http.StatusOK {
		response.Body.Close()
		return nil, fmt.Errorf("%s answered %s; it may be playing another bundle", address, response.Status)
	}
	return response, err
}

// followRecords calls handle once for each record of the host at address, until
// ctx ends. It calls onCurrent whenever it has handled all records so far.
func (e *exchange) followRecords(ctx context.Context, address string, handle func(trace.Record), onCurrent func()) {
	for next := 0; ctx.Err() == nil; sleepFor(ctx, exchangeRetryDelay) {
		response, err := e.sendRequest(ctx, address, "/records/"+strconv.Itoa(next))
		if err != nil {
			continue
		}
		for lines := bufio.NewScanner(response.Body); lines.Scan(); {
			var record trace.Record
			if len(lines.Bytes()) == 0 {
				onCurrent()
			} else if record.UnmarshalJSON(lines.Bytes()) == nil { // only a cut connection leaves a malformed line
				handle(record)
				next++
			}
		}
		response.Body.Close()
	}
}

// measureTimeZero returns the time 0 of the host at address on the local clock,
// or nil if that is not set, and the largest possible error.
func (e *exchange) measureTimeZero(ctx context.Context, address string) (timeZero *time.Time, uncertainty time.Duration, err error) {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	for range clockProbeCount {
		sentAt := time.Now()
		response, err := e.sendRequest(ctx, address, "/clock")
		if err != nil {
			return nil, 0, err
		}
		halfTrip := time.Since(sentAt) / 2
		var reading clockReading
		err = json.NewDecoder(response.Body).Decode(&reading)
		response.Body.Close()
		if err != nil || reading.Elapsed == nil {
			return nil, 0, err
		}
		if timeZero == nil || halfTrip < uncertainty {
			timeZero, uncertainty = new(sentAt.Add(halfTrip-*reading.Elapsed)), halfTrip
		}
	}
	return timeZero, uncertainty, nil
}
