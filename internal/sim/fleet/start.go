package fleet

import (
	"context"
	"crypto/sha256"
	"encoding/gob"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/sim/device"
	"fenmark.example/fenmark/internal/sim/plant"
	"fenmark.example/fenmark/internal/sim/radio"
	"fenmark.example/fenmark/internal/util/posix"
)

// The programs in Config.BinaryDirectory.
const (
	controllerProgram = "fenmark-controller"
	switchProgram     = "fenmark-switch"
	feederProgram     = "fenmark-feeder"
	radioProgram      = "fenmark-radio"
)

// deviceProcess is a switch, feeder or radio process.
type deviceProcess struct {
	*process
	commands *gob.Encoder
	final    device.Report // valid once the process has exited
}

// sendCommand does not wait. If the process has exited, watchProcess reports that.
func (d *deviceProcess) sendCommand(command device.Command) { _ = d.commands.Encode(command) }

// Start returns when all of this host's processes run. replicas holds the UDP
// address of each replica. Call Stop after an error too.
func (f *Fleet) Start(ctx context.Context, replicas []netip.AddrPort) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err := f.prepareDirectory(); err != nil {
		return err
	}
	if f.config.Persistent {
		if err := f.resumeSnapshot(); err != nil {
			return err
		}
	}
	if err := f.startRadios(replicas); err != nil {
		return err
	}
	if err := f.startPlant(ctx); err != nil {
		return err
	}
	for _, d := range f.listDevices() {
		if err := f.waitForReply(ctx, d.process); err != nil {
			return err
		}
	}
	if err := f.startAdapters(ctx); err != nil {
		return err
	}
	return f.startControllers(ctx)
}

func (f *Fleet) prepareDirectory() (err error) {
	if f.directory, err = filepath.Abs(filepath.Join(f.config.Directory, fleetDirectory)); err != nil {
		return err
	}
	if f.binaryDirectory, err = filepath.Abs(f.config.BinaryDirectory); err != nil {
		return err
	}
	if !f.config.Persistent {
		if err := errors.Join(os.RemoveAll(filepath.Join(f.directory, stateDirectory)),
			os.RemoveAll(filepath.Join(f.directory, adapterDirectory))); err != nil {
			return err
		}
	}
	if err := os.RemoveAll(filepath.Join(f.directory, socketDirectory)); err != nil {
		return err
	}
	for _, name := range []string{stateDirectory, socketDirectory, keyDirectory} {
		if err := os.MkdirAll(filepath.Join(f.directory, name), 0o700); err != nil {
			return err
		}
	}
	f.log, err = os.OpenFile(filepath.Join(f.directory, logFile), os.O_RDWR|os.O_CREATE|os.O_TRUNC|os.O_APPEND, 0o600)
	return err
}

func (f *Fleet) startDevice(program, name string, setup any, sockets ...*os.File) (*deviceProcess, error) {
	d := new(deviceProcess)
	p, err := f.spawnProcess(name, []string{program}, sockets, func(p *process) { f.readReports(p, &d.final) })
	if err != nil {
		return nil, err
	}
	d.process, d.commands = p, gob.NewEncoder(posix.NewQueuedWriter(p.control))
	if err := d.commands.Encode(setup); err != nil {
		killProcesses([]*process{p})
		return nil, fmt.Errorf("set up %s: %w%s", name, err, f.quoteLog())
	}
	return d, nil
}

func (f *Fleet) readReports(p *process, final *device.Report) {
	reports := gob.NewDecoder(p.control)
	for isFirst := true; ; isFirst = false {
		var report device.Report
		if reports.Decode(&report) != nil {
			return
		}
		if f.snapshot != nil {
			f.snapshot.applyReport(&report)
		}
		for _, record := range report.Records {
			f.config.OnRecord(record)
		}
		for _, slow := range report.SlowReports {
			f.config.OnRecord(slow.MakeRecord(f.config.Model))
		}
		if report.TripDelay > MaxTripDelay {
			f.reportFailure(fmt.Errorf("a trip in %s was %v late, expected at most %v: the host is overloaded", p.name, report.TripDelay, MaxTripDelay))
		}
		if report.Final {
			*final = report
		}
		if isFirst || report.Final {
			p.replies <- struct{}{}
		}
	}
}

func (f *Fleet) startRadios(replicas []netip.AddrPort) error {
	setup := device.RadioSetup{Config: radio.NewConfig(f.config.Model, f.config.Scenario, 0), Shards: f.layout.shardOfSwitch, Replicas: replicas, Gateways: f.config.Gateways}
	for _, s := range f.layout.shards {
		setup.Addresses = append(setup.Addresses, s.address)
	}
	for shard, socket := range f.radioSockets {
		setup.Shard, setup.Config.Seed = shard, f.config.Seed+uint64(shard)<<32
		d, err := f.startDevice(radioProgram, fmt.Sprintf("radio process %d", shard), setup, socket)
		if err != nil {
			return err
		}
		f.radios = append(f.radios, d)
	}
	return nil
}

func (f *Fleet) startPlant(ctx context.Context) error {
	model := f.config.Model
	index := plant.NewIndex(model, f.config.Scenario)
	f.translator = plant.NewTranslator(index)
	feeders := index.BuildFeeders(f.saved.getPositions(model))
	f.saved.restoreBlocks(feeders)
	faults := f.saved.listFaults(model, f.translator)
	setup := device.FeederSetup{
		Settings: plant.NewSettings(f.config.Scenario, f.config.Seed), Processes: f.layout.groupOfFeeder, Token: sha256.Sum256([]byte(f.config.Token)),
	}
	for _, g := range f.layout.groups {
		setup.Addresses = append(setup.Addresses, g.address)
	}
	for groupIndex := range f.listeners {
		g := &f.layout.groups[groupIndex]
		setup.Feeders, setup.Faults, setup.Links = nil, nil, g.cabinets
		for _, feeder := range g.feeders {
			setup.Feeders, setup.Faults = append(setup.Feeders, feeders[feeder]), append(setup.Faults, faults[feeder]...)
		}
		if err := errors.Join(context.Cause(ctx), f.startGroup(index, groupIndex, setup)); err != nil {
			return err
		}
	}
	return nil
}

// startGroup starts one feeder process and its switch processes.
func (f *Fleet) startGroup(index *plant.Index, groupIndex int32, setup device.FeederSetup) error {
	model, g := f.config.Model, &f.layout.groups[groupIndex]
	switchSetups := map[grid.SwitchIndex]plant.SwitchSetup{}
	for _, feeder := range setup.Feeders {
		for _, s := range index.ListSwitches(feeder) {
			f.saved.restoreSwitch(model.Switches[s.Index].ID, &s)
			switchSetups[s.Index] = s
		}
	}
	sockets := []*os.File{f.listeners[groupIndex]}
	defer func() { closeFiles(sockets) }()
	for _, members := range g.cabinets {
		c := &cabinet{name: fmt.Sprint(members[0]), gateway: f.layout.shards[g.shard].address}
		switchSetup := device.SwitchSetup{Settings: setup.Settings, SocketPath: c.getSocketPath(), ReportReadings: f.config.Persistent}
		for _, member := range members {
			switchSetup.Switches = append(switchSetup.Switches, switchSetups[member])
			f.cabinetOf[member] = c
			if model.Switches[member].Remote {
				c.remote = append(c.remote, member)
			}
		}
		feederEnd, switchEnd, err := posix.NewPair()
		if err != nil {
			return err
		}
		sockets = append(sockets, feederEnd)
		listeners, err := f.prepareAdapters(c, &switchSetup)
		if err != nil {
			return errors.Join(err, switchEnd.Close())
		}
		name := fmt.Sprintf("the process of switch %q", model.Switches[members[0]].ID)
		if c.switches, err = f.startDevice(switchProgram, name, switchSetup,
			slices.Insert(listeners, 0, switchEnd)...); err != nil {
			return err
		}
		f.cabinets = append(f.cabinets, c)
	}
	d, err := f.startDevice(feederProgram, fmt.Sprintf("the process of feeder %q", model.Feeders[g.feeders[0]].ID), setup, sockets...)
	if err == nil {
		f.feeders[groupIndex] = d
	}
	return err
}
