package grid

import (
	"math"
	"regexp"
	"slices"

	"fenmark.example/fenmark/internal/util/input"
)

// Format is the value of a network file's `format` field.
const Format = "fenmark-network/1"

// DefaultMinVoltagePU applies when a file has no `min_voltage_pu`.
const DefaultMinVoltagePU = 0.92

// DefaultMaxVoltagePU applies when a file has no `max_voltage_pu`.
const DefaultMaxVoltagePU = 1.1

// Network is the network file. A zero or nil optional field takes its default;
// a zero rating is unlimited.
type Network struct {
	Format       string         `json:"format" input:"required"`
	Name         string         `json:"name,omitzero"`
	MinVoltagePU *float64       `json:"min_voltage_pu,omitzero"`
	MaxVoltagePU *float64       `json:"max_voltage_pu,omitzero"`
	Sources      []SourceRecord `json:"sources" input:"required"`
	Feeders      []FeederRecord `json:"feeders"`
	Buses        []BusRecord    `json:"buses" input:"required"`
	Lines        []LineRecord   `json:"lines"`
	Switches     []SwitchRecord `json:"switches"`
}

// SourceRecord is one element of `sources`.
type SourceRecord struct {
	ID         string  `json:"id"`
	Bus        string  `json:"bus"`
	Substation string  `json:"substation,omitzero"`
	KV         float64 `json:"kv"`
	VoltagePU  float64 `json:"voltage_pu,omitzero" input:"positive"`
	RatingKVA  float64 `json:"rating_kva,omitzero" input:"positive"`
	ROhm       float64 `json:"r_ohm,omitzero"`
	XOhm       float64 `json:"x_ohm,omitzero"`
	NoLoadKW   float64 `json:"no_load_kw,omitzero"`
	SourcePhaseFields
}

// FeederRecord is one element of `feeders`.
type FeederRecord struct {
	ID        string  `json:"id"`
	Breaker   string  `json:"breaker"`
	RatingKVA float64 `json:"rating_kva,omitzero" input:"positive"`
}

// BusRecord is one element of `buses`.
type BusRecord struct {
	ID        string   `json:"id"`
	KW        float64  `json:"kw,omitzero"`
	KVAR      float64  `json:"kvar,omitzero"`
	GenKW     float64  `json:"gen_kw,omitzero"`
	GenKVAR   float64  `json:"gen_kvar,omitzero"`
	Customers int      `json:"customers,omitzero"`
	Priority  *float64 `json:"priority,omitzero"`
	X         *float64 `json:"x,omitzero"`
	Y         *float64 `json:"y,omitzero"`
	BusPhaseFields
}

// LineRecord is one element of `lines`.
type LineRecord struct {
	ID      string  `json:"id"`
	From    string  `json:"from"`
	To      string  `json:"to"`
	ROhm    float64 `json:"r_ohm" input:"required"`
	XOhm    float64 `json:"x_ohm" input:"required"`
	BMicroS float64 `json:"b_us,omitzero"`
	Ratio   float64 `json:"ratio,omitzero" input:"positive"`
	RatingA float64 `json:"rating_a,omitzero" input:"positive"`
	LinePhaseFields
}

// SwitchRecord is one element of `switches`.
type SwitchRecord struct {
	ID           string   `json:"id"`
	Kind         string   `json:"kind,omitzero"`
	From         string   `json:"from"`
	To           string   `json:"to"`
	NormallyOpen bool     `json:"normally_open,omitzero"`
	RatingA      float64  `json:"rating_a,omitzero" input:"positive"`
	LineTest     *bool    `json:"line_test,omitzero"`
	Remote       *bool    `json:"remote,omitzero"`
	OpenMS       *float64 `json:"open_ms,omitzero"`
	CloseMS      *float64 `json:"close_ms,omitzero"`

	RecloseS     []float64 `json:"reclose_s,omitempty"`
	ResetS       float64   `json:"reset_s,omitzero" input:"positive"`
	FuseSaving   bool      `json:"fuse_saving,omitzero"`
	Indicator    string    `json:"indicator,omitzero"`
	LatchedFlags bool      `json:"latched_flags,omitzero"`
	Interlock    string    `json:"interlock,omitzero"`
	BatteryS     float64   `json:"battery_s,omitzero" input:"positive"`
	Conductors
}

var kindNames = []string{Sectionalizer: "sectionalizer", Recloser: "recloser", Breaker: "breaker", Fuse: "fuse"}

// String returns the kind as the network file spells it.
func (k SwitchKind) String() string { return kindNames[k] }

// Load reads and validates a network file. The error is an *input.Error.
func Load(path string) (*Model, error) {
	data, err := input.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return Parse(path, data)
}

var importablePattern = regexp.MustCompile(`(?im)"pandapowerNet"|"DataFrame"|^\s*mpc\.\w+\s*=`)

// IsImportable reports whether text looks like a pandapower file or a MATPOWER case.
func IsImportable(text []byte) bool { return importablePattern.Match(text) }

// Parse validates the contents of a network file; name prefixes its problems.
func Parse(name string, data []byte) (*Model, error) {
	problems := &input.Error{File: name}
	var network Network
	isDecoded := problems.DecodeJSON(data, &network)
	if network.Format == "" && IsImportable(data) {
		return nil, input.Errorf(name, "this is a pandapower or MATPOWER file; convert it with `fenmark import FILE -o network.json`")
	}
	if !isDecoded {
		return nil, problems
	}
	return buildModel(&network, problems)
}

// Build validates the network and indexes it. An empty Format is accepted.
func (n *Network) Build() (*Model, error) {
	return buildModel(n, &input.Error{File: "network"})
}

// Marshal returns the network file, one element a line.
func (n *Network) Marshal() []byte {
	network := *n
	network.Format = Format
	return input.EncodeJSON(&network)
}

// Network returns a new file representation that builds an equal model.
func (m *Model) Network() *Network {
	n := &Network{Format: Format, Name: m.Name, MinVoltagePU: new(m.MinVoltagePU)}
	n.MaxVoltagePU = omitDefault(m.MaxVoltagePU, DefaultMaxVoltagePU)
	n.Buses, n.Lines = slices.Grow(n.Buses, len(m.Buses)), slices.Grow(n.Lines, len(m.Lines))
	n.Switches = slices.Grow(n.Switches, len(m.Switches))
	for _, s := range m.Sources {
		n.Sources = append(n.Sources, SourceRecord{
			ID: s.ID, Bus: m.Buses[s.Bus].ID, Substation: m.Substations[s.Substation].ID, KV: s.KV,
			VoltagePU: s.VoltagePU, RatingKVA: encodeRating(s.RatingKVA), ROhm: s.ROhm, XOhm: s.XOhm, NoLoadKW: s.NoLoadKW,
		})
	}
	for _, f := range m.Feeders {
		n.Feeders = append(n.Feeders, FeederRecord{ID: f.ID, Breaker: m.Switches[f.Breaker].ID, RatingKVA: encodeRating(f.RatingKVA)})
	}
	for _, b := range m.Buses {
		record := BusRecord{
			ID: b.ID, KW: b.KW, KVAR: b.KVAR, GenKW: b.GenKW, GenKVAR: b.GenKVAR,
			Customers: b.Customers, Priority: omitDefault(b.Priority, 1),
		}
		if listed := b.listedPower; listed != nil {
			record.KW, record.KVAR, record.GenKW, record.GenKVAR = listed[0], listed[1], listed[2], listed[3]
		}
		if b.HasCoordinates {
			record.X, record.Y = new(b.X), new(b.Y)
		}
		n.Buses = append(n.Buses, record)
	}
	for _, l := range m.Lines {
		n.Lines = append(n.Lines, LineRecord{
			ID: l.ID, From: m.Buses[l.Buses[From]].ID, To: m.Buses[l.Buses[To]].ID,
			ROhm: l.ROhm, XOhm: l.XOhm, BMicroS: l.BMicroS, Ratio: applyDefault(omitDefault(l.Ratio, 1), 0), RatingA: encodeRating(l.RatingA),
		})
	}
	for _, s := range m.Switches {
		record := SwitchRecord{
			ID: s.ID, Kind: s.Kind.String(), From: m.Buses[s.Buses[From]].ID, To: m.Buses[s.Buses[To]].ID,
			NormallyOpen: s.NormallyOpen, RatingA: encodeRating(s.RatingA),
			LineTest: omitDefault(s.LineTest, true), Remote: omitDefault(s.Remote, s.Kind != Fuse),
			OpenMS: s.OpenMS, CloseMS: s.CloseMS,
		}
		s.encodeInto(&record)
		n.Switches = append(n.Switches, record)
	}
	if m.Phases != nil {
		m.Phases.encodeInto(n)
	}
	return n
}

func encodeRating(rating float64) float64 {
	if math.IsInf(rating, 1) {
		return 0
	}
	return rating
}

func omitDefault[T comparable](value, defaultValue T) *T {
	if value == defaultValue {
		return nil
	}
	return new(value)
}

func applyDefault[T any](value *T, defaultValue T) T {
	if value == nil {
		return defaultValue
	}
	return *value
}
