package supervisor

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/advice"
	"fenmark.example/fenmark/internal/supervisor/execute"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// Limits on a write, which bound the log and the snapshot.
const (
	maxKeyBytes      = 128
	maxReasonBytes   = 2000
	maxForecastSteps = 10_000
	maxForecastS     = 1e9
	// Only the log entry holds a longer request, and the state its digest.
	maxRequestBytes  = 2000
	maxRepairedBuses = 1000
	maxTags          = 100_000
)

// cancelWriteAction is the action of a receipt that bars its idempotency key.
const cancelWriteAction = "CancelWrite"

// uncertainCancellation is the request of such a receipt if the key may also be that of a write whose receipt has expired.
const uncertainCancellation = `{"may_have_committed":true}`

// Caller is an authenticated API user.
type Caller struct {
	Name string
	Role fenmarkv1.Role
}

// WriteRequest is any request that changes the replicated state.
type WriteRequest interface {
	proto.Message
	GetOptions() *fenmarkv1.WriteOptions
}

// action carries out a checked write, and returns the id of the tag or plan that it creates.
type action func() uint64

func withoutID(change func()) action {
	return func() uint64 {
		change()
		return 0
	}
}

// Write is one operator's request on its way into the log.
type Write struct {
	Caller  Caller
	Request WriteRequest
	// repair, if not nil, is the report that leader has dated, and for which the write waits.
	repair *execute.RepairReport
	leader *execute.Leader
}

// CanContinue reports whether the leader that write has waited on is still that of s.
func (s *Supervisor) CanContinue(write *Write) bool { return write.leader == s.Leader }

// TryWrite checks a request against the leader's whole log and adds it to the next entry. The answer holds once that entry
// commits. Both results are nil while a repair report waits: call it again with the same write, which has had no effect yet.
func (s *Supervisor) TryWrite(now time.Duration, write *Write) (*fenmarkv1.WriteResponse, *fenmarkv1.Refusal) {
	if write.repair != nil && !s.Leader.SettleRepair(write.repair) {
		return nil, nil
	}
	caller, request, options := write.Caller, write.Request, write.Request.GetOptions()
	if refusal := cmp.Or(checkOptions(options), CheckSize(request), s.checkOccurredTime(request)); refusal != nil {
		return nil, refusal
	}
	receipt, err := newReceipt(caller, request)
	if err != nil {
		return nil, refuseInvalid("%v", err)
	}
	if earlier := s.Leader.Draft().FindReceipt(caller.Name, receipt.IdempotencyKey); earlier != nil && !options.GetDryRun() {
		return answerRepeat(earlier, receipt)
	}
	w := writer{s.Leader, s.Leader.Draft(), s.newLeaderAdvisor(now), caller, receipt, write.repair}
	perform, refusal := w.check(request)
	if refusal != nil {
		return nil, refusal
	}
	if options.GetDryRun() {
		response := &fenmarkv1.WriteResponse{Effects: w.predictEffects(request)}
		if _, isRepair := request.(*fenmarkv1.ReportRepairRequest); isRepair {
			response.LogTimeMs = s.Committed.GetEntryTimeMS() + 1 // Records round their times up, and the next term starts later still.
		}
		return response, nil
	}
	if report, isRepair := request.(*fenmarkv1.ReportRepairRequest); isRepair && write.repair == nil {
		segments, _ := w.findRepaired(report)
		write.repair, write.leader = s.Leader.ReceiveRepair(segments, options.GetCheckedLogTimeMs()), s.Leader
		setRepairOutcome(write.repair, report)
		return s.TryWrite(now, write)
	}
	for _, effect := range w.predictEffects(request) {
		receipt.Effects = append(receipt.Effects, &statepb.Effect{Text: effect.Text, Warning: effect.Warning})
	}
	segments, occurredMS := w.locateWork(request)
	s.Leader.DateWork(segments, occurredMS, func() { receipt.Id = perform() })
	receipt.Version = s.Leader.Draft().Version
	if receipt.Action == cancelWriteAction && s.Leader.Draft().MayHaveExpiredReceipt(caller.Name, receipt.IdempotencyKey) {
		receipt.Request = uncertainCancellation
	}
	s.Leader.RecordReceipt(receipt)
	return answerRepeat(receipt, receipt)
}

// locateWork returns the segments and the stated wall time of the work that a checked request reports, or nil and 0.
func (w writer) locateWork(request WriteRequest) (segments []grid.SegmentIndex, occurredMS int64) {
	switch model := w.draft.Model; r := request.(type) {
	case *fenmarkv1.MarkSwitchRequest:
		return model.Switches[model.SwitchByID[r.GetSwitch()]].Segments[:], r.GetOccurredUnixMs()
	case *fenmarkv1.ReportRepairRequest:
		segments, _ = w.findRepaired(r)
		return segments, r.GetOccurredUnixMs()
	case *fenmarkv1.CompleteOrderRequest:
		return state.ConvertIndexes[grid.SegmentIndex](w.draft.GetOrder(r.GetId()).Segments), r.GetOccurredUnixMs()
	}
	return nil, 0
}

func setRepairOutcome(report *execute.RepairReport, request *fenmarkv1.ReportRepairRequest) {
	report.Finding, report.IsLate = request.GetFinding(), request.GetOccurredUnixMs() != 0
}

func buildResponse(receipt *statepb.Receipt) *fenmarkv1.WriteResponse {
	response := &fenmarkv1.WriteResponse{Version: receipt.Version, Id: receipt.Id, Cancelled: receipt.Action == cancelWriteAction, UnclearedBuses: receipt.UnclearedBuses}
	for _, effect := range receipt.Effects {
		response.Effects = append(response.Effects, &fenmarkv1.Effect{Text: effect.Text, Warning: effect.Warning})
	}
	return response
}

// answerRepeat answers a write whose caller and idempotency key are those of an earlier one.
func answerRepeat(earlier, repeat *statepb.Receipt) (*fenmarkv1.WriteResponse, *fenmarkv1.Refusal) {
	switch {
	case earlier.Request == uncertainCancellation:
		return nil, refuseUnsafe(advice.Advise("Look for the write in the audit log."),
			"the write with idempotency_key %q can no longer take effect, but may have committed before those whose responses are kept", repeat.IdempotencyKey)
	case repeat.Action == cancelWriteAction:
	case earlier.Action == cancelWriteAction:
		return nil, refuseInvalid("the write with idempotency_key %q was cancelled; use a new key", repeat.IdempotencyKey)
	case earlier.Action != repeat.Action || earlier.Request != repeat.Request:
		return nil, refuseInvalid("idempotency_key %q was already used for %s %s", repeat.IdempotencyKey, earlier.Action, earlier.Request)
	case strings.TrimSpace(earlier.Reason) != repeat.Reason:
		return nil, refuseInvalid("idempotency_key %q was already used with the reason %q", repeat.IdempotencyKey, earlier.Reason)
	}
	return buildResponse(earlier), nil
}

func checkOptions(options *fenmarkv1.WriteOptions) *fenmarkv1.Refusal {
	if len(options.GetIdempotencyKey()) > maxKeyBytes || len(options.GetReason()) > maxReasonBytes {
		return refuseInvalid("idempotency_key is limited to %d bytes, and reason to %d", maxKeyBytes, maxReasonBytes)
	}
	if reason := options.GetReason(); reason != "" && strings.TrimSpace(reason) == "" {
		return refuseInvalid("reason is %q, which is only white space; name the crew or the purpose", reason)
	}
	return nil
}

// checkOccurredTime refuses a report of work whose time is in the future, beyond the error of a clock.
func (s *Supervisor) checkOccurredTime(request WriteRequest) *fenmarkv1.Refusal {
	const tolerance = 10 * time.Minute
	if dated, ok := request.(interface{ GetOccurredUnixMs() int64 }); ok {
		if unixMS := dated.GetOccurredUnixMs(); unixMS < 0 || unixMS > s.Leader.Wall.Add(tolerance).UnixMilli() {
			return refuseInvalid("occurred_unix_ms is %d (%s); expected a time in the past",
				unixMS, time.UnixMilli(unixMS).UTC().Format(time.RFC3339))
		}
	}
	return nil
}

func newReceipt(caller Caller, request WriteRequest) (*statepb.Receipt, error) {
	arguments := proto.Clone(request).ProtoReflect()
	arguments.Clear(arguments.Descriptor().Fields().ByName("options"))
	encoded, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(arguments.Interface())
	if err != nil {
		return nil, err
	}
	var compact bytes.Buffer // protojson varies its white space between builds.
	if err := json.Compact(&compact, encoded); err != nil {
		return nil, err
	}
	var longRequest string
	if compact.Len() > maxRequestBytes {
		longRequest = compact.String()
		digest := sha256.Sum256(compact.Bytes())
		compact.Reset()
		fmt.Fprintf(&compact, `{"sha256":"%x"}`, digest)
	}
	return &statepb.Receipt{
		Caller: caller.Name, IdempotencyKey: request.GetOptions().GetIdempotencyKey(), Reason: strings.TrimSpace(request.GetOptions().GetReason()),
		Action: strings.TrimSuffix(string(arguments.Descriptor().Name()), "Request"), Request: compact.String(), LongRequest: longRequest,
	}, nil
}
