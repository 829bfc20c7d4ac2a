package cluster

import (
	"cmp"
	"fmt"
	"maps"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/switchio"
	"fenmark.example/fenmark/internal/util/input"
)

// ConfigFormat is the value of Config.Format.
const ConfigFormat = "fenmark-replica/1"

// MaxGateways is the number of gateways that a substation can have.
const MaxGateways = 2

const maxHistoryDays = 36_500

// Endpoints are the three addresses of a replica, each as host:port.
type Endpoints struct {
	API   string `json:"api,omitempty"`   // TCP: operators
	Peer  string `json:"peer,omitempty"`  // TCP: other replicas
	Field string `json:"field,omitempty"` // UDP: gateways
}

// NewEndpoints returns three consecutive ports on host, starting at basePort.
func NewEndpoints(host string, basePort int) Endpoints {
	formatAddress := func(offset int) string { return net.JoinHostPort(host, strconv.Itoa(basePort+offset)) }
	return Endpoints{API: formatAddress(0), Peer: formatAddress(1), Field: formatAddress(2)}
}

// Settings describe the utility to the supervisor. All replicas need the same.
type Settings struct {
	// CloseMS is the longest time that a switch takes to close.
	CloseMS float64 `json:"close_ms"`
	// SenseMS is the longest delay with which a switch senses a change.
	SenseMS float64 `json:"sense_ms"`
	// TripMS is the shortest time that protection takes to clear a fault.
	TripMS float64 `json:"trip_ms"`
	// PeakScale multiplies every load until a forecast is set.
	PeakScale      float64  `json:"peak_scale"`
	CollectorKbitS float64  `json:"collector_kbit_s"`
	ColdLoad       ColdLoad `json:"cold_load"`
	// CommandLifetimeS is how long after its admission a command may start, or 0 for 2 s.
	// SubstationCommandLifetimeS replaces it for the substations with those ids.
	CommandLifetimeS           float64            `json:"command_lifetime_s,omitzero" input:"positive"`
	SubstationCommandLifetimeS map[string]float64 `json:"substation_command_lifetime_s,omitempty"`
	// SourceLossDelayS is how long a source must be dead before automation acts on it, or nil for 5 s.
	SourceLossDelayS *float64 `json:"source_loss_delay_s,omitzero"`
	// These two are ignored. Stored configurations may hold them.
	SectionSize     int `json:"section_size,omitzero"`
	StormFaultCount int `json:"storm_fault_count,omitzero"`
}

// ColdLoad describes the extra load of a bus that has been dead.
type ColdLoad struct {
	Factor float64 `json:"factor"`
	RampS  float64 `json:"ramp_s"`
	HoldS  float64 `json:"hold_s"`
}

// DefaultSettings returns the reference conditions.
func DefaultSettings() Settings {
	return Settings{
		CloseMS: 400, SenseMS: 40, TripMS: 20, PeakScale: 1, CollectorKbitS: 256, ColdLoad: ColdLoad{Factor: 1.5, RampS: 1200, HoldS: 900},
	}
}

// Config is a replica's config.json, the one file that an administrator edits.
type Config struct {
	Format string `json:"format" input:"required"`
	Index  int    `json:"index" input:"required"`
	// Listen overrides the manifest's endpoints as the addresses to bind.
	Listen Endpoints `json:"listen"`
	// Peers overrides the addresses at which this replica dials the others, by
	// index. An empty string, or a shorter list, keeps the manifest's address.
	Peers []string `json:"peers,omitempty"`
	// Gateways maps a substation's id to the UDP address of its gateway, or to two
	// with a comma between them. Gateway serves the substations that are not listed.
	Gateway  string            `json:"gateway,omitempty"`
	Gateways map[string]string `json:"gateways,omitempty"`
	Settings Settings          `json:"settings"`
	// HistoryDays is the age at which events are deleted from the history. 0 keeps them all.
	HistoryDays int `json:"history_days,omitempty"`
	// SnapshotEntries, unless 0, replaces the number of log entries between two compactions.
	SnapshotEntries uint32 `json:"snapshot_entries,omitempty"`
}

// GetHistoryRetention returns HistoryDays as a duration.
func (c *Config) GetHistoryRetention() time.Duration { return time.Duration(c.HistoryDays) * day }

// GetGateway returns the gateway address of a substation, or "".
func (c *Config) GetGateway(substationID string) string {
	if address, ok := c.Gateways[substationID]; ok {
		return address
	}
	return c.Gateway
}

// LoadConfig reads the cluster directory's template of a replica's configuration.
func (d *Directory) LoadConfig() (*Config, error) {
	model, err := grid.Load(d.NetworkPath())
	if err != nil {
		return nil, err
	}
	return d.loadConfigForModel(model)
}

func (d *Directory) loadConfigForModel(model *grid.Model) (*Config, error) {
	latest, err := d.LoadModel()
	if err != nil {
		return nil, err
	}
	return loadConfig(filepath.Join(d.Path, configFile), model, appendSubstationIDs(nil, latest),
		len(d.Manifest.Replicas))
}

// loadConfig takes the first model, and the ids of the substations of later ones.
func loadConfig(path string, model *grid.Model, laterIDs []string, replicaCount int) (*Config, error) {
	data, err := input.ReadFile(path)
	if err != nil {
		return nil, err
	}
	config := &Config{Settings: DefaultSettings()}
	problems := &input.Error{File: path}
	if problems.DecodeJSON(data, config) {
		config.check(problems, model, replicaCount, laterIDs...)
	}
	return config, problems.Err()
}

func (c *Config) check(problems *input.Error, model *grid.Model, replicaCount int, laterIDs ...string) {
	substationIDs := appendSubstationIDs(slices.Clip(laterIDs), model)
	if c.Format != ConfigFormat {
		problems.Addf("format is %q, expected %q", c.Format, ConfigFormat)
	}
	if c.Index < 0 || c.Index >= replicaCount {
		problems.Addf("index is %d, expected 0 to %d", c.Index, replicaCount-1)
	}
	c.Listen.check(problems, "listen")
	if len(c.Peers) > replicaCount {
		problems.Addf("peers has %d entries, expected at most %d, one for each replica", len(c.Peers), replicaCount)
	}
	for index, address := range c.Peers {
		checkAddress(problems, fmt.Sprintf("peers[%d]", index), address)
	}
	checkGateways(problems, "gateway", c.Gateway)
	for _, id := range slices.Sorted(maps.Keys(c.Gateways)) {
		if !slices.Contains(substationIDs, id) {
			problems.Addf("gateways: the network has no substation %q", id)
		}
		checkGateways(problems, fmt.Sprintf("gateways[%q]", id), c.Gateways[id])
	}
	for _, substation := range model.Substations {
		if c.GetGateway(substation.ID) == "" {
			problems.Addf("substation %q has no gateway: set gateway, or list it in gateways", substation.ID)
		}
	}
	if c.HistoryDays < 0 || c.HistoryDays > maxHistoryDays {
		problems.Addf("history_days is %d, expected 0 to %d", c.HistoryDays, maxHistoryDays)
	}
	c.Settings.check(problems)
	c.Settings.checkCommandLifetimes(problems, substationIDs)
}

func (s *Settings) checkCommandLifetimes(problems *input.Error, substationIDs []string) {
	minimum, maximum := fieldlink.DefaultCommandLifetime.Seconds(), fieldlink.MaxCommandLifetime.Seconds()
	checkLifetime := func(field string, seconds float64) {
		if !(seconds >= minimum && seconds <= maximum) {
			problems.Addf("settings.%s is %g, expected %g to %g", field, seconds, minimum, maximum)
		}
	}
	checkLifetime("command_lifetime_s", cmp.Or(s.CommandLifetimeS, minimum))
	for _, id := range slices.Sorted(maps.Keys(s.SubstationCommandLifetimeS)) {
		if !slices.Contains(substationIDs, id) {
			problems.Addf("settings.substation_command_lifetime_s: the network has no substation %q", id)
		}
		checkLifetime(fmt.Sprintf("substation_command_lifetime_s[%q]", id), s.SubstationCommandLifetimeS[id])
	}
}

func (s *Settings) check(problems *input.Error) {
	for _, field := range []struct {
		name                    string
		value, minimum, maximum float64
	}{
		{"close_ms", s.CloseMS, 0, 3.6e6},
		{"sense_ms", s.SenseMS, 0, switchio.MaxSenseMS},
		{"trip_ms", s.TripMS, 0, 3.6e6},
		{"peak_scale", s.PeakScale, 0, 1000},
		{"collector_kbit_s", s.CollectorKbitS, 1, 1e12},
		{"cold_load.factor", s.ColdLoad.Factor, 1, 1000},
		{"cold_load.ramp_s", s.ColdLoad.RampS, 0, 1e9},
		{"cold_load.hold_s", s.ColdLoad.HoldS, 0, 1e9},
		{"source_loss_delay_s", *cmp.Or(s.SourceLossDelayS, new(0.0)), 0, 1e9},
	} {
		if !(field.value >= field.minimum && field.value <= field.maximum) {
			problems.Addf("settings.%s is %g, expected %g to %g", field.name, field.value, field.minimum, field.maximum)
		}
	}
}

func (e Endpoints) check(problems *input.Error, field string) {
	checkAddress(problems, field+".api", e.API)
	checkAddress(problems, field+".peer", e.Peer)
	checkAddress(problems, field+".field", e.Field)
}

func checkGateways(problems *input.Error, field, list string) {
	addresses := strings.Split(strings.ReplaceAll(list, " ", ""), ",")
	if len(addresses) > MaxGateways || len(addresses) > 1 && (slices.Contains(addresses, "") || addresses[0] == addresses[1]) {
		problems.Addf("%s is %q, expected HOST:PORT, or two different ones with a comma between them", field, list)
	}
	for _, address := range addresses {
		checkAddress(problems, field, address)
	}
}

// checkAddress accepts an empty address, which stands for the default.
func checkAddress(problems *input.Error, field, address string) {
	if address == "" {
		return
	}
	host, port, _ := net.SplitHostPort(address) // both are empty on an error
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 || host == "" {
		problems.Addf("%s is %q, expected HOST:PORT with a port from 1 to 65535", field, address)
	}
}
