package server

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httputil"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	"fenmark.example/fenmark/api/client"
	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/api/fenmark/v1/fenmarkv1connect"
	"fenmark.example/fenmark/internal/console"
	"fenmark.example/fenmark/internal/history"
	"fenmark.example/fenmark/internal/replica"
	"fenmark.example/fenmark/internal/server/peernet"
)

const (
	historyFileName = "history.db"
	// kindHistory is the last byte of a peer message for the history. The core's kinds count up from 1.
	kindHistory byte = 0x80
	// leaderPrefix, before an RPC's path, has any replica pass the call to the leader.
	// A browser needs that, since it can call only the replica that served its page.
	leaderPrefix   = "/leader"
	forwardTimeout = 2 * time.Second
)

// openHistory creates the recorder, which must exist before the core applies an entry.
func (s *Server) openHistory() error {
	store, err := history.OpenStore(filepath.Join(s.directory.Path, historyFileName), s.logger)
	if err != nil {
		return err
	}
	s.recorder = history.NewRecorder(history.Config{
		Store: store, Model: s.directory.Model, Index: s.directory.Config.Index, Count: len(s.directory.Manifest().Replicas),
		Counters: &s.counters, Logger: s.logger,
	})
	return nil
}

func (s *Server) runHistory(ctx context.Context) {
	s.recorder.Run(ctx, func(to int, data []byte) { s.peers.Send(to, append(data, kindHistory)) })
}

// takeHistoryMessage passes message to the recorder if it is of that kind.
func (s *Server) takeHistoryMessage(message peernet.Message) bool {
	data, isHistory := bytes.CutSuffix(message.Data, []byte{kindHistory})
	if isHistory {
		s.recorder.HandlePeerMessage(message.From, data)
	}
	return isHistory
}

// requestKey is the context key of the HTTP request of a ConsoleService call.
type requestKey struct{}

func (s *Server) mountConsole() {
	service := console.NewService(console.Host{
		Inspect: s.Inspect, GetCaller: GetCaller, ConvertRefusal: convertRefusal,
		CheckCaller: func(ctx context.Context) error {
			_, err := s.authenticate(ctx.Value(requestKey{}).(*http.Request), fenmarkv1.Role_ROLE_VIEWER)
			return err
		},
	}, s.recorder)
	path, handler := fenmarkv1connect.NewConsoleServiceHandler(service, HandlerOptions, connect.WithCodec(&overviewJSON{strictJSON: "json"}))
	s.Mount(path, fenmarkv1.Role_ROLE_VIEWER, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		handler.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), requestKey{}, request)))
	}))
	s.Mount("POST "+leaderPrefix+"/{service}/{method}", fenmarkv1.Role_ROLE_VIEWER, http.StripPrefix(leaderPrefix, s.buildForwarder()))
	assets := console.NewAssetHandler()
	s.Mount("GET /{$}", fenmarkv1.Role_ROLE_UNSPECIFIED, assets)
	s.Mount("GET /static/{file}", fenmarkv1.Role_ROLE_UNSPECIFIED, assets)
}

// overviewJSON encodes an Overview once, however many streams send it.
type overviewJSON struct {
	strictJSON
	mutex    sync.Mutex
	overview *fenmarkv1.Overview
	data     []byte
}

func (c *overviewJSON) Marshal(message any) ([]byte, error) {
	overview, isOverview := message.(*fenmarkv1.Overview)
	if !isOverview {
		return c.strictJSON.Marshal(message)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if overview != c.overview {
		data, err := c.strictJSON.Marshal(overview)
		if err != nil {
			return nil, err
		}
		c.overview, c.data = overview, data
	}
	return bytes.Clone(c.data), nil // Connect reuses the result as a buffer.
}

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
			Transport: &http.Transport{
				TLSClientConfig: &tls.Config{
					RootCAs: s.directory.Roots, ServerName: client.ServerName(index), MinVersion: tls.VersionTLS13,
					VerifyConnection: func(connection tls.ConnectionState) error {
						if _, isAccepted := s.directory.Manifest().FindReplica(connection.PeerCertificates[0]); !isAccepted {
							return errors.New("its certificate is not in the manifest")
						}
						return nil
					},
				},
				ForceAttemptHTTP2: true, IdleConnTimeout: idleTimeout / 2,
			},
			ErrorLog: slog.NewLogLogger(s.logger.Handler(), slog.LevelDebug),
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
		switch err := s.Inspect(ctx, func(_ time.Duration, core *replica.Replica) { leader = core.Status().Leader }); {
		case err != nil:
			_ = errorWriter.Write(writer, request, connect.NewError(connect.CodeUnavailable, err))
		case leader < 0 || leader == s.directory.Config.Index:
			s.mux.ServeHTTP(writer, request)
		default:
			proxies[leader].ServeHTTP(writer, request.WithContext(ctx))
		}
	})
}
