// Package trace defines trace.jsonl, the record of a run that the plant, the
// test driver and an API client write and that the auditor reads. The format
// is described in docs/audit.md.
package trace

import (
	"cmp"
	"slices"
	"time"
)

// FileName is the name of the trace in a run's output directory.
const FileName = "trace.jsonl"

// Type is the `type` field of a record.
type Type string

// The record types, with the Record fields that each uses besides T.
const (
	TypeFault          Type = "fault"            // Bus
	TypeFaultCleared   Type = "fault_cleared"    // Bus
	TypeSwitch         Type = "switch"           // Switch, Position, Cause; with CauseCommand: Epoch, Plan, CommandT, Probe, Dead
	TypeLineTestFailed Type = "line_test_failed" // Switch, Epoch, Plan, CommandT (0 if the line has none), Probe; or Switch, Reclose
	TypeCloseRefused   Type = "close_refused"    // Switch, Epoch, Plan, Reason, Dead
	TypeLockout        Type = "lockout"          // Switch: a device with reclose_s will not reclose
	TypeRecloseBlock   Type = "reclose_block"    // Switch, Blocked
	TypeSource         Type = "source"           // Source, Live
	TypeBattery        Type = "battery"          // Switch, Empty
	TypeFailureStart   Type = "failure_start"    // Event, Replicas
	TypeFailureEnd     Type = "failure_end"      // Event, Replicas
	TypeQuery          Type = "query"            // SentT, Replica, Refused, Version, Switches
	TypePlan           Type = "plan"             // ID, State, Steps, Purpose
	TypeTagConfirmed   Type = "tag_confirmed"    // Bus, LiveLine
	TypeTagReleased    Type = "tag_released"     // Bus, LiveLine
	TypeRepairReported Type = "repair_reported"  // Bus: the API accepted the report of a repair, or with SentT, of a patrol at that time
	TypeTagLost        Type = "tag_lost"         // Bus: the API no longer knows a confirmed tag that nobody released
	TypeOperator       Type = "operator"         // Event, SentT, Refused, Version, ID of its plan: the final answer to an operator event's API write
	TypeOrder          Type = "order"            // ID, Bus, State, SentT: an order on the zone of Bus began or ended
	TypeAttested       Type = "attested"         // Bus, SentT: the API accepted a release by follow_advice
	TypeReportDelayed  Type = "report_delayed"   // Switch, SentT, Delay: its uplink delays an event report by over 0.5 s
	TypeReports        Type = "reports"          // Count: distinct controller event reports; the auditor sums them
	TypeProcesses      Type = "processes"        // Count: one host's peak process count; the auditor sums them
	TypeEnd            Type = "end"
)

// Position is a switch position, or Unknown in a query's answer.
type Position string

// The positions.
const (
	Open    Position = "open"
	Closed  Position = "closed"
	Unknown Position = "unknown"
)

// PositionOf returns Closed if closed is true, and otherwise Open.
func PositionOf(closed bool) Position {
	if closed {
		return Closed
	}
	return Open
}

// Cause is what moved a switch.
type Cause string

// The causes. CauseGrant is a controller acting alone, and CauseReclose protection's own close.
const (
	CauseProtection Cause = "protection"
	CauseGrant      Cause = "grant"
	CauseCommand    Cause = "command"
	CauseManual     Cause = "manual"
	CauseReclose    Cause = "reclose"
)

// RefusalReason is why an interlock stopped a close.
type RefusalReason string

// The reasons. A dead close is refused as ReasonLive if either side is live.
const (
	ReasonLive RefusalReason = "live" // both sides were live
	ReasonDead RefusalReason = "dead" // the close had no supply, or lost it
)

// PlanState is the state in which the client saw a plan.
type PlanState string

// The plan states. The client records PlanLost when an applied plan vanishes.
const (
	PlanProposed  PlanState = "proposed"
	PlanRunning   PlanState = "running"
	PlanApplied   PlanState = "applied"
	PlanFailed    PlanState = "failed"
	PlanCancelled PlanState = "cancelled"
	PlanLost      PlanState = "lost"
)

// The values of State in a record of type TypeOrder.
const (
	OrderOpen   PlanState = "open"
	OrderClosed PlanState = "closed"
)

// The values of Purpose that the auditor reads.
const (
	PurposeReturnToNormal = "return_to_normal"
	PurposeOperator       = "operator"
)

// SwitchPosition is one step of a plan, or one switch in a query's answer.
type SwitchPosition struct {
	Switch   string   `json:"switch"`
	Position Position `json:"position"`
}

// Record is one line of the trace. Times count from time 0, and are written
// as seconds. Elements are named by their ids in the network file.
type Record struct {
	T    time.Duration
	Type Type

	Bus      string
	LiveLine bool // the tag's kind is live_line

	Source string
	Live   bool

	Switch   string
	Position Position
	Cause    Cause
	Epoch    uint64
	Plan     string        // the plan's id
	CommandT time.Duration // when the mechanism started; with CauseGrant, set only for a `start` interlock
	Probe    bool          // a deliberate test for a temporary fault
	Dead     bool          // a close commanded as a dead close
	Reason   RefusalReason
	Reclose  bool // the line test was that of a reclose, so it has no command
	Blocked  bool
	Empty    bool

	Event    int   // index in the scenario's events
	Replicas []int // resolved indexes, for replica events

	SentT    time.Duration
	Replica  int
	Refused  bool
	Version  uint64
	Switches []SwitchPosition // written as an object, in this order

	ID    string
	State PlanState
	Steps []SwitchPosition
	// Purpose is the plan's purpose as the API names it, in lower case, or "" if it is unknown.
	Purpose string

	Count int
	Delay time.Duration
}

// Merge combines the records of several writers into one trace sorted by T.
// Records with equal T keep their order within a part, and the order of the
// parts. If any part has an end record, the result ends with exactly one, at
// the greatest T of all records.
func Merge(parts ...[]Record) []Record {
	merged := slices.Concat(parts...)
	slices.SortStableFunc(merged, func(a, b Record) int { return cmp.Compare(a.T, b.T) })
	recordCount := len(merged)
	if recordCount == 0 {
		return nil
	}
	end := Record{T: merged[recordCount-1].T, Type: TypeEnd}
	merged = slices.DeleteFunc(merged, func(r Record) bool { return r.Type == TypeEnd })
	if len(merged) < recordCount {
		merged = append(merged, end)
	}
	return merged
}
