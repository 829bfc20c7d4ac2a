package soak

import (
	"time"

	"fenmark.example/fenmark/internal/runfile/trace"
)

// Method names an API method.
type Method string

// The methods that the operators call.
const (
	PlaceTag          Method = "PlaceTag"
	ReleaseTag        Method = "ReleaseTag"
	ListTags          Method = "ListTags"
	OperateSwitch     Method = "OperateSwitch"
	MarkSwitch        Method = "MarkSwitch" // always of a position
	ReleaseHold       Method = "ReleaseHold"
	ReturnToNormal    Method = "ReturnToNormal"
	SetMode           Method = "SetMode"
	SetClosingStopped Method = "SetClosingStopped"
	GetSettings       Method = "GetSettings"
	ListPlans         Method = "ListPlans"
	DecidePlan        Method = "DecidePlan" // always an approval
)

// Outcome is what the caller learned from one attempt.
type Outcome string

// The outcomes. Any other refusal is recorded under the name of its code.
const (
	Accepted Outcome = "accepted"
	// Unknown is a timeout, a broken connection or OUTCOME_UNKNOWN. The write may take effect at any later time.
	Unknown Outcome = "unknown"
	// NotLeader promises that the attempt had no effect.
	NotLeader Outcome = "CODE_NOT_LEADER"
	NotFound  Outcome = "CODE_NOT_FOUND"
	Forbidden Outcome = "CODE_FORBIDDEN"
	Unsafe    Outcome = "CODE_UNSAFE"
	Invalid   Outcome = "CODE_INVALID"
	// Cancelled promises that no attempt with the key has had an effect, or ever will.
	Cancelled Outcome = "cancelled"
	// Stale is the refusal of a read by a replica that cannot prove its view.
	Stale Outcome = "CODE_STALE"
	// Unauthenticated is the rejection of a token. The operators' tokens are always valid.
	Unauthenticated Outcome = "unauthenticated"
)

// Request is the content of a call. All attempts at one write have the same Request.
type Request struct {
	Method Method `json:"method"`
	// Key is the idempotency key, unique in the history unless ReusesKey is set.
	Key string `json:"key,omitzero"`
	// Tag names the tag that is placed or released: the Key of its placement, which is also its reason.
	Tag      string `json:"tag,omitzero"`
	TagID    uint64 `json:"tag_id,omitzero"`
	Bus      string `json:"bus,omitzero"`
	Switch   string `json:"switch,omitzero"`
	Override bool   `json:"override,omitzero"`
	DryRun   bool   `json:"dry_run,omitzero"`
	Feeder   string `json:"feeder,omitzero"`
	// IsLiveLine is the kind of a tag on a bus.
	IsLiveLine bool `json:"live_line,omitzero"`
	// IsOpen is the position of a move or a mark.
	IsOpen bool `json:"open,omitzero"`
	// ReusesKey marks a request whose Key belongs to an accepted write with another content.
	ReusesKey bool `json:"reuses_key,omitzero"`
	// IsCancellation marks an attempt that was sent as a CancelWrite of Key.
	IsCancellation bool    `json:"cancellation,omitzero"`
	Setting        Setting `json:"setting,omitzero"`
	// Plan is the plan to approve, as the operator saw it.
	Plan *ProposedPlan `json:"plan,omitzero"`
	// AfterVersion limits ListPlans to the plans that changed after it.
	AfterVersion uint64 `json:"after_version,omitzero"`
}

// Scope identifies a setting. The zero value is the system's mode.
type Scope struct {
	Feeder     string `json:"feeder,omitzero"`
	Substation string `json:"substation,omitzero"`
	// IsClosing selects the stop of automatic closing instead of a mode.
	IsClosing bool `json:"closing,omitzero"`
}

// Setting is a value that was written or read: a scenario's keyword for a mode, or valueStopped.
type Setting struct {
	Scope
	Value string `json:"value"`
}

// The values of a Setting. Each scope starts as valueAutomatic.
const (
	valueAutomatic  = "automatic"
	valueAdvisory   = "advisory"
	valueSupplyOnly = "supply_only"
	valueDisabled   = "disabled"
	valueStopped    = "stopped"
)

// ProposedPlan is a plan that ListPlans showed as waiting for approval.
type ProposedPlan struct {
	ID      uint64                 `json:"id"`
	Version uint64                 `json:"version"`
	Steps   []trace.SwitchPosition `json:"steps"`
}

// ListedTag is one element of an answer to ListTags.
type ListedTag struct {
	Tag       string `json:"tag"`
	ID        uint64 `json:"id"`
	Holder    string `json:"holder"`
	Bus       string `json:"bus,omitzero"`
	Switch    string `json:"switch,omitzero"`
	Confirmed bool   `json:"confirmed,omitzero"`
}

// Call is one attempt at one replica, and one line of the history. Times count from time 0.
type Call struct {
	Caller   string        `json:"caller"`
	Replica  int           `json:"replica"`
	Sent     time.Duration `json:"sent_ns"`
	Returned time.Duration `json:"returned_ns"`
	Request
	Outcome Outcome     `json:"outcome"`
	Error   string      `json:"error,omitzero"`
	Version uint64      `json:"version,omitzero"`
	ID      uint64      `json:"id,omitzero"`
	Tags    []ListedTag `json:"tags,omitempty"`
	// IsUnacknowledged marks a list that rests on unacknowledged writes. It must still hold every confirmed tag.
	IsUnacknowledged bool `json:"unacknowledged,omitzero"`
	// IsTakeover marks the stop of closing that a takeover makes. Every tag must be confirmed again after its Version.
	IsTakeover bool `json:"takeover,omitzero"`
	// Settings holds those that are not valueAutomatic.
	Settings []Setting      `json:"settings,omitempty"`
	Plans    []ProposedPlan `json:"plans,omitempty"`
}

func (c *Call) isAnswered() bool {
	return c.Outcome != Unknown && c.Outcome != NotLeader && c.Outcome != Stale
}

// isStaleRead reports whether r is a read that any replica may answer, up to maxStaleness late.
func (r *Request) isStaleRead() bool { return r.Method == GetSettings || r.Method == ListPlans }

func (r *Request) isWrite() bool { return r.Method != ListTags && !r.isStaleRead() }

// mayTakeEffect reports whether c is a write that was accepted, or has an unknown outcome.
func (c *Call) mayTakeEffect() bool {
	return c.isWrite() && !c.DryRun && (c.Outcome == Accepted || c.Outcome == Unknown)
}

func (c *Call) isAcceptedList() bool { return c.Method == ListTags && c.Outcome == Accepted }

// markUnacknowledged gives a list an unknown outcome, since the loss of one disk may undo its latest writes.
func (c *Call) markUnacknowledged() {
	c.IsUnacknowledged, c.Outcome, c.Version = true, Unknown, 0
}

func (c *Call) findTag(name string) *ListedTag {
	for index := range c.Tags {
		if c.Tags[index].Tag == name {
			return &c.Tags[index]
		}
	}
	return nil
}
