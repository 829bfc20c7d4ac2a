package grid

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"fenmark.example/fenmark/internal/util/input"
)

const (
	// MaxDeadTimeCount bounds the length of `reclose_s`.
	MaxDeadTimeCount = 4
	// DefaultResetS applies when a switch has no `reset_s`.
	DefaultResetS = 30

	// maxSequenceS, one hour, bounds each dead time and `reset_s`.
	maxSequenceS = 3600
	// maxBatteryS, about a year, bounds `battery_s`.
	maxBatteryS = 3.2e7
)

// Indicator is the `indicator` field of a switch.
type Indicator uint8

// The kinds of fault passage indicator.
const (
	IndicatorDirectional Indicator = iota
	IndicatorUndirected            // flags passage with no direction
	IndicatorNone
)

var indicatorNames = []string{
	IndicatorDirectional: "directional", IndicatorUndirected: "undirected", IndicatorNone: "none",
}

// String returns the indicator as the network file spells it.
func (i Indicator) String() string { return indicatorNames[i] }

// Interlock is the `interlock` field of a switch.
type Interlock uint8

// The kinds of voltage interlock.
const (
	InterlockContinuous Interlock = iota // aborts a move if a voltage changes during its travel
	InterlockStart                       // checks the voltages at the start of a move, and then completes it
)

var interlockNames = []string{InterlockContinuous: "continuous", InterlockStart: "start"}

// String returns the interlock as the network file spells it.
func (i Interlock) String() string { return interlockNames[i] }

// Equipment holds a switch's reclosing settings, indicator, interlock and battery.
type Equipment struct {
	// RecloseS holds the dead time before each reclose, or is nil.
	RecloseS []float64
	// ResetS is how long the switch must stay closed to end a reclosing sequence.
	ResetS     float64
	FuseSaving bool
	Indicator  Indicator
	// LatchedFlags means that one flag of the indicator can stand for two trips that come together.
	LatchedFlags bool
	Interlock    Interlock
	// BatteryS is how long the cabinet runs with both sides dead, or 0 for no limit.
	BatteryS float64
}

// HasReclosing reports whether the switch closes by itself after a trip.
func (e *Equipment) HasReclosing() bool { return len(e.RecloseS) > 0 }

// ListDeadTimes returns `reclose_s`.
func (e *Equipment) ListDeadTimes() (deadTimes []time.Duration) {
	for _, seconds := range e.RecloseS {
		deadTimes = append(deadTimes, convertSeconds(seconds))
	}
	return deadTimes
}

// GetResetTime returns `reset_s`.
func (e *Equipment) GetResetTime() time.Duration { return convertSeconds(e.ResetS) }

// GetBatteryTime returns `battery_s`, or 0 for an unlimited battery.
func (e *Equipment) GetBatteryTime() time.Duration { return convertSeconds(e.BatteryS) }

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(math.Round(seconds * float64(time.Second)))
}

// resolveKeyword returns the index of value in names, or 0 if value is empty or invalid.
func (b *builder) resolveKeyword(e element, field, value string, names []string) int {
	index := slices.Index(names, input.NormalizeKeyword(cmp.Or(value, names[0])))
	if index < 0 {
		b.problems.Addf("%v: %s is %.80q, expected one of: %s", e, field, value, strings.Join(names, ", "))
	}
	return max(index, 0)
}

// addEquipment sets s.Equipment from r, and checks it against the other fields of s.
func (b *builder) addEquipment(e element, r *SwitchRecord, s *Switch) {
	s.Equipment = Equipment{
		ResetS:       b.checkRange(e, "reset_s", cmp.Or(r.ResetS, DefaultResetS), 0.001, maxSequenceS),
		FuseSaving:   r.FuseSaving,
		Indicator:    Indicator(b.resolveKeyword(e, "indicator", r.Indicator, indicatorNames)),
		Interlock:    Interlock(b.resolveKeyword(e, "interlock", r.Interlock, interlockNames)),
		BatteryS:     r.BatteryS,
		LatchedFlags: r.LatchedFlags,
	}
	if r.BatteryS != 0 {
		b.checkRange(e, "battery_s", r.BatteryS, 0.001, maxBatteryS)
	}
	if len(r.RecloseS) > MaxDeadTimeCount {
		b.problems.Addf("%v: reclose_s has %d dead times, expected at most %d", e, len(r.RecloseS), MaxDeadTimeCount)
	}
	for _, seconds := range r.RecloseS {
		s.RecloseS = append(s.RecloseS, b.checkRange(e, "reclose_s", seconds, 0, maxSequenceS))
	}
	if (s.HasReclosing() || s.FuseSaving || s.ResetS != DefaultResetS) && (!s.IsProtective() || !s.Remote) {
		b.problems.Addf("%v: reclose_s, reset_s and fuse_saving apply only to a breaker or recloser with a controller", e)
	}
	if s.Interlock == InterlockStart && s.LineTest {
		b.problems.Addf(`%v: interlock is "start", which requires "line_test": false`, e)
	}
	if s.Kind == Fuse && s.Remote {
		b.problems.Addf("%v: remote is true, but a fuse has no controller", e)
	}
	if s.Kind == Fuse && s.NormallyOpen {
		b.problems.Addf("%v: normally_open is true, but a fuse is normally closed", e)
	}
}

// encodeInto sets the fields of record that differ from their defaults.
func (e *Equipment) encodeInto(record *SwitchRecord) {
	record.RecloseS, record.FuseSaving, record.BatteryS = slices.Clone(e.RecloseS), e.FuseSaving, e.BatteryS
	record.LatchedFlags = e.LatchedFlags
	if e.ResetS != DefaultResetS {
		record.ResetS = e.ResetS
	}
	if e.Indicator != IndicatorDirectional {
		record.Indicator = e.Indicator.String()
	}
	if e.Interlock != InterlockContinuous {
		record.Interlock = e.Interlock.String()
	}
}
