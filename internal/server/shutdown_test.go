package server

import (
	"context"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"fenmark.example/fenmark/api/client"
	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/cluster/clustertest"
	"fenmark.example/fenmark/internal/replica"
)

// slowClosingListener leaves a handler time to answer between the start of a shutdown and the end of its connection.
type slowClosingListener struct{ net.Listener }

func (l slowClosingListener) Close() error {
	time.Sleep(100 * time.Millisecond)
	return l.Listener.Close()
}

func TestShutdownAnswersNoCallAsCancelled(t *testing.T) {
	s := createForwardingServer(t)
	listener, err := net.Listen("tcp", s.directory.GetListenEndpoints().API)
	clustertest.Check(t, err)
	s.apiListener, s.mux = slowClosingListener{listener}, http.NewServeMux()
	s.createLimiter()
	ctx, shutDown := context.WithCancel(t.Context())
	s.mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		shutDown()
		<-request.Context().Done()
		writer.WriteHeader(499)
	})
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { _ = s.serveAPI(ctx) })
	caller := &http.Client{Transport: s.buildPeerTransport(0), Timeout: clustertest.Timeout}
	if response, err := caller.Get("https://" + listener.Addr().String()); err == nil {
		t.Errorf("the answer is %s, expected a closed connection", response.Status)
		_ = response.Body.Close()
	} else if ctx.Err() == nil {
		shutDown()
		t.Errorf("the call did not reach its handler: %v", err)
	}
}

func TestWriteThatTimesOutIsRefusedAsUnknown(t *testing.T) {
	s := &Server{writes: make(chan task, 1)}
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	_, err := s.Call(ctx, replica.Caller{}, &fenmarkv1.PlaceTagRequest{})
	if code := client.GetRefusal(err).GetCode(); code != fenmarkv1.Refusal_CODE_OUTCOME_UNKNOWN {
		t.Errorf("the error is %v with the code %v, expected OUTCOME_UNKNOWN", err, code)
	}
}
