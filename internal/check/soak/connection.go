package soak

import (
	"context"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"fenmark.example/fenmark/api/client"
	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/runfile/trace"
)

const (
	// attemptTimeout outlasts many pauses, so that a deposed leader gets to answer what it received while paused.
	attemptTimeout = 3 * time.Second
	retryDelay     = 50 * time.Millisecond
	// modePrefix starts the name of each fenmarkv1.Mode.
	modePrefix = "MODE_"
)

// connection is one operator's access to the API. It retries by itself, so that every attempt is recorded.
type connection struct {
	api     *client.Client
	caller  string
	getTime func() time.Duration
	history *lineWriter
	// target is the replica of the next attempt.
	target int
}

// callUntilAnswered returns the first answer to request, or the last attempt if ctx ends.
func (c *connection) callUntilAnswered(ctx context.Context, request Request) *Call {
	for attemptCount := 1; ; attemptCount++ {
		call := c.callOnce(ctx, request, attemptTimeout)
		if call.isAnswered() || ctx.Err() != nil {
			return call
		}
		if attemptCount%c.api.ReplicaCount() == 0 {
			time.Sleep(retryDelay)
		}
	}
}

func (c *connection) callOnce(ctx context.Context, request Request, timeout time.Duration) *Call {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	call := &Call{Caller: c.caller, Replica: c.target, Request: request, Outcome: Accepted, Sent: c.getTime()}
	response, err := c.api.Replica(c.target).Call(ctx, buildMessage(request))
	call.Returned = c.getTime()
	switch response := response.(type) {
	case *fenmarkv1.WriteResponse:
		call.Version, call.ID = response.Version, response.Id
		if response.Cancelled {
			call.Outcome = Cancelled
		}
	case *fenmarkv1.GetSettingsResponse:
		call.Version, call.Settings = response.Version, listSettings(response)
	case *fenmarkv1.ListPlansResponse:
		call.Version, call.Plans = response.Version, listProposedPlans(response)
	case *fenmarkv1.ListTagsResponse:
		call.Version = response.Version
		for _, tag := range response.Tags {
			call.Tags = append(call.Tags, ListedTag{tag.Reason, tag.Id, tag.Holder, tag.Bus, tag.Switch, tag.Confirmed})
		}
		if response.Unacknowledged {
			call.markUnacknowledged()
		}
	default:
		call.Outcome, call.Error = Unknown, err.Error()
		if refusal := client.GetRefusal(err); refusal != nil && refusal.Code != fenmarkv1.Refusal_CODE_OUTCOME_UNKNOWN {
			call.Outcome = Outcome(refusal.Code.String())
		} else if connect.CodeOf(err) == connect.CodeUnauthenticated {
			call.Outcome = Unauthenticated
		}
	}
	if !call.isAnswered() {
		c.target = (c.target + 1) % c.api.ReplicaCount()
	}
	c.history.writeLine(call)
	return call
}

// listSettings returns the settings of response that are not valueAutomatic.
func listSettings(response *fenmarkv1.GetSettingsResponse) (settings []Setting) {
	addMode := func(scope Scope, mode fenmarkv1.Mode) {
		if mode != fenmarkv1.Mode_MODE_AUTOMATIC {
			settings = append(settings, Setting{scope, strings.ToLower(strings.TrimPrefix(mode.String(), modePrefix))})
		}
	}
	addMode(Scope{}, response.SystemMode)
	for _, area := range response.AreaModes {
		addMode(Scope{Feeder: area.Feeder, Substation: area.Substation}, area.Mode)
	}
	if response.ClosingStopped {
		settings = append(settings, Setting{Scope{IsClosing: true}, valueStopped})
	}
	return settings
}

func listProposedPlans(response *fenmarkv1.ListPlansResponse) (plans []ProposedPlan) {
	for _, plan := range response.Plans {
		if plan.State != fenmarkv1.Plan_STATE_PROPOSED {
			continue
		}
		proposed := ProposedPlan{ID: plan.Id, Version: plan.Version}
		for _, step := range plan.Steps {
			position := trace.PositionOf(step.Position == fenmarkv1.Position_POSITION_CLOSED)
			proposed.Steps = append(proposed.Steps, trace.SwitchPosition{Switch: step.Switch, Position: position})
		}
		plans = append(plans, proposed)
	}
	return plans
}

func buildMessage(r Request) proto.Message {
	if r.IsCancellation {
		return &fenmarkv1.CancelWriteRequest{Options: &fenmarkv1.WriteOptions{IdempotencyKey: r.Key}}
	}
	options := &fenmarkv1.WriteOptions{IdempotencyKey: r.Key, Reason: r.Key, DryRun: r.DryRun}
	position, mark := fenmarkv1.Position_POSITION_CLOSED, fenmarkv1.MarkSwitchRequest_MARK_CLOSED
	if r.IsOpen {
		position, mark = fenmarkv1.Position_POSITION_OPEN, fenmarkv1.MarkSwitchRequest_MARK_OPEN
	}
	switch r.Method {
	case PlaceTag:
		request := &fenmarkv1.PlaceTagRequest{Options: options, Bus: r.Bus, Switch: r.Switch}
		if r.IsLiveLine {
			request.Kind = fenmarkv1.PlaceTagRequest_KIND_LIVE_LINE
		}
		return request
	case ReleaseTag:
		return &fenmarkv1.ReleaseTagRequest{Options: options, Id: r.TagID, Override: r.Override}
	case OperateSwitch:
		return &fenmarkv1.OperateSwitchRequest{Options: options, Switch: r.Switch, Position: position}
	case MarkSwitch:
		return &fenmarkv1.MarkSwitchRequest{Options: options, Switch: r.Switch, Mark: mark}
	case ReleaseHold:
		return &fenmarkv1.ReleaseHoldRequest{Options: options, Bus: r.Bus}
	case ReturnToNormal:
		return &fenmarkv1.ReturnToNormalRequest{Options: options, Feeder: r.Feeder}
	case SetMode:
		mode := fenmarkv1.Mode(fenmarkv1.Mode_value[modePrefix+strings.ToUpper(r.Setting.Value)])
		return &fenmarkv1.SetModeRequest{Options: options, Mode: mode, Feeder: r.Setting.Feeder, Substation: r.Setting.Substation}
	case SetClosingStopped:
		return &fenmarkv1.SetClosingStoppedRequest{Options: options, Stopped: r.Setting.Value == valueStopped}
	case DecidePlan:
		return &fenmarkv1.DecidePlanRequest{Options: options, Id: r.Plan.ID, Version: r.Plan.Version, Decision: fenmarkv1.DecidePlanRequest_DECISION_APPROVE}
	case GetSettings:
		return &fenmarkv1.GetSettingsRequest{}
	case ListPlans:
		return &fenmarkv1.ListPlansRequest{AfterVersion: r.AfterVersion}
	default:
		return &fenmarkv1.ListTagsRequest{}
	}
}
