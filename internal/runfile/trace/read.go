package trace

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"
	"time"
)

// Limits of Read. A query about 120,000 switches takes about 3 MB.
const (
	maxLineBytes    = 64 << 20
	maxProblemCount = 20
	maxSeconds      = 1e9
)

// The values of the `kind` field of a tag's record.
const (
	kindDoNotEnergize = "do_not_energize"
	kindLiveLine      = "live_line"
)

// FormatError lists the malformed lines of a trace.
type FormatError struct {
	Problems []string
}

// Error implements error.
func (e *FormatError) Error() string { return strings.Join(e.Problems, "\n") }

// ReadFile reads the trace at path, as Read does.
func ReadFile(path string) ([]Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return Read(file)
}

// Read decodes JSON lines in file order. It ignores a byte-order mark and blank
// lines. If lines are malformed, it returns the other records and a *FormatError.
// The Switches of a query are sorted by id.
func Read(input io.Reader) ([]Record, error) {
	var batch lineBatch
	scanner := bufio.NewScanner(input)
	scanner.Buffer(nil, maxLineBytes)
	lineNumber := 1
	for ; len(batch.problems) < maxProblemCount && scanner.Scan(); lineNumber++ {
		if line := bytes.TrimSpace(bytes.TrimPrefix(scanner.Bytes(), []byte("\ufeff"))); len(line) > 0 {
			batch.addLine(lineNumber, line)
		}
	}
	batch.decodeLines()
	records, problems := batch.records, batch.problems
	if err := scanner.Err(); errors.Is(err, bufio.ErrTooLong) {
		problems = append(problems, fmt.Sprintf("line %d: longer than the limit of %d bytes", lineNumber, maxLineBytes))
	} else if err != nil {
		return records, err
	}
	if len(problems) > 0 {
		return records, &FormatError{Problems: problems}
	}
	return records, nil
}

// wireRecord is the JSON form of Record. A pointer marks a required number or boolean.
type wireRecord struct {
	T        *float64            `json:"t"`
	Type     Type                `json:"type"`
	Bus      string              `json:"bus"`
	Switch   string              `json:"switch"`
	Position Position            `json:"position"`
	Cause    Cause               `json:"cause"`
	Epoch    *uint64             `json:"epoch"`
	Plan     planID              `json:"plan"`
	CommandT *float64            `json:"command_t"`
	Probe    bool                `json:"probe"`
	Dead     bool                `json:"dead"`
	Reason   RefusalReason       `json:"reason"`
	Event    *int                `json:"event"`
	Replicas []int               `json:"replicas"`
	SentT    *float64            `json:"sent_t"`
	Replica  int                 `json:"replica"`
	Refused  bool                `json:"refused"`
	Version  uint64              `json:"version"`
	Switches map[string]Position `json:"switches"`
	ID       planID              `json:"id"`
	State    PlanState           `json:"state"`
	Steps    []SwitchPosition    `json:"steps"`
	Purpose  string              `json:"purpose"`
	Count    int                 `json:"count"`
	DelayS   *float64            `json:"delay_s"`
	Kind     string              `json:"kind"`
	Reclose  bool                `json:"reclose"`
	Source   string              `json:"source"`
	Live     *bool               `json:"live"`
	Blocked  *bool               `json:"blocked"`
	Empty    *bool               `json:"empty"`
}

// planID accepts a JSON string or number.
type planID string

// UnmarshalJSON implements json.Unmarshaler.
func (id *planID) UnmarshalJSON(data []byte) error {
	if data[0] == '"' {
		return json.Unmarshal(data, (*string)(id))
	}
	return json.Unmarshal(data, (*json.Number)(id))
}

// UnmarshalJSON implements json.Unmarshaler with the trace's format.
func (r *Record) UnmarshalJSON(data []byte) error {
	var w wireRecord
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&w); err != nil {
		return err
	}
	if decoder.InputOffset() < int64(len(data)) {
		return fmt.Errorf("unexpected data after the object, at byte %d", decoder.InputOffset())
	}
	if err := w.validate(); err != nil {
		return err
	}
	*r = Record{
		T: convertSeconds(w.T), Type: w.Type, Bus: w.Bus,
		Switch: w.Switch, Position: w.Position, Cause: w.Cause, Plan: string(w.Plan), CommandT: convertSeconds(w.CommandT), Probe: w.Probe,
		Replicas: w.Replicas, SentT: convertSeconds(w.SentT), Replica: w.Replica, Refused: w.Refused, Version: w.Version,
		Dead: w.Dead, Reason: w.Reason, ID: string(w.ID), State: w.State, Purpose: w.Purpose, Count: w.Count,
		LiveLine: w.Kind == kindLiveLine, Reclose: w.Reclose, Source: w.Source, Delay: convertSeconds(w.DelayS),
		Live: isTrue(w.Live), Blocked: isTrue(w.Blocked), Empty: isTrue(w.Empty),
	}
	if w.Epoch != nil {
		r.Epoch = *w.Epoch
	}
	if w.Event != nil {
		r.Event = *w.Event
	}
	if w.Cause == CauseCommand && w.CommandT == nil {
		r.CommandT = r.T
	}
	if len(w.Steps) > 0 {
		r.Steps = w.Steps
	}
	r.Switches = slices.Grow(r.Switches, len(w.Switches))
	for id, position := range w.Switches {
		r.Switches = append(r.Switches, SwitchPosition{Switch: id, Position: position})
	}
	slices.SortFunc(r.Switches, func(a, b SwitchPosition) int { return strings.Compare(a.Switch, b.Switch) })
	return nil
}

func isTrue(value *bool) bool { return value != nil && *value }

func convertSeconds(seconds *float64) time.Duration {
	if seconds == nil {
		return 0
	}
	return time.Duration(math.Round(*seconds * float64(time.Second)))
}

func (w *wireRecord) validate() error {
	for _, seconds := range []*float64{w.T, w.CommandT, w.SentT, w.DelayS} {
		if seconds != nil && math.Abs(*seconds) > maxSeconds {
			return fmt.Errorf("time %g is beyond the limit of %g s", *seconds, maxSeconds)
		}
	}
	if err := requireField("t", w.T != nil); err != nil {
		return err
	}
	switch w.Type {
	case TypeFault, TypeFaultCleared, TypeTagConfirmed, TypeTagReleased, TypeTagLost, TypeRepairReported:
		return cmp.Or(requireField("bus", w.Bus != ""),
			requireOneOf("kind", cmp.Or(w.Kind, kindDoNotEnergize), kindDoNotEnergize, kindLiveLine))
	case TypeAttested:
		return cmp.Or(requireField("bus", w.Bus != ""), requireField("sent_t", w.SentT != nil))
	case TypeOrder:
		return cmp.Or(requireField("id", w.ID != ""), requireField("bus", w.Bus != ""),
			requireField("sent_t", w.SentT != nil), requireOneOf("state", w.State, OrderOpen, OrderClosed))
	case TypeLockout:
		return requireField("switch", w.Switch != "")
	case TypeReportDelayed:
		return cmp.Or(requireField("switch", w.Switch != ""), requireField("sent_t", w.SentT != nil),
			requireField("delay_s", w.DelayS != nil))
	case TypeRecloseBlock:
		return cmp.Or(requireField("switch", w.Switch != ""), requireField("blocked", w.Blocked != nil))
	case TypeBattery:
		return cmp.Or(requireField("switch", w.Switch != ""), requireField("empty", w.Empty != nil))
	case TypeSource:
		return cmp.Or(requireField("source", w.Source != ""), requireField("live", w.Live != nil))
	case TypeSwitch:
		return cmp.Or(requireField("switch", w.Switch != ""),
			requireOneOf("position", w.Position, Open, Closed),
			requireOneOf("cause", w.Cause, CauseProtection, CauseGrant, CauseCommand, CauseManual, CauseReclose),
			requireField("epoch", w.Cause != CauseCommand || w.Epoch != nil))
	case TypeLineTestFailed:
		return cmp.Or(requireField("switch", w.Switch != ""), requireField("epoch", w.Reclose || w.Epoch != nil))
	case TypeCloseRefused:
		return cmp.Or(requireField("switch", w.Switch != ""), requireField("epoch", w.Epoch != nil),
			requireOneOf("reason", w.Reason, ReasonLive, ReasonDead))
	case TypeFailureStart, TypeFailureEnd, TypeOperator:
		return requireField("event", w.Event != nil)
	case TypeQuery:
		for id, position := range w.Switches {
			if err := requireOneOf("position", position, Open, Closed, Unknown); err != nil {
				return fmt.Errorf("switch %q: %w", id, err)
			}
		}
		return requireField("sent_t", w.SentT != nil)
	case TypePlan:
		for i, step := range w.Steps {
			if err := requireOneOf("position", step.Position, Open, Closed); err != nil {
				return fmt.Errorf("steps[%d]: %w", i, err)
			}
		}
		return cmp.Or(requireField("id", w.ID != ""), requireField("state", w.State != ""))
	case TypeReports, TypeProcesses, TypeEnd:
		return nil
	}
	return fmt.Errorf("unknown record type %q", w.Type)
}

func requireField(name string, present bool) error {
	if present {
		return nil
	}
	return fmt.Errorf("field %q is missing", name)
}

func requireOneOf[T ~string](name string, value T, allowed ...T) error {
	if slices.Contains(allowed, value) {
		return nil
	}
	return fmt.Errorf("%s is %q, expected one of %q", name, value, slices.Clone(allowed))
}
