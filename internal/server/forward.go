package server

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httputil"
	"strings"
	"time"

	"connectrpc.com/connect"

	"fenmark.example/fenmark/api/client"
	"fenmark.example/fenmark/internal/cluster/issuer"
	"fenmark.example/fenmark/internal/replica"
)

const (
	// leaderPrefix, before an RPC's path, has any replica pass the call to the leader.
	// A browser needs that, since it can call only the replica that served its page.
	leaderPrefix   = "/leader"
	forwardTimeout = 2 * time.Second
	// forwardPingTimeout is both the idle time before an HTTP/2 ping and the time allowed
	// for its answer. It retires a connection to a machine that lost power.
	forwardPingTimeout = time.Second
)

// buildForwarder passes a call, with the caller's own token, to the leader. With
// no other leader known, this replica serves it.
func (s *Server) buildForwarder() http.Handler {
	errorWriter := connect.NewErrorWriter()
	proxies := make([]*httputil.ReverseProxy, len(s.directory.Manifest().Replicas))
	for index := range proxies {
		proxies[index] = &httputil.ReverseProxy{
			Rewrite: func(r *httputil.ProxyRequest) {
				r.Out.URL.Scheme, r.Out.URL.Host = "https", s.directory.Manifest().Replicas[index].Endpoints.API
			},
			Transport: s.buildPeerTransport(index),
			ErrorLog:  slog.NewLogLogger(s.logger.Handler(), slog.LevelDebug),
			ErrorHandler: func(writer http.ResponseWriter, request *http.Request, err error) {
				_ = errorWriter.Write(writer, request, connect.NewError(connect.CodeUnavailable, fmt.Errorf("the leader, replica %d, does not answer: %w", index, err)))
			},
		}
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !strings.HasPrefix(request.URL.Path, "/fenmark.v1.") {
			http.NotFound(writer, request)
			return
		}
		ctx, cancel := context.WithTimeout(request.Context(), forwardTimeout)
		defer cancel()
		var leader int
		switch err := s.InspectAtOnce(ctx, func(_ time.Duration, core *replica.Replica) { leader = core.Status().Leader }); {
		case err != nil:
			_ = errorWriter.Write(writer, request, connect.NewError(connect.CodeUnavailable, err))
		case leader < 0 || leader == s.directory.Config.Index:
			s.mux.ServeHTTP(writer, request)
		default:
			proxies[leader].ServeHTTP(writer, request.WithContext(ctx))
		}
	})
}

// buildPeerTransport returns a transport to the API of another replica.
func (s *Server) buildPeerTransport(index int) *http.Transport {
	return &http.Transport{
		DialTLSContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(ctx, forwardTimeout) // A dial outlives its request.
			defer cancel()
			return (&tls.Dialer{Config: s.buildForwardingTLSConfig(index)}).DialContext(ctx, network, address)
		},
		ForceAttemptHTTP2: true, IdleConnTimeout: idleTimeout / 2,
		HTTP2: &http.HTTP2Config{SendPingTimeout: forwardPingTimeout, PingTimeout: forwardPingTimeout},
	}
}

// buildForwardingTLSConfig is called for each connection, since the authorities can change.
func (s *Server) buildForwardingTLSConfig(index int) *tls.Config {
	return issuer.IgnoreValidityPeriod(&tls.Config{
		RootCAs: s.directory.Roots(), ServerName: client.ServerName(index), MinVersion: tls.VersionTLS13, NextProtos: []string{"h2"},
		VerifyConnection: func(connection tls.ConnectionState) error {
			if _, isAccepted := s.directory.Manifest().FindReplica(connection.PeerCertificates[0]); !isAccepted {
				return errors.New("its certificate is not in the manifest")
			}
			return nil
		},
	})
}
