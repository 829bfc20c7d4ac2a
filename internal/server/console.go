package server

import (
	"context"
	"net/http"
	"time"

	"connectrpc.com/connect"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/api/fenmark/v1/fenmarkv1connect"
	"fenmark.example/fenmark/internal/console"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/replica"
	"fenmark.example/fenmark/internal/replication"
)

// requestKey is the context key of the HTTP request of a ConsoleService call.
type requestKey struct{}

func (s *Server) mountConsole() {
	service := console.NewService(console.Host{
		ProveView: s.proveView, InspectAtOnce: s.InspectAtOnce, GetCaller: getCaller,
		ConvertRefusal: convertRefusal, ListAlarms: s.listAlarms, ListOutages: s.buildOutageLister(),
		Settings: convertSettings(s.directory.Config.Settings), LimitWork: runWithBatchSlot, BeginEventPage: s.beginEventPage,
		BeginList: s.beginList, InspectInTurn: s.InspectInTurn, BeginFeeder: s.beginFeeder,
		GetSuspendedTime: func() time.Duration { return time.Duration(s.clockOffset.Load()) },
		SampleLinks: func(model *grid.Model, switches []grid.SwitchIndex, samples []replica.LinkSample) {
			s.core.SampleLinks(s.readClock, model, switches, samples)
		},
		GetSettings: func(ctx context.Context) (*fenmarkv1.GetSettingsResponse, error) {
			response, err := s.Call(ctx, getCaller(ctx), &fenmarkv1.GetSettingsRequest{})
			settings, _ := response.(*fenmarkv1.GetSettingsResponse)
			return settings, err
		},
		CheckCaller: func(ctx context.Context) error {
			_, err := s.authenticateRequest(ctx.Value(requestKey{}).(*http.Request), fenmarkv1.Role_ROLE_VIEWER)
			return err
		},
	}, s.recorder)
	path, handler := fenmarkv1connect.NewConsoleServiceHandler(service, handlerOptions, buildOverviewOptions(),
		connect.WithInterceptors(connect.UnaryInterceptorFunc(s.limitConsoleCalls)))
	s.mountHandler(path, fenmarkv1.Role_ROLE_VIEWER, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		handler.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), requestKey{}, request)))
	}))
	s.mountHandler("POST "+leaderPrefix+"/{service}/{method}", fenmarkv1.Role_ROLE_VIEWER, http.StripPrefix(leaderPrefix, s.buildForwarder()))
	assets := console.NewAssetHandler()
	s.mountHandler("GET /{$}", fenmarkv1.Role_ROLE_UNSPECIFIED, assets)
	s.mountHandler("GET /static/{file}", fenmarkv1.Role_ROLE_UNSPECIFIED, assets)
}

// buildOutageLister returns console.Host.ListOutages. It calls another replica with the token of the request in ctx.
func (s *Server) buildOutageLister() func(context.Context, int, *fenmarkv1.ListOutagesRequest) (*fenmarkv1.ListOutagesResponse, error) {
	peers := make([]*http.Client, replication.MaxReplicas)
	for index := range peers {
		peers[index] = &http.Client{Transport: s.buildPeerTransport(index)}
	}
	return func(ctx context.Context, leader int, request *fenmarkv1.ListOutagesRequest) (*fenmarkv1.ListOutagesResponse, error) {
		if leader < 0 || leader == s.directory.Config.Index {
			response, err := s.Call(ctx, getCaller(ctx), request)
			outages, _ := response.(*fenmarkv1.ListOutagesResponse)
			return outages, err
		}
		ctx, call := connect.NewClientContext(ctx)
		call.RequestHeader().Set("Authorization", ctx.Value(requestKey{}).(*http.Request).Header.Get("Authorization"))
		return fenmarkv1connect.NewSupervisorServiceClient(peers[leader], "https://"+s.directory.Manifest().Replicas[leader].Endpoints.API).ListOutages(ctx, request)
	}
}
