// Package device holds the runtimes of the simulated devices: the switch,
// feeder and radio processes. Each hosts one device or many, and is started and
// driven by package fleet over a control socket on its standard input.
package device

import (
	"crypto/sha256"
	"net/netip"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/plant"
	"fenmark.example/fenmark/internal/sim/radio"
)

// firstInheritedFD is the descriptor of the first socket that follows standard error.
const firstInheritedFD = 3

// The control socket carries gob values: one setup and then Commands to the
// process, and Reports from it. The first Report means that it is ready.

// SwitchSetup starts a switch process, which inherits the link to its feeder process.
type SwitchSetup struct {
	Settings plant.Settings
	Switches []plant.SwitchSetup
	// SocketPath is where controllers connect.
	SocketPath string
	// ReportReadings asks for every new reading in a Report, and for the switches' state in the final one.
	ReportReadings bool
	// PointMaps, unless it is empty, puts those switches behind DNP3 adapters with AdapterSenseTime.
	PointMaps        map[grid.SwitchIndex][]byte
	AdapterSenseTime time.Duration
	// AdapterSocketPath, if set, is where the only switch's adapter process serves it. The switch process then also
	// inherits the TCP listener of its outstation.
	AdapterSocketPath string
}

// FeederSetup starts a feeder process, which inherits its TCP listener and then
// one link for each element of Links.
type FeederSetup struct {
	Settings plant.Settings
	Feeders  []plant.Feeder
	// Faults exist from the start.
	Faults []plant.Operation
	// Links lists the switches behind each link to a switch process.
	Links [][]grid.SwitchIndex
	// Processes gives the index in Addresses of every feeder of the utility.
	Processes []int32
	Addresses []netip.AddrPort
	// Token opens every connection between feeder processes.
	Token [sha256.Size]byte
}

// RadioSetup starts a radio process, which inherits its UDP socket.
type RadioSetup struct {
	Config radio.Config
	// Shards gives the index in Addresses of the radio of every controller.
	Shards    []int32
	Addresses []netip.AddrPort
	Shard     int32
	Replicas  []netip.AddrPort
	// Gateways, unless nil, holds the gateways of each substation, which then replace Replicas.
	Gateways [][]netip.AddrPort
}

// Command is an instruction from the launcher. Each process uses the fields that concern it.
type Command struct {
	// TimeZero, if not 0, is the CLOCK_MONOTONIC reading of time 0.
	TimeZero     time.Duration
	Effects      plant.Effects
	BeginFailure *radio.Failure
	EndFailure   *radio.Failure
	// Finish asks for a Report with Final set.
	Finish bool
}

// Report is the output of a process for the launcher.
type Report struct {
	Records     []trace.Record
	TripDelay   time.Duration
	Readings    []plant.SwitchReading
	SlowReports []radio.SlowReport

	Final bool
	// Switches is set by a switch process with ReportReadings.
	Switches    []plant.SwitchSetup
	ReportCount int
	Counters    radio.Counters
}
