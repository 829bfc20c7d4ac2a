package fleet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/device"
	"fenmark.example/fenmark/internal/sim/dnp3cabinet"
	"fenmark.example/fenmark/internal/util/posix"
)

const (
	adapterProgram   = "fenmark-adapter"
	adapterDirectory = "adapters"
	pointMapFile     = "point-map.json"
)

func (c *cabinet) getAdapterSocketPath() string { return c.getSocketPath() + ".adapter" }

// hasAdapterProcesses reports that each controller has an adapter process. In the packed layout, the switch process
// hosts the adapters' state machines instead.
func (f *Fleet) hasAdapterProcesses() bool {
	return f.config.Scenario.Switching.Devices == scenario.DevicesDNP3 && !f.config.Packed
}

// countAdapterProcesses returns how many adapter processes this host will start.
func (f *Fleet) countAdapterProcesses() (count int) {
	for index := range f.config.Model.Switches {
		if f.hasAdapterProcesses() && f.config.Model.Switches[index].Remote &&
			f.isLocal(f.layout.shardOfSwitch[index]) {
			count++
		}
	}
	return count
}

// prepareAdapters completes the setup of the switch process of c, and returns the further sockets that it inherits.
func (f *Fleet) prepareAdapters(c *cabinet, setup *device.SwitchSetup) ([]*os.File, error) {
	switching := &f.config.Scenario.Switching
	if switching.Devices != scenario.DevicesDNP3 || len(c.remote) == 0 {
		return nil, nil
	}
	setup.PointMaps, setup.AdapterSenseTime = map[grid.SwitchIndex][]byte{}, scenario.Milliseconds(switching.SenseMS)
	for _, index := range c.remote {
		setup.PointMaps[index] = dnp3cabinet.FormatPointMap(&f.config.Model.Switches[index], switching)
	}
	if !f.hasAdapterProcesses() {
		return nil, nil
	}
	setup.AdapterSocketPath = c.getAdapterSocketPath()
	directory := filepath.Join(f.directory, adapterDirectory, c.name)
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	if err := os.WriteFile(filepath.Join(directory, pointMapFile), setup.PointMaps[c.remote[0]], 0o600); err != nil {
		return nil, err
	}
	listener, err := posix.ListenTCP(netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), 0))
	if err != nil {
		return nil, err
	}
	if c.outstation, err = posix.GetLocalAddress(listener); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return []*os.File{listener}, nil
}

// startAdapters returns when each adapter process accepts its controller.
func (f *Fleet) startAdapters(ctx context.Context) (err error) {
	for _, c := range f.cabinets {
		if !c.outstation.IsValid() {
			continue
		}
		directory := filepath.Join(adapterDirectory, c.name)
		c.adapter, err = f.spawnProcess(
			fmt.Sprintf("the adapter of switch %q", f.config.Model.Switches[c.remote[0]].ID),
			[]string{
				adapterProgram,
				"--map",
				filepath.Join(directory, pointMapFile),
				"--device",
				"tcp://" + c.outstation.String(),
				"--sense-ms",
				fmt.Sprintf("%.0f", f.config.Scenario.Switching.SenseMS),
				"--switch",
				c.getAdapterSocketPath(),
				"--state",
				directory,
			},
			nil,
			func(p *process) { _, _ = io.Copy(io.Discard, p.control) },
		)
		if err := errors.Join(err, context.Cause(ctx)); err != nil {
			return err
		}
	}
	for _, c := range f.cabinets {
		for c.adapter != nil {
			if _, err := os.Stat(filepath.Join(f.directory, c.getAdapterSocketPath())); err == nil {
				break
			}
			select {
			case <-c.adapter.exited:
				return fmt.Errorf("%s exited at its start%s", c.adapter.name, f.quoteLog())
			case <-ctx.Done():
				return context.Cause(ctx)
			case <-time.After(10 * time.Millisecond):
			}
		}
	}
	return nil
}

func (f *Fleet) listAdapterProcesses() (processes []*process) {
	for _, c := range f.cabinets {
		if c.adapter != nil {
			processes = append(processes, c.adapter)
		}
	}
	return processes
}
