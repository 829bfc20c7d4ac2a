package server

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/httputil"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"fenmark.example/fenmark/api/client"
	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/cluster/issuer"
	"fenmark.example/fenmark/internal/replica"
	"fenmark.example/fenmark/internal/replication"
)

const (
	// leaderPrefix, before an RPC's path, has any replica pass the call to the leader.
	// A browser needs that, since it can call only the replica that served its page.
	leaderPrefix = "/leader"
	// forwardTimeout applies to the dial and to the start of the response, but not to the transfer of either body.
	forwardTimeout = 2 * time.Second
	// forwardBufferBytes bounds the unread part of an answer here, so the rest stays charged to its token at the leader.
	// maxCallCount of them fill only half of the connection's window of 1 GiB, which all callers share.
	forwardBufferBytes = 64 << 10
	// forwardPingTimeout is both the idle time before an HTTP/2 ping and the time allowed
	// for its answer. It retires a connection to a machine that lost power.
	forwardPingTimeout = time.Second
)

// buildForwarder passes a call, with the caller's own token, to the leader. With
// no other leader known, this replica serves it.
func (s *Server) buildForwarder() http.Handler {
	errorWriter := connect.NewErrorWriter()
	proxies := make([]*httputil.ReverseProxy, replication.MaxReplicas)
	for index := range proxies {
		proxies[index] = s.buildProxy(index)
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
			_ = errorWriter.Write(writer, request, newRetryableRefusal(fenmarkv1.Refusal_CODE_STALE, "the event loop does not answer: %v", err))
		case leader < 0 || leader == s.directory.Config.Index:
			s.mux.ServeHTTP(writer, request)
		default:
			proxies[leader].ServeHTTP(writer, request)
		}
	})
}

// buildProxy returns a proxy to the API of the replica with that index.
func (s *Server) buildProxy(index int) *httputil.ReverseProxy {
	errorWriter := connect.NewErrorWriter()
	transport := forwardingTransport{s.buildPeerTransport(index), s.buildPeerTransport(index)}
	transport.writes.ResponseHeaderTimeout, transport.others.ResponseHeaderTimeout = forwardTimeout, forwardTimeout
	return &httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			r.Out.URL.Scheme, r.Out.URL.Host = "https", s.directory.Manifest().Replicas[index].Endpoints.API
		},
		Transport: transport,
		ErrorLog:  slog.NewLogLogger(s.logger.Handler(), slog.LevelDebug),
		ErrorHandler: func(writer http.ResponseWriter, request *http.Request, err error) {
			code := fenmarkv1.Refusal_CODE_NOT_LEADER
			var operation *net.OpError
			if isUnsent := errors.As(err, &operation) && operation.Op == "dial"; !isUnsent && isWriteProcedure(request.URL.Path) {
				code = fenmarkv1.Refusal_CODE_OUTCOME_UNKNOWN
			}
			_ = errorWriter.Write(writer, request, newRetryableRefusal(code, "the leader, replica %d, does not answer: %v", index, err))
		},
	}
}

// forwardingTransport gives the operators' writes their own connection, since all calls on one share its upload window.
type forwardingTransport struct{ writes, others *http.Transport }

func (t forwardingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if isOperatorWrite(request) {
		return t.writes.RoundTrip(request)
	}
	return t.others.RoundTrip(request)
}

func isOperatorWrite(request *http.Request) bool {
	return isWriteProcedure(request.URL.Path) && getCaller(request.Context()).Role >= fenmarkv1.Role_ROLE_OPERATOR
}

// isWriteProcedure reports whether the RPC at path, such as /fenmark.v1.SupervisorService/PlaceTag, takes WriteOptions.
func isWriteProcedure(path string) bool {
	name := strings.ReplaceAll(strings.TrimPrefix(strings.TrimPrefix(path, leaderPrefix), "/"), "/", ".")
	descriptor, _ := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(name))
	method, isMethod := descriptor.(protoreflect.MethodDescriptor)
	return isMethod && method.Input().Fields().ByName("options") != nil
}

// buildPeerTransport returns a transport to the API of another replica.
func (s *Server) buildPeerTransport(index int) *http.Transport {
	return &http.Transport{
		DialTLSContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(ctx, forwardTimeout) // A dial outlives its request.
			defer cancel()
			plain, err := s.peers.DialAPI(ctx, index, address)
			if err != nil {
				return nil, err
			}
			connection := tls.Client(plain, s.buildForwardingTLSConfig(index))
			if err := connection.HandshakeContext(ctx); err != nil {
				return nil, errors.Join(err, plain.Close())
			}
			return connection, nil
		},
		ForceAttemptHTTP2: true, IdleConnTimeout: idleTimeout / 2,
		HTTP2: &http.HTTP2Config{SendPingTimeout: forwardPingTimeout, PingTimeout: forwardPingTimeout, MaxReceiveBufferPerStream: forwardBufferBytes},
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
