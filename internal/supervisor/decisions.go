package supervisor

import (
	"fmt"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// cancellationPrefix begins the failure of each step that a person or a restore has cancelled.
const cancellationPrefix = "cancelled by "

func describeStepState(step *statepb.Step) fenmarkv1.Step_State {
	if step.State == statepb.StepState_STEP_STATE_FAILED && strings.HasPrefix(step.Failure, cancellationPrefix) {
		return fenmarkv1.Step_STATE_CANCELLED
	}
	return fenmarkv1.Step_State(step.State)
}

var decisionVerbs = map[fenmarkv1.DecidePlanRequest_Decision]string{
	fenmarkv1.DecidePlanRequest_DECISION_APPROVE: "approved",
	fenmarkv1.DecidePlanRequest_DECISION_REJECT:  "rejected",
	fenmarkv1.DecidePlanRequest_DECISION_ABORT:   "aborted",
}

// describeLastDecision returns a clause such as "; ann approved it", or "" if no retained receipt decides planID.
func describeLastDecision(current *state.State, planID uint64) string {
	var request fenmarkv1.DecidePlanRequest
	receipt := current.FindLastReceipt(func(receipt *statepb.Receipt) bool {
		return receipt.Action == "DecidePlan" && protojson.Unmarshal([]byte(receipt.Request), &request) == nil &&
			request.Id == planID
	})
	if receipt == nil {
		return ""
	}
	return fmt.Sprintf("; %s %s it", receipt.Caller, decisionVerbs[request.Decision])
}
