package soak

import "time"

// Method names an API method.
type Method string

// The methods that the operators call.
const (
	PlaceTag      Method = "PlaceTag"
	ReleaseTag    Method = "ReleaseTag"
	ListTags      Method = "ListTags"
	OperateSwitch Method = "OperateSwitch" // always a close
	SetMode       Method = "SetMode"       // always to automatic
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
	// ReusesKey marks a request whose Key belongs to an accepted write with another content.
	ReusesKey bool `json:"reuses_key,omitzero"`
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
}

func (c *Call) isAnswered() bool { return c.Outcome != Unknown && c.Outcome != NotLeader }

// mayTakeEffect reports whether c is a write that was accepted, or has an unknown outcome.
func (c *Call) mayTakeEffect() bool {
	return c.Method != ListTags && !c.DryRun && (c.Outcome == Accepted || c.Outcome == Unknown)
}

func (c *Call) isAcceptedList() bool { return c.Method == ListTags && c.Outcome == Accepted }

func (c *Call) findTag(name string) *ListedTag {
	for index := range c.Tags {
		if c.Tags[index].Tag == name {
			return &c.Tags[index]
		}
	}
	return nil
}
