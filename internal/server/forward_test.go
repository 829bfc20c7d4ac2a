package server

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"fenmark.example/fenmark/internal/cluster/clustertest"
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

func TestForwarderLeavesAConnectionToAMachineThatLostPower(t *testing.T) {
	s := &Server{directory: clustertest.Load(t, clustertest.Initialize(t, 1, ""), 0)}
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
