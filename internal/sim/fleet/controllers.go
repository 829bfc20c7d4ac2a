package fleet

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"fenmark.example/fenmark/internal/controller/host"
	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// cabinet is one switch process and the process of its controllers.
type cabinet struct {
	name     string
	gateway  netip.AddrPort
	switches *deviceProcess
	// remote lists the switches that have a controller. With none, controllers is nil.
	remote      []grid.SwitchIndex
	controllers *process
	// outstation and adapter are zero unless the cabinet has an adapter process.
	outstation netip.AddrPort
	adapter    *process
}

// getSocketPath is relative to the fleet's directory, in which the processes run.
// That keeps it within the kernel's limit of 107 bytes.
func (c *cabinet) getSocketPath() string { return filepath.Join(socketDirectory, c.name) }
func (c *cabinet) getKeyPath() string    { return filepath.Join(keyDirectory, c.name) }

func (f *Fleet) startControllers(ctx context.Context) error {
	for _, c := range f.cabinets {
		if len(c.remote) == 0 {
			continue
		}
		var identities []host.Identity
		for _, index := range c.remote {
			if err := f.createStateFile(index); err != nil {
				return err
			}
			identities = append(identities, host.Identity{Switch: int(index), Key: f.config.Keys.ControllerKey(fieldlink.ControllerAddress(int(index)))})
		}
		content, err := host.FormatKeyFile(identities)
		if err != nil {
			return err
		}
		if err := os.WriteFile(filepath.Join(f.directory, c.getKeyPath()), content, 0o600); err != nil {
			return err
		}
		if err := errors.Join(context.Cause(ctx), f.spawnControllers(c)); err != nil {
			return err
		}
	}
	for _, p := range f.listControllerProcesses() {
		if err := f.waitForReply(ctx, p); err != nil {
			return err
		}
	}
	return nil
}

func (f *Fleet) spawnControllers(c *cabinet) error {
	arguments := []string{
		controllerProgram, "--control", "--keys", c.getKeyPath(), "--switch", c.getSocketPath(), "--state", stateDirectory,
		"--gateway", c.gateway.String(), "--replicas", fmt.Sprint(f.config.Scenario.Replicas),
		"--sense-ms", fmt.Sprint(f.config.Scenario.Switching.SenseMS),
	}
	name := fmt.Sprintf("the controller process of switch %q", f.config.Model.Switches[c.remote[0]].ID)
	p, err := f.spawnProcess(name, arguments, nil, func(p *process) {
		for lines := bufio.NewScanner(p.control); lines.Scan(); {
			p.replies <- struct{}{}
		}
	})
	if err == nil {
		c.controllers = p
	}
	return err
}

func (f *Fleet) hasController(index grid.SwitchIndex) bool {
	return f.cabinetOf[index] != nil && f.config.Model.Switches[index].Remote
}

// applyVerb acts on this host's controllers among switches: with a signal on a
// process of its own, and through the control stream on a packed one.
func (f *Fleet) applyVerb(verb string, switches []grid.SwitchIndex) error {
	members := map[*cabinet][]grid.SwitchIndex{}
	for _, index := range switches {
		if f.hasController(index) {
			members[f.cabinetOf[index]] = append(members[f.cabinetOf[index]], index)
		}
	}
	var killed, awaited []*process
	for c, indexes := range members {
		var err error
		switch {
		case f.config.Packed:
			awaited, err = append(awaited, c.controllers), sendVerb(c.controllers, verb, indexes)
		case verb == host.VerbStop:
			killed = append(killed, c.controllers)
		case verb == host.VerbStart:
			err = f.spawnControllers(c)
		case verb == host.VerbPause:
			c.controllers.sendSignal(syscall.SIGSTOP)
		case verb == host.VerbResume:
			c.controllers.sendSignal(syscall.SIGCONT)
		}
		if err != nil {
			return err
		}
	}
	killProcesses(killed)
	ctx, cancel := context.WithTimeout(context.Background(), replyTimeout)
	defer cancel()
	for _, p := range awaited {
		if err := f.waitForReply(ctx, p); err != nil {
			return err
		}
	}
	return nil
}

func sendVerb(p *process, verb string, switches []grid.SwitchIndex) error {
	line := []byte(verb)
	for _, index := range switches {
		line = fmt.Appendf(line, " %d", index)
	}
	if _, err := p.control.Write(append(line, '\n')); err != nil {
		return fmt.Errorf("%s: %w", p.name, err)
	}
	return nil
}

func (f *Fleet) pauseControllers(switches []grid.SwitchIndex, paused bool) error {
	for _, index := range switches {
		f.paused[index] = paused
	}
	if paused {
		return f.applyVerb(host.VerbPause, switches)
	}
	return f.applyVerb(host.VerbResume, switches)
}

// restartControllers gives each controller its disk and starts it. A pause that is still in force holds.
func (f *Fleet) restartControllers(switches []grid.SwitchIndex, disks []string) error {
	for position, index := range switches {
		if f.hasController(index) {
			if err := f.replaceDisk(index, disks[position]); err != nil {
				return err
			}
		}
	}
	if err := f.applyVerb(host.VerbStart, switches); err != nil {
		return err
	}
	return f.applyVerb(host.VerbPause, slices.DeleteFunc(slices.Clone(switches), func(index grid.SwitchIndex) bool { return !f.paused[index] }))
}

func (f *Fleet) getStatePath(index grid.SwitchIndex) string {
	return host.GetStatePath(filepath.Join(f.directory, stateDirectory), int(index))
}

// createStateFile creates an empty state file unless one exists. Controllers that
// all create their own at once spend most of their start-up on the directory's lock.
func (f *Fleet) createStateFile(index grid.SwitchIndex) error {
	file, err := os.OpenFile(f.getStatePath(index), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return file.Close()
}

// readDisk returns a controller's state file, which is empty if it does not exist.
func (f *Fleet) readDisk(index grid.SwitchIndex) ([]byte, error) {
	content, err := os.ReadFile(f.getStatePath(index))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	return content, err
}

func (f *Fleet) copyOldDisks() (err error) {
	f.oldDisks = map[grid.SwitchIndex][]byte{}
	for _, event := range f.config.Scenario.Events {
		if event.Type != scenario.ControllerKill || event.Disk != scenario.DiskOld {
			continue
		}
		for _, index := range event.ResolveSwitches(f.config.Model) {
			if f.oldDisks[index], err = f.readDisk(index); err != nil {
				return err
			}
		}
	}
	return nil
}

func (f *Fleet) replaceDisk(index grid.SwitchIndex, disk string) error {
	content, err := f.readDisk(index)
	if err != nil {
		return err
	}
	switch disk {
	case scenario.DiskEmpty:
		return os.RemoveAll(f.getStatePath(index))
	case scenario.DiskOld:
		content = f.oldDisks[index]
	case scenario.DiskCorrupt:
		for offset := range content {
			content[offset] ^= 0xff
		}
	default: // a torn save damages only the slot that it was writing, and so equals a kept disk
		return nil
	}
	return os.WriteFile(f.getStatePath(index), content, 0o600)
}
