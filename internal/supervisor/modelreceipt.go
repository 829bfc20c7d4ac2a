package supervisor

import (
	"encoding/json"
	"strings"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/supervisor/modelchange"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// modelOutcome is the part of a model change's receipt that depends on the model that was in force.
type modelOutcome struct {
	BaseDigest      string `json:"base_digest"`
	DifferenceCount uint32 `json:"difference_count"`
}

// newModelReceipt names the network by its digest.
func newModelReceipt(caller Caller, request ModelRequest, outcome modelOutcome) *statepb.Receipt {
	arguments, _ := json.Marshal(struct { // every value is encodable
		modelOutcome
		Digest   string            `json:"digest"`
		Gateways map[string]string `json:"gateways,omitempty"`
		modelchange.Identities
	}{outcome, modelchange.FormatDigest(request.Change.Next.GetDigest()), request.Gateways, request.Change.Identities})
	return &statepb.Receipt{
		Caller: caller.Name, IdempotencyKey: request.Options.GetIdempotencyKey(), Reason: strings.TrimSpace(request.Options.GetReason()),
		Action: changeModelAction, Request: string(arguments),
	}
}

// answerModelRepeat is answerRepeat for a change of the model.
func answerModelRepeat(earlier *statepb.Receipt, caller Caller, request ModelRequest) (*fenmarkv1.ChangeModelResponse, *fenmarkv1.Refusal) {
	var outcome modelOutcome
	_ = json.Unmarshal([]byte(earlier.Request), &outcome) // answerRepeat refuses the receipt of another action.
	if _, refusal := answerRepeat(earlier, newModelReceipt(caller, request, outcome)); refusal != nil {
		return nil, refusal
	}
	response := &fenmarkv1.ChangeModelResponse{BaseDigest: outcome.BaseDigest, DifferenceCount: outcome.DifferenceCount}
	if outcome.DifferenceCount > 0 {
		response.Version = earlier.Version
	}
	return response, nil
}
