package history

import (
	"cmp"
	"encoding/json"
	"fmt"
	"strings"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/supervisor/advice"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/util/enumname"
	"fenmark.example/fenmark/internal/util/wording"
)

// maxRequestBytes is the length at which Event.request is cut.
const maxRequestBytes = 2000

// writeArguments has the fields of every write's request, as a receipt holds them.
type writeArguments struct {
	workArguments
	Bus, Switch, Feeder, Substation string
	Source, Kind                    string
	KW                              *float64
	ID                              uint64 `json:"id,string"`
	Position, Mode, Decision, Mark  string
	MoreBuses                       []string `json:"more_buses"`
	Stopped, Withdraw, Automatic    bool
	ReturnToNormal                  bool `json:"return_to_normal"`
	Profile                         []struct {
		AtS   float64 `json:"at_s"`
		Scale float64
	}
	MayHaveCommitted bool `json:"may_have_committed"`
	Digest           string
	DifferenceCount  *int `json:"difference_count"`
}

// compareReceipt adds the audit log's event for one write.
func (d *derivation) compareReceipt(receipt *statepb.Receipt) *fenmarkv1.Event {
	request := cmp.Or(receipt.LongRequest, receipt.Request)
	var arguments writeArguments
	_ = json.Unmarshal([]byte(request), &arguments) // A field that is absent is left out of the sentence.
	at := location{feeder: arguments.Feeder}
	if bus, ok := d.model.BusByID[arguments.Bus]; ok {
		at = d.locateSegment(d.model.Buses[bus].Segment)
	} else if sw, ok := d.model.SwitchByID[arguments.Switch]; ok {
		at = d.locateSwitch(sw)
	} else if plan := d.before.ActivePlan(arguments.ID); plan != nil {
		at = d.locatePlan(plan)
	} else if tag := d.before.Tag(arguments.ID); tag != nil {
		at = d.locateTag(tag)
	} else if orderLocation, isOrder := d.locateOrder(arguments); isOrder {
		at = orderLocation
	}
	predicate := d.describeWrite(receipt, arguments, nameEquipment(arguments, at)) + arguments.describeWork()
	event := d.addEvent(fenmarkv1.Event_KIND_WRITE, at, "%s %s", receipt.Caller, predicate)
	event.Caller, event.Action, event.Reason = receipt.Caller, receipt.Action, receipt.Reason
	event.Request = strings.ToValidUTF8(request[:min(len(request), maxRequestBytes)], "")
	return event
}

func nameEquipment(arguments writeArguments, at location) string {
	switch {
	case len(arguments.MoreBuses) > 0:
		return "the segments of " + arguments.Bus + ", " + strings.Join(arguments.MoreBuses, ", ")
	case arguments.Bus != "" && arguments.Bus != at.element:
		return fmt.Sprintf("segment %s (bus %s)", at.element, arguments.Bus)
	case arguments.Bus != "":
		return "segment " + arguments.Bus
	case arguments.Switch != "":
		return "switch " + arguments.Switch
	case arguments.Feeder != "":
		return "feeder " + arguments.Feeder
	case arguments.Source != "":
		return "source " + arguments.Source
	case arguments.Substation != "":
		return "substation " + arguments.Substation
	}
	return "the system"
}

// These hold the predicate for each value of a request's enum.
var (
	decisionVerbs = map[string]string{"DECISION_APPROVE": "approved", "DECISION_REJECT": "rejected", "DECISION_ABORT": "aborted"}
	positionVerbs = map[string]string{"POSITION_OPEN": "open", "POSITION_CLOSED": "close"}
	markFormats   = map[string]string{
		"MARK_INDICATOR_BAD": "marked the indicator of %s as bad", "MARK_INDICATOR_GOOD": "marked the indicator of %s as good",
		"MARK_FIXED": "marked %s as fixed", "MARK_OPEN": "recorded that a crew opened %s", "MARK_CLOSED": "recorded that a crew closed %s",
		"MARK_CONTROLLER_DISCONNECTED": "recorded that a crew disconnected the removed controller of %s",
	}
)

// describeWrite returns the predicate of a sentence whose subject is the caller.
func (d *derivation) describeWrite(receipt *statepb.Receipt, arguments writeArguments, equipment string) string {
	switch receipt.Action {
	case "PlaceTag":
		if arguments.Bus == "" {
			return fmt.Sprintf("placed do-not-operate tag %d on %s", receipt.Id, equipment)
		}
		if arguments.Kind == fenmarkv1.PlaceTagRequest_KIND_LIVE_LINE.String() {
			return fmt.Sprintf("placed live-line tag %d on %s", receipt.Id, equipment)
		}
		return fmt.Sprintf("placed do-not-energize tag %d on %s", receipt.Id, equipment)
	case "ReleaseTag":
		return d.describeRelease(receipt.Caller, arguments.ID)
	case "ReportRepair":
		if arguments.Bus == "" { // An earlier release logged only a digest.
			equipment = "a list of segments too long to record"
		}
		if arguments.ReturnToNormal {
			return "reported " + equipment + " repaired, and requested the return to normal"
		}
		return "reported " + equipment + " repaired"
	case "ReturnToNormal":
		if arguments.Withdraw {
			return "withdrew the request to return " + equipment + " to normal"
		}
		return "requested the return of " + equipment + " to normal"
	case "SetForecast":
		var steps []string
		for _, step := range arguments.Profile {
			steps = append(steps, fmt.Sprintf("%g from %v", step.Scale, time.Duration(max(0, step.AtS))*time.Second))
		}
		return "set the forecast to " + cmp.Or(wording.JoinNames(steps), "a profile too long to list")
	case "SetAllowance":
		name := advice.NameSupplier(arguments.Source)
		if arguments.KW == nil {
			return "cleared the load allowance of " + name
		}
		return fmt.Sprintf("set the load allowance of %s to %s kW", name, advice.FormatKW(*arguments.KW))
	case "SetMode":
		return fmt.Sprintf("set %s to %s", equipment, enumname.FormatKeyword(arguments.Mode))
	case "SetClosingStopped":
		if arguments.Stopped {
			return "stopped all automatic closing"
		}
		return "resumed automatic closing"
	case "OperateSwitch":
		return fmt.Sprintf("commanded %s to %s, as plan %d", equipment, positionVerbs[arguments.Position], receipt.Id)
	case "DecidePlan":
		text := fmt.Sprintf("%s plan %d", decisionVerbs[arguments.Decision], arguments.ID)
		if plan := d.before.ActivePlan(arguments.ID); plan != nil {
			text += " (" + d.describeSteps(plan) + ")"
		}
		return text
	case "ProbeSegment":
		return fmt.Sprintf("commanded a line test of %s, as plan %d", equipment, receipt.Id)
	case "SetProbing":
		if arguments.Automatic {
			return "turned the automatic probe on for " + equipment
		}
		return "turned the automatic probe off for " + equipment
	case "ReleaseHold":
		return "released the hold on " + equipment + " and its switches"
	case "MarkSwitch":
		return fmt.Sprintf(markFormats[arguments.Mark], equipment)
	case "CancelWrite":
		if arguments.MayHaveCommitted {
			return "barred the repeat of a write that may have taken effect long ago"
		}
		return "cancelled a write before it took effect"
	case "ChangeModel":
		if count := arguments.DifferenceCount; count != nil && *count == 0 {
			return "applied the network model that was already in force"
		}
		return strings.TrimSuffix("changed the network model to "+arguments.Digest, " to ")
	}
	return cmp.Or(describeOrderWrite(receipt, arguments), "called "+receipt.Action)
}

func (d *derivation) describeRelease(caller string, id uint64) string {
	tag := d.before.Tag(id)
	if tag == nil { // The same entry placed it.
		return fmt.Sprint("released tag ", id)
	}
	text := fmt.Sprintf("released %s on %s", advice.NameTag(tag), advice.NameTaggedElement(d.model, tag))
	if tag.Holder != caller {
		text += ", by override"
	}
	return text
}
