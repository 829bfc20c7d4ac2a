package server

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"fenmark.example/fenmark/api/client"
	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/api/fenmark/v1/fenmarkv1connect"
	"fenmark.example/fenmark/internal/cluster/clustertest"
	"fenmark.example/fenmark/internal/replica"
	"fenmark.example/fenmark/internal/server/peernet"
)

// rebootingListener is a machine that can lose power: its earlier connections then go silent, and stay open.
type rebootingListener struct {
	net.Listener
	bootCount atomic.Int32
}

type bootConnection struct {
	net.Conn
	listener *rebootingListener
	boot     int32
}

func (l *rebootingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return bootConnection{connection, l, l.bootCount.Load()}, err
}

func (c bootConnection) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	if c.listener.bootCount.Load() != c.boot {
		_, _ = io.Copy(io.Discard, c.Conn) // It ends when the client gives up.
		return 0, io.EOF
	}
	return size, err
}

// createForwardingServer returns a server of a one-replica cluster that can only forward calls.
func createForwardingServer(t *testing.T) *Server {
	s := &Server{directory: clustertest.Load(t, clustertest.Initialize(t, 1, ""), 0),
		logger: slog.New(slog.DiscardHandler)}
	var err error
	s.peers, err = peernet.Listen(s.directory, &s.counters, s.logger)
	clustertest.Check(t, err)
	t.Cleanup(s.peers.Close)
	return s
}

func TestForwarderLeavesAConnectionToAMachineThatLostPower(t *testing.T) {
	s := createForwardingServer(t)
	leader := httptest.NewUnstartedServer(http.NotFoundHandler())
	listener := &rebootingListener{Listener: leader.Listener}
	leader.Listener, leader.EnableHTTP2, leader.TLS = listener, true, &tls.Config{Certificates: []tls.Certificate{*s.directory.Identity()}}
	leader.StartTLS()
	defer leader.Close()
	forwarder := &http.Client{Transport: s.buildPeerTransport(0), Timeout: forwardTimeout}
	defer forwarder.CloseIdleConnections()
	isAnswered := func() bool {
		response, err := forwarder.Get(leader.URL)
		return err == nil && response.Body.Close() == nil && response.ProtoMajor == 2
	}
	clustertest.WaitUntil(t, "the leader answers", isAnswered)
	listener.bootCount.Add(1)
	clustertest.WaitUntil(t, "the leader answers after its reboot", isAnswered)
}

func TestFailedForwardingSaysWhetherAWriteMayCommit(t *testing.T) {
	s := createForwardingServer(t)
	follower := httptest.NewServer(s.buildProxy(0))
	defer follower.Close()
	service := fenmarkv1connect.NewSupervisorServiceClient(follower.Client(), follower.URL)
	expectCodes := func(writeCode, readCode fenmarkv1.Refusal_Code) {
		t.Helper()
		_, writeErr := service.PlaceTag(t.Context(), &fenmarkv1.PlaceTagRequest{Bus: "b"})
		_, readErr := service.ListTags(t.Context(), &fenmarkv1.ListTagsRequest{})
		if client.GetRefusal(writeErr).GetCode() != writeCode || client.GetRefusal(readErr).GetCode() != readCode {
			t.Errorf("the refusals are {%v} and {%v}, expected %v and %v", client.GetRefusal(writeErr), client.GetRefusal(readErr), writeCode, readCode)
		}
	}
	expectCodes(fenmarkv1.Refusal_CODE_NOT_LEADER, fenmarkv1.Refusal_CODE_NOT_LEADER)

	listener, err := net.Listen("tcp", s.directory.Manifest().Replicas[0].Endpoints.API)
	clustertest.Check(t, err)
	leader := &httptest.Server{
		Listener: listener, EnableHTTP2: true, TLS: &tls.Config{Certificates: []tls.Certificate{*s.directory.Identity()}},
		Config: &http.Server{Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })},
	}
	leader.StartTLS()
	defer leader.Close()
	expectCodes(fenmarkv1.Refusal_CODE_OUTCOME_UNKNOWN, fenmarkv1.Refusal_CODE_NOT_LEADER)
}

func TestForwardedWritesShareNoConnectionWithAViewer(t *testing.T) {
	s := createForwardingServer(t)
	listener, err := net.Listen("tcp", s.directory.Manifest().Replicas[0].Endpoints.API)
	clustertest.Check(t, err)
	leader := &httptest.Server{
		Listener: listener, EnableHTTP2: true, TLS: &tls.Config{Certificates: []tls.Certificate{*s.directory.Identity()}},
		Config: &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			_, _ = io.WriteString(writer, request.RemoteAddr)
		})},
	}
	leader.StartTLS()
	defer leader.Close()
	proxy := s.buildProxy(0)
	getSourceAddress := func(role fenmarkv1.Role, procedure string) (address string) {
		ctx := context.WithValue(t.Context(), callerKey{}, replica.Caller{Role: role})
		clustertest.WaitUntil(t, "the leader answers", func() bool {
			response := httptest.NewRecorder()
			proxy.ServeHTTP(response, httptest.NewRequestWithContext(ctx, http.MethodPost, procedure, nil))
			address = response.Body.String()
			return response.Code == http.StatusOK
		})
		return address
	}
	writeAddress := getSourceAddress(fenmarkv1.Role_ROLE_OPERATOR, fenmarkv1connect.SupervisorServicePlaceTagProcedure)
	for _, procedure := range []string{fenmarkv1connect.SupervisorServiceListTagsProcedure, fenmarkv1connect.SupervisorServicePlaceTagProcedure} {
		if getSourceAddress(fenmarkv1.Role_ROLE_VIEWER, procedure) == writeAddress {
			t.Errorf("a viewer's call of %s used the connection of the operators' writes", procedure)
		}
	}
}
