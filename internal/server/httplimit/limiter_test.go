package httplimit

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const (
	testTimeout = 10 * time.Second
	testLimit   = 4
)

// pipeServer is a limited server on in-memory connections, for virtual time.
type pipeServer struct {
	accepted chan net.Conn
	// writeErrors receives the error that ends each response of /endless.
	writeErrors chan error
}

type hostConnection struct {
	net.Conn
	host byte
}

func (c hostConnection) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, c.host)} }

func (s *pipeServer) Accept() (net.Conn, error) {
	if connection, isOpen := <-s.accepted; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}
func (s *pipeServer) Close() error   { close(s.accepted); return nil }
func (s *pipeServer) Addr() net.Addr { return &net.TCPAddr{} }

func (s *pipeServer) dialFrom(host byte) net.Conn {
	client, server := net.Pipe()
	s.accepted <- hostConnection{server, host}
	return client
}

func (s *pipeServer) newClient(host byte, usesHTTP2 bool) *http.Client {
	var protocols http.Protocols
	protocols.SetHTTP1(!usesHTTP2)
	protocols.SetUnencryptedHTTP2(usesHTTP2)
	return &http.Client{Transport: &http.Transport{
		Protocols:   &protocols,
		DialContext: func(context.Context, string, string) (net.Conn, error) { return s.dialFrom(host), nil },
	}}
}

func startServer(t *testing.T) *pipeServer {
	s := &pipeServer{accepted: make(chan net.Conn), writeErrors: make(chan error, 1)}
	limiter := New(Config{MaxAnonymous: testLimit, MaxAuthenticated: testLimit, ReadTimeout: testTimeout, WriteTimeout: testTimeout, OnEvict: func() {}})
	// streamSlowly answers with the size of the body, after a silence longer than both timeouts.
	streamSlowly := func(writer http.ResponseWriter, request *http.Request) {
		count, err := io.Copy(io.Discard, request.Body)
		if err != nil {
			http.Error(writer, err.Error(), http.StatusRequestTimeout)
			return
		}
		writer.(http.Flusher).Flush()
		select {
		case <-time.After(5 * testTimeout):
			fmt.Fprint(writer, count)
		case <-request.Context().Done():
		}
	}
	mux := http.NewServeMux()
	mux.Handle("/anonymous", limiter.LimitAnonymous(http.HandlerFunc(streamSlowly)))
	mux.HandleFunc("/as/{name}", func(writer http.ResponseWriter, request *http.Request) {
		limiter.MarkAuthenticated(request, request.PathValue("name"))
		streamSlowly(writer, request)
	})
	mux.HandleFunc("/blocked", func(http.ResponseWriter, *http.Request) { time.Sleep(testTimeout) })
	mux.HandleFunc("/endless", func(writer http.ResponseWriter, _ *http.Request) {
		var err error
		for err == nil {
			_, err = writer.Write(make([]byte, 1<<20))
		}
		s.writeErrors <- err
	})
	server := &http.Server{Handler: mux, Protocols: new(http.Protocols), IdleTimeout: time.Hour}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	listener := limiter.Install(server, s)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() {
		_ = server.Close()
		time.Sleep(time.Minute) // net/http sleeps before it closes a connection with unread data.
	})
	return s
}

func runWithEachProtocol(t *testing.T, test func(t *testing.T, s *pipeServer, client *http.Client)) {
	for name, usesHTTP2 := range map[string]bool{"HTTP1": false, "HTTP2": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := startServer(t)
				test(t, s, s.newClient(1, usesHTTP2))
			})
		})
	}
}

// startRequest waits for the response's header. The function that it returns reads the body, or describes the error.
func startRequest(client *http.Client, path string, body io.Reader) (readResponse func() string) {
	response, err := client.Post("http://replica"+path, "text/plain", body)
	return func() string {
		if err != nil {
			return err.Error()
		}
		defer response.Body.Close()
		text, err := io.ReadAll(response.Body)
		if err != nil {
			return err.Error()
		}
		return string(text)
	}
}

// pacedReader returns chunkCount chunks of chunkBytes, each after half of testTimeout.
type pacedReader struct{ chunkBytes, chunkCount int }

func (r *pacedReader) Read(buffer []byte) (int, error) {
	if r.chunkCount--; r.chunkCount < 0 {
		return 0, io.EOF
	}
	time.Sleep(testTimeout / 2)
	return min(len(buffer), r.chunkBytes), nil
}

func TestTricklingBodyTimesOut(t *testing.T) {
	runWithEachProtocol(t, func(t *testing.T, _ *pipeServer, client *http.Client) {
		start := time.Now()
		if text := startRequest(client, "/as/a", &pacedReader{1, 100})(); text == "100" || time.Since(start) > 2*testTimeout {
			t.Errorf("the response is %q after %v, expected an error after %v", text, time.Since(start), testTimeout)
		}
	})
}

func TestUnreadBodyOfARefusedRequestTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection := startServer(t).dialFrom(1)
		fmt.Fprint(connection, "POST /unknown HTTP/1.1\r\nHost: replica\r\nContent-Length: 2\r\n\r\n{")
		_ = connection.SetReadDeadline(time.Now().Add(2 * testTimeout))
		if _, err := io.ReadAll(connection); err != nil {
			t.Errorf("reading returned %v, expected the server to close the connection", err)
		}
	})
}

func TestSlowUploadAndIdleStreamOutlastTheTimeouts(t *testing.T) {
	runWithEachProtocol(t, func(t *testing.T, _ *pipeServer, client *http.Client) {
		for size, body := range map[int]io.Reader{0: nil, ChunkBytes: strings.NewReader(strings.Repeat("x", ChunkBytes)), 10 * ChunkBytes: &pacedReader{ChunkBytes, 10}} {
			if text := startRequest(client, "/as/a", body)(); text != fmt.Sprint(size) {
				t.Errorf("the response is %q, expected %d", text, size)
			}
		}
	})
}

func TestResponseTimesOutOnlyOnceItsReaderStops(t *testing.T) {
	runWithEachProtocol(t, func(t *testing.T, s *pipeServer, client *http.Client) {
		response, err := client.Get("http://replica/endless")
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		for range 20 {
			time.Sleep(testTimeout / 2)
			if _, err := io.CopyN(io.Discard, response.Body, 2*ChunkBytes); err != nil || len(s.writeErrors) > 0 {
				t.Fatalf("the response ended during a slow read: %v", err)
			}
		}
		if time.Sleep(2 * testTimeout); len(s.writeErrors) == 0 {
			t.Error("the handler is still writing, expected a timeout")
		}
	})
}

func TestLimitEvictsOnlyTheClientThatHoldsTheMost(t *testing.T) {
	for _, c := range []struct {
		name, victimPath, floodPath string
		victimHost                  byte
		floodsOneConnection         bool
	}{
		{"anonymous connections against a caller on their host", "/as/operator", "/anonymous", 1, false},
		{"anonymous connections against another host", "/anonymous", "/anonymous", 2, false},
		{"anonymous streams against another host", "/anonymous", "/anonymous", 2, true},
		{"one caller against another", "/as/operator", "/as/viewer", 1, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := startServer(t)
				readEarlier := startRequest(s.newClient(c.victimHost, false), c.victimPath, nil)
				flooder := s.newClient(1, c.floodsOneConnection)
				var flood []func() string
				for range 5 * testLimit {
					flood = append(flood, startRequest(flooder, c.floodPath, nil))
				}
				readLater := startRequest(s.newClient(c.victimHost, false), c.victimPath, nil)
				if earlier, later := readEarlier(), readLater(); earlier != "0" || later != "0" {
					t.Errorf("the responses are %q and %q, expected 0 for both", earlier, later)
				}
				servedCount := 0
				for _, readResponse := range flood {
					if readResponse() == "0" {
						servedCount++
					}
				}
				if servedCount > testLimit {
					t.Errorf("%d requests of the flood were served at once, expected at most %d", servedCount, testLimit)
				}
			})
		})
	}
}

// countingConnection counts the bytes that its peer has read.
type countingConnection struct {
	net.Conn
	byteCount *atomic.Int64
}

func (c countingConnection) Write(data []byte) (int, error) {
	count, err := c.Conn.Write(data)
	c.byteCount.Add(int64(count))
	return count, err
}

func TestConnectionBuffersLittleOfAnUnreadBody(t *testing.T) {
	runWithEachProtocol(t, func(t *testing.T, s *pipeServer, client *http.Client) {
		var byteCount atomic.Int64
		client.Transport.(*http.Transport).DialContext = func(context.Context, string, string) (net.Conn, error) {
			return countingConnection{s.dialFrom(1), &byteCount}, nil
		}
		go func() { startRequest(client, "/blocked", strings.NewReader(strings.Repeat("x", 4<<20)))() }()
		if time.Sleep(testTimeout / 2); byteCount.Load() == 0 || byteCount.Load() > 80<<10 {
			t.Errorf("the server took %d bytes, expected 1 to %d", byteCount.Load(), 80<<10)
		}
	})
}
