package server

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"fenmark.example/fenmark/api/client"
	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/api/fenmark/v1/fenmarkv1connect"
)

func (s *Server) mountSupervisorService() {
	mountMethod[fenmarkv1.GetStatusRequest, fenmarkv1.GetStatusResponse](s, fenmarkv1connect.SupervisorServiceGetStatusProcedure)
	mountMethod[fenmarkv1.GetSwitchStatesRequest, fenmarkv1.GetSwitchStatesResponse](s, fenmarkv1connect.SupervisorServiceGetSwitchStatesProcedure)
	mountMethod[fenmarkv1.ListPlansRequest, fenmarkv1.ListPlansResponse](s, fenmarkv1connect.SupervisorServiceListPlansProcedure)
	mountMethod[fenmarkv1.ListTagsRequest, fenmarkv1.ListTagsResponse](s, fenmarkv1connect.SupervisorServiceListTagsProcedure)
	mountMethod[fenmarkv1.ListOutagesRequest, fenmarkv1.ListOutagesResponse](s, fenmarkv1connect.SupervisorServiceListOutagesProcedure)
	mountMethod[fenmarkv1.GetSettingsRequest, fenmarkv1.GetSettingsResponse](s, fenmarkv1connect.SupervisorServiceGetSettingsProcedure)
	mountMethod[fenmarkv1.CancelWriteRequest, fenmarkv1.WriteResponse](s, fenmarkv1connect.SupervisorServiceCancelWriteProcedure)
	mountMethod[fenmarkv1.PlaceTagRequest, fenmarkv1.WriteResponse](s, fenmarkv1connect.SupervisorServicePlaceTagProcedure)
	mountMethod[fenmarkv1.ReleaseTagRequest, fenmarkv1.WriteResponse](s, fenmarkv1connect.SupervisorServiceReleaseTagProcedure)
	mountMethod[fenmarkv1.ReportRepairRequest, fenmarkv1.WriteResponse](s, fenmarkv1connect.SupervisorServiceReportRepairProcedure)
	mountMethod[fenmarkv1.ReturnToNormalRequest, fenmarkv1.WriteResponse](s, fenmarkv1connect.SupervisorServiceReturnToNormalProcedure)
	mountMethod[fenmarkv1.SetForecastRequest, fenmarkv1.WriteResponse](s, fenmarkv1connect.SupervisorServiceSetForecastProcedure)
	mountMethod[fenmarkv1.SetAllowanceRequest, fenmarkv1.WriteResponse](s,
		fenmarkv1connect.SupervisorServiceSetAllowanceProcedure)
	mountMethod[fenmarkv1.SetModeRequest, fenmarkv1.WriteResponse](s, fenmarkv1connect.SupervisorServiceSetModeProcedure)
	mountMethod[fenmarkv1.SetClosingStoppedRequest, fenmarkv1.WriteResponse](s, fenmarkv1connect.SupervisorServiceSetClosingStoppedProcedure)
	mountMethod[fenmarkv1.OperateSwitchRequest, fenmarkv1.WriteResponse](s, fenmarkv1connect.SupervisorServiceOperateSwitchProcedure)
	mountMethod[fenmarkv1.DecidePlanRequest, fenmarkv1.WriteResponse](s, fenmarkv1connect.SupervisorServiceDecidePlanProcedure)
	mountMethod[fenmarkv1.SetProbingRequest, fenmarkv1.WriteResponse](s,
		fenmarkv1connect.SupervisorServiceSetProbingProcedure)
	mountMethod[fenmarkv1.ProbeSegmentRequest, fenmarkv1.WriteResponse](s, fenmarkv1connect.SupervisorServiceProbeSegmentProcedure)
	mountMethod[fenmarkv1.ReleaseHoldRequest, fenmarkv1.WriteResponse](s, fenmarkv1connect.SupervisorServiceReleaseHoldProcedure)
	mountMethod[fenmarkv1.MarkSwitchRequest, fenmarkv1.WriteResponse](s, fenmarkv1connect.SupervisorServiceMarkSwitchProcedure)
	mountMethod[fenmarkv1.ListOrdersRequest, fenmarkv1.ListOrdersResponse](s,
		fenmarkv1connect.SupervisorServiceListOrdersProcedure)
	mountMethod[fenmarkv1.OpenOrderRequest, fenmarkv1.WriteResponse](s,
		fenmarkv1connect.SupervisorServiceOpenOrderProcedure)
	mountMethod[fenmarkv1.CompleteOrderRequest, fenmarkv1.WriteResponse](s,
		fenmarkv1connect.SupervisorServiceCompleteOrderProcedure)
	mountMethod[fenmarkv1.CancelOrderRequest, fenmarkv1.WriteResponse](s,
		fenmarkv1connect.SupervisorServiceCancelOrderProcedure)
}

// mountMethod serves one unary method from the core.
func mountMethod[Request, Response any](s *Server, procedure string) {
	method := procedure[strings.LastIndex(procedure, "/")+1:]
	role := fenmarkv1.Role_ROLE_VIEWER
	_, isWrite := any(new(Request)).(writeRequest)
	if isWrite {
		role = fenmarkv1.Role_ROLE_OPERATOR
	}
	handle := func(ctx context.Context, call *connect.Request[Request]) (*connect.Response[Response], error) {
		start := time.Now()
		request := any(call.Msg).(proto.Message)
		if isWrite {
			setDefaultIdempotencyKey(request, call.Header().Get(client.IdempotencyKeyHeader))
		}
		caller := getCaller(ctx)
		response, err := s.callWithinLimits(ctx, request)
		outcome := "ok"
		if err != nil {
			outcome = connect.CodeOf(err).String()
		}
		s.metrics.requestSeconds.WithLabelValues(method, outcome).Observe(time.Since(start).Seconds())
		if isWrite {
			s.logger.Info("write", "method", method, "caller", caller.Name, "outcome", outcome, "request", abbreviateRequest(request), "response", response, "error", err)
		}
		if err != nil {
			return nil, err
		}
		return connect.NewResponse(any(response).(*Response)), nil
	}
	s.mountHandler(procedure, role, connect.NewUnaryHandler(procedure, handle, handlerOptions))
}

// abbreviateRequest returns what the log holds of a write.
func abbreviateRequest(request proto.Message) any {
	if size := proto.Size(request); size > maxSmallWriteBytes {
		return fmt.Sprintf("%d bytes", size)
	}
	return request
}

// setDefaultIdempotencyKey also creates the request's options if it has none.
func setDefaultIdempotencyKey(request proto.Message, key string) {
	message := request.ProtoReflect()
	field := message.Descriptor().Fields().ByName("options")
	options := message.Mutable(field).Message().Interface().(*fenmarkv1.WriteOptions)
	options.IdempotencyKey = cmp.Or(options.IdempotencyKey, strings.ToValidUTF8(key, "?"))
}
