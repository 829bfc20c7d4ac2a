package audit

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"fenmark.example/fenmark/internal/runfile"
)

// Kind names the promise that a violation breaks.
type Kind string

// The kinds of the eight promises, in order, and one for a trace that cannot be checked.
const (
	CloseOntoFault    Kind = "close_onto_fault"
	Fencing           Kind = "fencing"
	Ratings           Kind = "ratings"
	AppliedMeansDone  Kind = "applied_means_done"
	NoMajorityNoClose Kind = "no_majority_no_close"
	TimeLimit         Kind = "time_limit"
	FreshOrRefused    Kind = "fresh_or_refused"
	ForbiddenMove     Kind = "forbidden_move"
	InvalidTrace      Kind = "invalid_trace"
)

var promises = []Kind{CloseOntoFault, Fencing, Ratings, AppliedMeansDone, NoMajorityNoClose, TimeLimit, FreshOrRefused, ForbiddenMove}

// GetPromise returns the number of the kind's promise, or 0 if it has none.
func (k Kind) GetPromise() int { return slices.Index(promises, k) + 1 }

// maxViolationsPerKind limits the length of Summary.Violations.
const maxViolationsPerKind = 1000

// violationClass has its own maxViolationsPerKind, so that delays and refusals displace no safety violation.
type violationClass struct {
	kind             Kind
	isDelayOrRefusal bool
}

// Violation is one broken promise.
type Violation struct {
	Kind Kind `json:"kind"`
	// Promise is the promise's number, from 1 to 8; 0 for InvalidTrace.
	Promise int     `json:"promise"`
	T       float64 `json:"t"`
	// Elements are the ids of the switches, buses, plans and other elements involved.
	Elements []string `json:"elements,omitempty"`
	Message  string   `json:"message"`
	// Label is UntestedSuspect or empty.
	Label string `json:"label,omitempty"`
}

// IsDelayOrRefusal reports that only a time limit was missed, or that too many queries were refused. Every other
// violation is one of safety.
func (v Violation) IsDelayOrRefusal() bool {
	return v.Kind == TimeLimit ||
		v.Kind == AppliedMeansDone && strings.Contains(v.Message, "not seen as applied within") ||
		v.Kind == FreshOrRefused && strings.Contains(v.Message, "outside failure transitions")
}

// String implements fmt.Stringer.
func (v Violation) String() string {
	if v.Promise == 0 {
		return fmt.Sprintf("t=%.3f %s: %s", v.T, v.Kind, v.Message)
	}
	return fmt.Sprintf("t=%.3f promise %d (%s): %s", v.T, v.Promise, v.Kind, v.Message)
}

// Distribution holds nearest-rank percentiles, in seconds. They are 0 if Count is 0.
type Distribution struct {
	Count int     `json:"count"`
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
	Max   float64 `json:"max"`
}

// Summary is the result of an audit, and the content of summary.json. Times are in seconds.
type Summary struct {
	Violations []Violation `json:"violations"`
	// ViolationsOmitted counts those beyond the first 1,000 of each kind. Its delays and refusals count apart.
	ViolationsOmitted int `json:"violations_omitted"`

	DurationS    float64 `json:"duration_s"`
	Faults       int     `json:"faults"`
	Reports      int     `json:"reports"`
	ProcessCount int     `json:"process_count"`

	IsolateS            Distribution `json:"isolate_s"`
	IsolateLocatedS     Distribution `json:"isolate_located_s"`
	RestoreS            Distribution `json:"restore_s"`
	RestoreFromLockoutS Distribution `json:"restore_from_lockout_s"`
	OutageS             Distribution `json:"outage_s"`
	TransferS           Distribution `json:"transfer_s"`
	// FaultsNotIsolated counts faults that tripped protection and were never enclosed.
	FaultsNotIsolated int `json:"faults_not_isolated"`
	// OutagesBlockedThroughout counts the healthy segments that RestoreS and TransferS leave out.
	OutagesBlockedThroughout int `json:"outages_blocked_throughout"`
	// MomentaryCount counts the sequences whose fault had gone at their end, or had blown a fuse.
	MomentaryCount int `json:"momentary_count"`
	// NeedlessOperations counts the moves by command or grant on the tripped parts during those sequences.
	NeedlessOperations int `json:"needless_operations"`
	// SearchesAbandoned counts the path searches that reached their limit. What they left open counts as not blocked.
	SearchesAbandoned int `json:"searches_abandoned"`

	RestoredKW                 float64 `json:"restored_kw"`
	UnrestoredKW               float64 `json:"unrestored_kw"`
	StrandedKW                 float64 `json:"stranded_kw"`
	UndecidableKW              float64 `json:"undecidable_kw"`
	FaultsEnergized            int     `json:"faults_energized"`
	ClosesRefused              int     `json:"closes_refused"`
	SwitchOperations           int     `json:"switch_operations"`
	LineTestsFailed            int     `json:"line_tests_failed"`
	CustomerMinutesInterrupted float64 `json:"customer_minutes_interrupted"`
	// AvoidableCustomerMinutes is the part of those in which a search that is told every fault finds a path.
	AvoidableCustomerMinutes float64 `json:"avoidable_customer_minutes"`

	Queries        int `json:"queries"`
	QueriesRefused int `json:"queries_refused"`
	// QueryS is the latency of answered queries.
	QueryS Distribution `json:"query_s"`
	// UnknownShare is the share of unknown among the states of operable switches, in all answers.
	UnknownShare float64 `json:"unknown_share"`

	// Stranded and Blocked divide the healthy segments that are dead at the end.
	Stranded []DeadSegment `json:"stranded,omitempty"`
	Blocked  []DeadSegment `json:"blocked,omitempty"`
	// Undecidable lists the stranded and the late outages that promise 1 has delayed, and Counterexamples their proofs.
	Undecidable     []UndecidableSegment `json:"undecidable,omitempty"`
	Counterexamples []Counterexample     `json:"counterexamples,omitempty"`

	// OutageSamples has one element for each sample of RestoreS and TransferS.
	OutageSamples []OutageSample `json:"-"`
	// OutageTimes holds the samples of OutageS, ascending.
	OutageTimes []time.Duration `json:"-"`
	// FaultSamples has one element for each fault on a live bus that tripped protection or was isolated.
	FaultSamples []FaultSample `json:"-"`

	violationCounts map[violationClass]int
	// ShownFaults leaves out those that only an unreported close by hand has shown.
	ShownFaults []ShownFault `json:"-"`
}

// ShownFault is a fault that the indications of the trip at ShownAt showed.
type ShownFault struct {
	Bus            string
	Start, ShownAt time.Duration
	// unshown holds the periods in which it had stopped being shown, behind a fuse that failed to open.
	unshown intervalSet
}

// IsShownAt reports whether the fault counts as shown at time t.
func (f ShownFault) IsShownAt(t time.Duration) bool { return t > f.ShownAt && !f.unshown.contains(t) }

// DeadSegment is a healthy segment that has no supply at the end of the run.
type DeadSegment struct {
	Segment string  `json:"segment"`
	KW      float64 `json:"kw"`
	LossT   float64 `json:"loss_t"`
	// Path lists the switches, from a live segment, through which a stranded segment could be supplied.
	Path      []string `json:"path,omitempty"`
	BlockedBy string   `json:"blocked_by,omitempty"`
	// RestorableS is how long the segment has waited while neither blocked nor undecidable.
	RestorableS float64 `json:"restorable_s,omitempty"`
	// Undecidable is the kind of history that forbids Path, if the segment is undecidable.
	Undecidable string `json:"undecidable,omitempty"`
	// AwaitsTagHolder: with UnprovedPosition, tags alone forbid every path, so only their holders can end the wait.
	AwaitsTagHolder bool `json:"awaits_tag_holder,omitempty"`
	// Label is UntestedSuspect or empty.
	Label string `json:"label,omitempty"`
}

// OutageSample is one segment's wait for supply.
type OutageSample struct {
	Segment    string  `json:"segment"`
	KW         float64 `json:"kw"`
	IsTransfer bool    `json:"transfer"`
	// FaultBus and FaultT describe the earliest fault of the trip. For a transfer, FaultT equals LossT.
	FaultBus string  `json:"fault_bus,omitempty"`
	FaultT   float64 `json:"fault_t"`
	// LossT is the time of the first trip, or of the open that interrupted the segment.
	LossT float64 `json:"loss_t"`
	// Switch, Plan and CommandT describe the restoring close. Switch is empty if there was none.
	Switch   string  `json:"switch,omitempty"`
	Plan     string  `json:"plan,omitempty"`
	CommandT float64 `json:"command_t"`
	// EndT is the time of the restoring close, or the end of the run.
	EndT     float64 `json:"end_t"`
	BlockedS float64 `json:"blocked_s"`
	// RestoreS equals EndT - LossT - BlockedS.
	RestoreS float64 `json:"restore_s"`
	// RestoreFromLockoutS is the part of RestoreS after the lockout, or after the last reclose if there was none.
	RestoreFromLockoutS float64 `json:"restore_from_lockout_s"`
}

// FaultSample is the isolation of one fault.
type FaultSample struct {
	Bus    string  `json:"bus"`
	FaultT float64 `json:"fault_t"`
	TripT  float64 `json:"trip_t"`
	// IsolateS is the time waited, if IsIsolated is false.
	IsolateS   float64 `json:"isolate_s"`
	IsIsolated bool    `json:"isolated"`
	IsShown    bool    `json:"shown"`
	IsLocated  bool    `json:"located"`
	IsSingle   bool    `json:"single"`
}

// WriteFile writes summary.json in directory.
func (s *Summary) WriteFile(directory string) error {
	data, err := json.MarshalIndent(s, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, runfile.SummaryFileName), append(data, '\n'), 0o644)
}

func (s *Summary) addViolation(kind Kind, t time.Duration, elements []string, format string, arguments ...any) {
	s.addLabelledViolation(kind, "", t, elements, format, arguments...)
}

func (s *Summary) addLabelledViolation(kind Kind, label string, t time.Duration, elements []string, format string, arguments ...any) {
	if s.violationCounts == nil {
		s.violationCounts = map[violationClass]int{}
	}
	v := Violation{kind, kind.GetPromise(), t.Seconds(), elements, fmt.Sprintf(format, arguments...), label}
	class := violationClass{kind, v.IsDelayOrRefusal()}
	if s.violationCounts[class]++; s.violationCounts[class] > maxViolationsPerKind {
		s.ViolationsOmitted++
		return
	}
	s.Violations = append(s.Violations, v)
}

// summarize sorts samples in place.
func summarize(samples []time.Duration) Distribution {
	count := len(samples)
	if count == 0 {
		return Distribution{}
	}
	slices.Sort(samples)
	getPercentile := func(percent int) float64 { return samples[(percent*count+99)/100-1].Seconds() }
	return Distribution{Count: count, P50: getPercentile(50), P99: getPercentile(99), Max: getPercentile(100)}
}
