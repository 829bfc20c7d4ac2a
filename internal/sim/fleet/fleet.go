// Package fleet starts and drives one host's field processes: radios, feeders,
// switches and controllers. The `process` and `packed` layouts differ only in how
// many devices each process hosts. All of them exit when the launcher dies.
package fleet

import (
	"bufio"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"math"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/device"
	"fenmark.example/fenmark/internal/sim/plant"
	"fenmark.example/fenmark/internal/sim/radio"
	"fenmark.example/fenmark/internal/util/posix"
)

const (
	// MaxTripDelay is the most by which a trip may be late in a valid run.
	MaxTripDelay = 250 * time.Millisecond
	// replyTimeout bounds the wait for a running process to acknowledge a command.
	replyTimeout = 30 * time.Second
	// maxQuotedLogBytes bounds the part of the log that an error quotes.
	maxQuotedLogBytes = 1500
)

// The names in the fleet's directory.
const (
	fleetDirectory  = "field"
	logFile         = "field.log"
	stateDirectory  = "controllers"
	socketDirectory = "sockets"
	keyDirectory    = "keys"
)

// Config describes the field of a run.
type Config struct {
	Model *grid.Model
	// Scenario gives the radio, switching and load settings and the replica
	// count. Its events say only which disks are copied at time 0.
	Scenario *scenario.Scenario
	Seed     uint64
	Keys     *fieldlink.Keyring
	// Directory receives the subdirectory `field`.
	Directory       string
	BinaryDirectory string
	Packed          bool
	// Persistent saves positions, latches and faults, and resumes from them.
	Persistent bool
	// Hosts must list each substation once. If it is nil, everything runs here,
	// on loopback and free ports.
	Hosts     []Host
	HostIndex int
	// Gateways, unless nil, holds for each substation the gateways to which its collector sends.
	Gateways [][]netip.AddrPort
	// Token is a secret that all hosts share. One host needs none.
	Token string
	// OnRecord receives the trace records of the plant and the radio, on any goroutine and in no fixed order.
	OnRecord func(trace.Record)
}

// Host is one machine's share of the field.
type Host struct {
	Address netip.Addr
	// BasePort is the first of the host's TCP ports, one for each feeder process,
	// and of its UDP ports, one for each radio process.
	BasePort    int
	Substations []grid.SubstationIndex
}

// Fleet is the field processes of one host. It is safe for concurrent use.
type Fleet struct {
	config                     Config
	directory, binaryDirectory string
	log                        *os.File
	layout                     *layout
	failures                   chan error
	saved                      snapshot        // the state to start from; empty unless Persistent
	snapshot                   *snapshotWriter // nil unless Persistent

	// controllerMutex guards the controller processes, so that restarting hundreds of
	// them delays no fault. It is locked before mutex; stopped is written under both.
	controllerMutex sync.Mutex

	mutex        sync.Mutex
	radioSockets map[int32]*os.File // by shard, until Start
	listeners    map[int32]*os.File // by group, until Start
	translator   *plant.Translator
	radios       []*deviceProcess
	feeders      map[int32]*deviceProcess // by group
	cabinets     []*cabinet
	cabinetOf    map[grid.SwitchIndex]*cabinet
	paused       map[grid.SwitchIndex]bool
	oldDisks     map[grid.SwitchIndex][]byte // nil until time 0
	stopped      bool
}

// Listen checks the host's capacity and binds its sockets. Call Stop to release them.
func Listen(config Config) (*Fleet, error) {
	if config.Hosts == nil {
		config.Hosts, config.HostIndex = []Host{{Address: netip.AddrFrom4([4]byte{127, 0, 0, 1})}}, 0
		for index := range config.Model.Substations {
			config.Hosts[0].Substations = append(config.Hosts[0].Substations, grid.SubstationIndex(index))
		}
		config.Token = rand.Text()
	}
	f := &Fleet{
		config: config, layout: newLayout(config.Model, config.Hosts, config.Packed), failures: make(chan error, 1),
		radioSockets: map[int32]*os.File{}, listeners: map[int32]*os.File{}, feeders: map[int32]*deviceProcess{},
		cabinetOf: map[grid.SwitchIndex]*cabinet{}, paused: map[grid.SwitchIndex]bool{},
	}
	if err := checkCapacity(f.layout.countProcesses(config.HostIndex)+f.countAdapterProcesses(),
		listResources()); err != nil {
		return nil, err
	}
	if err := f.bindSockets(); err != nil {
		f.closeSockets()
		return nil, err
	}
	return f, nil
}

func (f *Fleet) isLocal(shard int32) bool { return f.layout.shards[shard].host == f.config.HostIndex }

func (f *Fleet) bindSockets() error {
	bind := func(open func(netip.AddrPort) (*os.File, error), address *netip.AddrPort, sockets map[int32]*os.File, index int) error {
		socket, err := open(*address)
		if err == nil {
			sockets[int32(index)] = socket
			*address, err = posix.GetLocalAddress(socket)
		}
		return err
	}
	for index := range f.layout.shards {
		if f.isLocal(int32(index)) {
			if err := bind(posix.BindUDP, &f.layout.shards[index].address, f.radioSockets, index); err != nil {
				return err
			}
		}
	}
	for index := range f.layout.groups {
		if g := &f.layout.groups[index]; f.isLocal(g.shard) {
			if err := bind(posix.ListenTCP, &g.address, f.listeners, index); err != nil {
				return err
			}
		}
	}
	return nil
}

// closeSockets closes those that no process has inherited.
func (f *Fleet) closeSockets() {
	for _, sockets := range []map[int32]*os.File{f.radioSockets, f.listeners} {
		for _, socket := range sockets {
			_ = socket.Close()
		}
	}
}

// Gateways returns, for each substation of the utility, where replicas send its datagrams.
func (f *Fleet) Gateways() []netip.AddrPort {
	gateways := make([]netip.AddrPort, len(f.layout.shardOfSubstation))
	for substation, shard := range f.layout.shardOfSubstation {
		gateways[substation] = f.layout.shards[shard].address
	}
	return gateways
}

// Failed delivers the first event that invalidates the run: a process that
// exited by itself, or a trip more than MaxTripDelay late.
func (f *Fleet) Failed() <-chan error { return f.failures }

func (f *Fleet) reportFailure(err error) {
	select {
	case f.failures <- err:
	default:
	}
}

// quoteLog returns the start of the processes' shared output for an error
// message, without the controllers' structured warnings.
func (f *Fleet) quoteLog() string {
	var quoted []byte
	for lines := bufio.NewScanner(io.NewSectionReader(f.log, 0, math.MaxInt64)); len(quoted) < maxQuotedLogBytes && lines.Scan(); {
		if !strings.HasPrefix(lines.Text(), "time=") {
			quoted = fmt.Appendf(quoted, "\n%s", lines.Text())
		}
	}
	if len(quoted) == 0 {
		return ""
	}
	return fmt.Sprintf("; the field processes logged:%s", quoted)
}

// ProcessCount returns the number of processes that Start started.
func (f *Fleet) ProcessCount() int {
	f.controllerMutex.Lock()
	defer f.controllerMutex.Unlock()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return len(f.listDevices()) + len(f.listControllerProcesses()) + len(f.listAdapterProcesses())
}

func (f *Fleet) listDevices() []*deviceProcess {
	devices := append([]*deviceProcess(nil), f.radios...)
	for _, feeder := range f.feeders {
		devices = append(devices, feeder)
	}
	for _, c := range f.cabinets {
		devices = append(devices, c.switches)
	}
	return devices
}

func (f *Fleet) listControllerProcesses() (processes []*process) {
	for _, c := range f.cabinets {
		if c.controllers != nil {
			processes = append(processes, c.controllers)
		}
	}
	return processes
}

// waitForReply waits until the process is ready, or has acknowledged a command.
func (f *Fleet) waitForReply(ctx context.Context, p *process) error {
	select {
	case <-p.replies:
		return nil
	case <-p.exited:
		return fmt.Errorf("%s has exited%s", p.name, f.quoteLog())
	case <-ctx.Done():
		return fmt.Errorf("waiting for %s: %w", p.name, context.Cause(ctx))
	}
}

// Stop delivers the last records and ends every process. It returns the number
// of distinct event reports since time 0. Later calls return the same number.
func (f *Fleet) Stop() (reportCount int, err error) {
	f.controllerMutex.Lock()
	defer f.controllerMutex.Unlock()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !f.stopped {
		f.stopped = true
		err = f.stopProcesses()
	}
	for _, r := range f.radios {
		reportCount += r.final.ReportCount
	}
	return reportCount, err
}

// GetMaxTripDelay returns the most by which a trip on this host was late. Call it after Stop.
func (f *Fleet) GetMaxTripDelay() (longest time.Duration) {
	for _, d := range f.feeders {
		longest = max(longest, d.final.TripDelay)
	}
	return longest
}

// GetRadioCounters returns the datagram counts of this host's radios. Call it after Stop.
func (f *Fleet) GetRadioCounters() (total radio.Counters) {
	for _, r := range f.radios {
		total.Add(r.final.Counters)
	}
	return total
}

func (f *Fleet) stopProcesses() (err error) {
	f.closeSockets()
	killProcesses(append(f.listControllerProcesses(), f.listAdapterProcesses()...))
	ctx, cancel := context.WithTimeout(context.Background(), replyTimeout)
	defer cancel()
	var processes []*process
	devices := f.listDevices()
	for _, d := range devices {
		d.sendCommand(device.Command{Finish: true})
	}
	for _, d := range devices {
		if err == nil {
			err = f.waitForReply(ctx, d.process)
		}
		processes = append(processes, d.process)
	}
	killProcesses(processes)
	if f.snapshot != nil {
		err = errors.Join(err, f.snapshot.flush())
	}
	if f.log != nil {
		err = errors.Join(err, f.log.Close(), os.RemoveAll(filepath.Join(f.directory, socketDirectory)))
	}
	return err
}
