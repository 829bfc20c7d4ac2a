package client

import (
	"context"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
)

// dateRepairReport sets checked_log_time_ms of an undated repair report from a dry run, so that no delayed attempt clears a newer fault.
func (c *Client) dateRepairReport(ctx context.Context, request connect.AnyRequest) error {
	report, isRepair := request.(*connect.Request[fenmarkv1.ReportRepairRequest])
	if !isRepair || report.Msg.GetOptions().GetDryRun() || report.Msg.GetOptions().GetCheckedLogTimeMs() != 0 {
		return nil
	}
	mergeOptions := func(options *fenmarkv1.WriteOptions) *fenmarkv1.ReportRepairRequest {
		merged := &fenmarkv1.ReportRepairRequest{Options: options}
		proto.Merge(merged, report.Msg)
		return merged
	}
	checked, err := c.ReportRepair(ctx, mergeOptions(&fenmarkv1.WriteOptions{DryRun: true}))
	logTimeMS := checked.GetLogTimeMs()
	if err != nil {
		if report.Msg.GetOptions().GetIdempotencyKey() == "" && report.Header().Get(IdempotencyKeyHeader) == "" {
			return err
		}
		logTimeMS = 1 // A repeat must still get its first response. A new report with this time clears nothing.
	}
	report.Msg = mergeOptions(&fenmarkv1.WriteOptions{CheckedLogTimeMs: logTimeMS})
	return nil
}
