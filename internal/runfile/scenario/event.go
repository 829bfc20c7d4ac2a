package scenario

import (
	"errors"
	"strconv"
	"strings"

	"fenmark.example/fenmark/internal/grid"
)

// The values of Event.Type.
const (
	Fault            = "fault"
	Repair           = "repair"
	RadioDown        = "radio_down"
	UplinkDown       = "uplink_down"
	RadioDelay       = "radio_delay"
	RadioReplay      = "radio_replay"
	ControllerKill   = "controller_kill"
	ControllerPause  = "controller_pause"
	SwitchStuck      = "switch_stuck"
	SwitchLocal      = "switch_local"
	ManualSwitch     = "manual_switch"
	IndicatorFail    = "indicator_fail"
	ReplicaKill      = "replica_kill"
	ReplicaPause     = "replica_pause"
	ReplicaPartition = "replica_partition"
	ReplicaDiskFull  = "replica_disk_full"
	ReplicaFieldDown = "replica_field_down"
	ReplicaDiskSlow  = "replica_disk_slow"
	ReplicaDelay     = "replica_delay"
	ClockSkew        = "clock_skew"
	CabinetReplace   = "cabinet_replace"
	ModelEdit        = "model_edit"
	LoadChange       = "load_change"
	Tag              = "tag"
	SourceLoss       = "source_loss"
	ProtectionFail   = "protection_fail"
	Operator         = "operator"
)

// The values of Event.Direction: up and down for uplinks, out and in for replicas.
const (
	DirectionBoth = "both"
	DirectionUp   = "up"
	DirectionDown = "down"
	DirectionOut  = "out"
	DirectionIn   = "in"
)

// The values of Event.Disk.
const (
	DiskKept    = "kept"
	DiskEmpty   = "empty"
	DiskOld     = "old"
	DiskCorrupt = "corrupt"
	DiskTorn    = "torn"
)

// The values of Event.Mode for IndicatorFail.
const (
	ModeMiss  = "miss"
	ModeFalse = "false"
)

// The values of Event.Mode for ActionSetProbing.
const (
	ModeOn  = "on"
	ModeOff = "off"
)

// The values of Event.Kind for Tag. An empty Kind means TagDoNotEnergize.
const (
	TagDoNotEnergize = "do_not_energize"
	TagLiveLine      = "live_line"
)

// The values of Event.Position and Trigger.Position.
const (
	PositionOpen   = "open"
	PositionClosed = "closed"
)

// The values of Event.Action, each one API write.
const (
	ActionSetMode        = "set_mode"
	ActionStopClosing    = "stop_closing"
	ActionResumeClosing  = "resume_closing"
	ActionOperateSwitch  = "operate_switch"
	ActionTagSwitch      = "tag_switch"
	ActionOpenOrder      = "open_order"
	ActionApprovePlan    = "approve_plan"
	ActionRejectPlan     = "reject_plan"
	ActionAbortPlan      = "abort_plan"
	ActionProbeSegment   = "probe_segment"
	ActionReleaseHold    = "release_hold"
	ActionReportRepair   = "report_repair"
	ActionReturnToNormal = "return_to_normal"
	ActionSetForecast    = "set_forecast"
	ActionSetAllowance   = "set_allowance"
	ActionSetProbing     = "set_probing"
	ActionMarkSwitch     = "mark_switch"
	// ActionFollowAdvice makes the writes that the list of outages names.
	ActionFollowAdvice = "follow_advice"
)

// Event is one element of `events`. eventRules says which fields each type takes.
// Validation lowers the case of keywords, and fills in Direction and Disk.
type Event struct {
	AtS   float64  `json:"at_s" input:"required"`
	After *Trigger `json:"after,omitzero"`
	Type  string   `json:"type"`

	Action     string            `json:"action,omitzero"`
	Bus        string            `json:"bus,omitzero"`
	Feeder     string            `json:"feeder,omitzero"`
	Switches   []string          `json:"switches,omitempty"`
	Sources    []string          `json:"sources,omitempty"`
	Substation string            `json:"substation,omitzero"`
	Replicas   []ReplicaSelector `json:"replicas,omitempty"`
	Direction  string            `json:"direction,omitzero"`
	Disk       string            `json:"disk,omitzero"`
	Mode       string            `json:"mode,omitzero"`
	Kind       string            `json:"kind,omitzero"`
	Position   string            `json:"position,omitzero"`
	DelayS     float64           `json:"delay_s,omitzero"`
	Factor     float64           `json:"factor,omitzero"`
	DriftPPM   float64           `json:"drift_ppm,omitzero"`
	JumpS      float64           `json:"jump_s,omitzero"`
	SyncMS     float64           `json:"sync_ms,omitzero"`

	// ClearsAfter, unless 0, is the number of trips and failed reclose tests after which a Fault vanishes.
	ClearsAfter int `json:"clears_after,omitzero" input:"positive"`
	// Loss is nil unless the file gives it. GetLoss applies the default.
	Loss *float64 `json:"loss,omitzero"`
	// KW is the allowance that ActionSetAllowance sets, or nil to clear it.
	KW *float64 `json:"kw,omitzero"`
	// ClockStopped makes a ReplicaPause a suspend: the monotonic clock does not advance during it.
	ClockStopped bool `json:"clock_stopped,omitzero"`

	// ForS is 0 if the event lasts to the end of the run.
	ForS float64 `json:"for_s,omitzero" input:"positive"`
}

// Trigger makes Event.AtS count from the first move of a switch to a position.
type Trigger struct {
	Switch   string `json:"switch"`
	Position string `json:"position"`
}

// ReplicaSelector is a replica's index from 0, Leader, Follower or LeaderSite.
type ReplicaSelector int

// The selectors that are resolved when the event starts.
const (
	Leader   ReplicaSelector = -1
	Follower ReplicaSelector = -2
	// LeaderSite selects every replica of the leader's site.
	LeaderSite ReplicaSelector = -3
)

// DecodeScalar implements input.Scalar.
func (r *ReplicaSelector) DecodeScalar(text string) error {
	switch index, err := strconv.ParseFloat(text, 64); {
	case strings.EqualFold(text, "leader"):
		*r = Leader
	case strings.EqualFold(text, "follower"):
		*r = Follower
	case strings.EqualFold(text, "leader_site"):
		*r = LeaderSite
	case err == nil && index >= 0 && index == float64(int32(index)):
		*r = ReplicaSelector(index)
	default:
		return errors.New(`expected an index from 0, "leader", "follower" or "leader_site"`)
	}
	return nil
}

// MarshalJSON writes the selector as the file spells it.
func (r ReplicaSelector) MarshalJSON() ([]byte, error) {
	switch r {
	case Leader:
		return []byte(`"leader"`), nil
	case Follower:
		return []byte(`"follower"`), nil
	case LeaderSite:
		return []byte(`"leader_site"`), nil
	}
	return strconv.AppendInt(nil, int64(r), 10), nil
}

// GetLoss returns the fraction of field datagrams that a ReplicaFieldDown event drops.
func (e *Event) GetLoss() float64 {
	if e.Loss == nil {
		return 1
	}
	return *e.Loss
}

// ResolveSwitches returns the switches that a validated event lists, or else
// those of its substation. The caller must not modify the result.
func (e *Event) ResolveSwitches(model *grid.Model) []grid.SwitchIndex {
	if e.Substation != "" {
		return model.Substations[model.SubstationByID[e.Substation]].Switches
	}
	switches := make([]grid.SwitchIndex, len(e.Switches))
	for index, id := range e.Switches {
		switches[index] = model.SwitchByID[id]
	}
	return switches
}

// ResolveSources returns the sources that a validated event lists, or else
// those of its substation. The caller must not modify the result.
func (e *Event) ResolveSources(model *grid.Model) []grid.SourceIndex {
	if e.Substation != "" {
		return model.Substations[model.SubstationByID[e.Substation]].Sources
	}
	sources := make([]grid.SourceIndex, len(e.Sources))
	for index, id := range e.Sources {
		sources[index] = model.SourceByID[id]
	}
	return sources
}

// The modes of a ModelEdit event.
const (
	ModeLateral   = "lateral"
	ModeSplit     = "split"
	ModeRemoveTie = "remove_tie"
)
