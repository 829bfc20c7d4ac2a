package server

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/cluster/clustertest"
)

func TestForwarderBuffersLittleOfAnUnreadAnswer(t *testing.T) {
	const answerBytes = 3 << 20
	s, sent := createForwardingServer(t), make(chan error, 1)
	leader := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, err := writer.Write(make([]byte, answerBytes))
		sent <- err
	}))
	leader.EnableHTTP2, leader.TLS = true, &tls.Config{Certificates: []tls.Certificate{*s.directory.Identity()}}
	leader.StartTLS()
	defer leader.Close()
	forwarder := &http.Client{Transport: s.buildPeerTransport(0)}
	defer forwarder.CloseIdleConnections()
	response, err := forwarder.Get(leader.URL)
	clustertest.Check(t, err)
	defer response.Body.Close()
	select {
	case err := <-sent:
		clustertest.Check(t, err)
		t.Errorf("the forwarder accepted all %d bytes of an answer that nobody reads", answerBytes)
	case <-time.After(2 * time.Second):
	}
}
