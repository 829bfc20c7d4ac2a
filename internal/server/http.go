package server

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/api/fenmark/v1/fenmarkv1connect"
	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/replica"
	"fenmark.example/fenmark/internal/server/httplimit"
)

const (
	// A connection is anonymous until it has carried a valid token.
	maxConnections          = 4096
	maxAnonymousConnections = 1024
	maxHeaderBytes          = 16 << 10
	// maxRequestBytes fits a manifest, or a query that names 120,000 switches.
	maxRequestBytes = 4 << 20
	// Responses below compressMinBytes are not worth the time to compress.
	compressMinBytes = 64 << 10
	headerTimeout    = 5 * time.Second
	bodyTimeout      = 10 * time.Second
	// writeTimeout is long, since the kernel accepts more data only once a third of its send buffer is free.
	writeTimeout = 30 * time.Second
	idleTimeout  = 2 * time.Minute
)

func (s *Server) createLimiter() {
	s.limiter = httplimit.New(httplimit.Config{
		MaxAnonymous: maxAnonymousConnections, MaxAuthenticated: maxConnections, ReadTimeout: bodyTimeout, WriteTimeout: writeTimeout,
		OnEvict: func() { s.counters.Add("connections_evicted", 1) },
	})
}

func (s *Server) serveAPI(ctx context.Context) error {
	server := &http.Server{
		Handler: s.mux,
		TLSConfig: &tls.Config{
			MinVersion:     tls.VersionTLS13,
			GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return s.directory.Identity(), nil },
		},
		MaxHeaderBytes:    maxHeaderBytes,
		ReadHeaderTimeout: headerTimeout,
		IdleTimeout:       idleTimeout,
		ErrorLog:          slog.NewLogLogger(s.logger.Handler(), slog.LevelDebug),
	}
	// Only its connection's end cancels a request. If ctx did, the handler could still answer 499, with no Refusal.
	context.AfterFunc(ctx, func() { _ = server.Close() })
	if err := server.ServeTLS(s.limiter.Install(server, s.apiListener), "", ""); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// callerKey is the context key of the authenticated replica.Caller.
type callerKey struct{}

// getCaller returns the caller of a handler that was mounted with a role.
func getCaller(ctx context.Context) replica.Caller {
	caller, _ := ctx.Value(callerKey{}).(replica.Caller)
	return caller
}

// mountHandler serves handler at an http.ServeMux pattern on the API address, to callers
// whose token has at least role. With ROLE_UNSPECIFIED it needs no token.
func (s *Server) mountHandler(pattern string, role fenmarkv1.Role, handler http.Handler) {
	if role == fenmarkv1.Role_ROLE_UNSPECIFIED {
		s.mux.Handle(pattern, s.limiter.LimitAnonymous(handler))
		return
	}
	errorWriter := connect.NewErrorWriter()
	s.mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
		caller, err := s.authenticateRequest(request, role)
		if err != nil {
			s.counters.Add("requests_unauthorized", 1)
			_ = errorWriter.Write(writer, request, err)
			return
		}
		s.limiter.MarkAuthenticated(request, caller.Name)
		if request.Context().Value(meteredCallKey{}) != nil { // It came through leaderPrefix.
			handler.ServeHTTP(writer, request)
		} else if err := s.serveMetered(handler, writer, request.WithContext(context.WithValue(request.Context(), callerKey{}, caller))); err != nil {
			_ = errorWriter.Write(writer, request, err)
		}
	})
}

// recoveryPaths are served by a replica that may not know of a revocation yet. They show its
// own condition, or do nothing without a signature of the certificate authority.
var recoveryPaths = []string{
	"/metrics", fenmarkv1connect.SupervisorServiceGetStatusProcedure, fenmarkv1connect.ConsoleServiceGetHealthProcedure,
	fenmarkv1connect.AdminServiceGetCredentialsProcedure, fenmarkv1connect.AdminServiceInstallManifestProcedure, fenmarkv1connect.AdminServiceInstallCertificateProcedure,
	fenmarkv1connect.AdminServiceExportLogProcedure, fenmarkv1connect.AdminServiceStageTakeoverProcedure,
}

func (s *Server) authenticateRequest(request *http.Request, role fenmarkv1.Role) (replica.Caller, error) {
	scheme, secret, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return replica.Caller{}, connect.NewError(connect.CodeUnauthenticated, errors.New(`the request has no "Authorization: Bearer TOKEN" header`))
	}
	manifestErr := s.directory.CheckManifestInForce()
	token, ok := s.directory.Manifest().FindToken(strings.TrimSpace(secret))
	if manifestErr != nil && (!ok || !slices.Contains(recoveryPaths, request.URL.Path)) {
		return replica.Caller{}, convertRefusal(&fenmarkv1.Refusal{
			Code: fenmarkv1.Refusal_CODE_NOT_LEADER, Leader: -1, // Only this code promises that a write had no effect.
			Reason: fmt.Sprintf("replica %d cannot check the token: %v", s.directory.Config.Index, manifestErr),
		})
	}
	if !ok {
		return replica.Caller{}, connect.NewError(connect.CodeUnauthenticated, errors.New("the token is unknown or revoked"))
	}
	caller := replica.Caller{Name: token.Name, Role: cluster.Roles[token.Role]}
	if caller.Role < role {
		return caller, convertRefusal(&fenmarkv1.Refusal{
			Code: fenmarkv1.Refusal_CODE_FORBIDDEN, Leader: -1,
			Reason: fmt.Sprintf("caller %q has %s, and the request needs %s", caller.Name, caller.Role, role),
		})
	}
	if s.directory.VotesOnly() && !slices.Contains(recoveryPaths, request.URL.Path) {
		return caller, convertRefusal(&fenmarkv1.Refusal{
			Code: fenmarkv1.Refusal_CODE_NOT_LEADER, Leader: -1,
			Reason: fmt.Sprintf("replica %d only votes: call another replica", s.directory.Config.Index),
		})
	}
	return caller, nil
}

// handlerOptions are the limits and codecs of every Connect handler.
var handlerOptions = connect.WithHandlerOptions(
	connect.WithInterceptors(encodingLimiter{}),
	connect.WithReadMaxBytes(maxRequestBytes),
	connect.WithCompressMinBytes(compressMinBytes),
	connect.WithCodec(binaryCodec{}),
	connect.WithCodec(strictJSON("json")),
	connect.WithCodec(strictJSON("json; charset=utf-8")),
)
