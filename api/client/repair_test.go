package client_test

import (
	"context"
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/api/fenmark/v1/fenmarkv1connect"
)

// datingService answers a dry run with a log time, and a report with its checked_log_time_ms as the version.
type datingService struct {
	fenmarkv1connect.UnimplementedSupervisorServiceHandler
}

func (datingService) ReportRepair(_ context.Context, request *fenmarkv1.ReportRepairRequest) (*fenmarkv1.WriteResponse, error) {
	if request.GetOptions().GetDryRun() {
		return &fenmarkv1.WriteResponse{LogTimeMs: 77}, nil
	}
	return &fenmarkv1.WriteResponse{Version: request.GetOptions().GetCheckedLogTimeMs()}, nil
}

func TestRepairReportCarriesTheTimeOfItsDryRun(t *testing.T) {
	_, handler := fenmarkv1connect.NewSupervisorServiceHandler(datingService{})
	request := &fenmarkv1.ReportRepairRequest{Bus: "a1"}
	response, err := startHandlers(t, handler).ReportRepair(t.Context(), request)
	if err != nil || response.Version != 77 || request.Options != nil {
		t.Errorf("checked_log_time_ms is %d, the caller's options are %v and the error is %v; expected 77, nil and nil", response.GetVersion(), request.Options, err)
	}
}
