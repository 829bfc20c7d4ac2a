// Package host is the runtime of field controllers: it gives one or many of
// them a UDP gateway, a link to their switches, state files and a clock.
package host

import (
	"bytes"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"sync/atomic"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/posix"
	"fenmark.example/fenmark/internal/switchio"
)

// maxDiskThreads bounds the threads that wait for the disk.
const maxDiskThreads = 16

// Config describes the controllers of one process.
type Config struct {
	Controllers  []Identity
	ReplicaCount int
	// Gateway is the radio, which routes every datagram by its header.
	Gateway        netip.AddrPort
	SwitchSocket   string
	StateDirectory string
}

// Host runs controllers.
type Host struct {
	config    Config
	radio     *os.File
	link      *switchLink
	diskSlots chan struct{}
	slots     map[int]*slot // by switch index; the map never changes
	failures  chan error
}

type slot struct {
	identity Identity
	running  atomic.Pointer[instance] // nil while the controller is stopped
}

// Start connects to the gateway and the switches, and boots every controller.
func Start(config Config) (*Host, error) {
	if err := os.MkdirAll(config.StateDirectory, 0o700); err != nil {
		return nil, err
	}
	h := &Host{config: config, diskSlots: make(chan struct{}, maxDiskThreads), slots: map[int]*slot{}, failures: make(chan error, 1)}
	for _, identity := range config.Controllers {
		h.slots[identity.Switch] = &slot{identity: identity}
	}
	var err error
	if h.radio, err = posix.DialUDP(config.Gateway); err != nil {
		return nil, err
	}
	if h.link, err = dialSwitchLink(config.SwitchSocket, h.deliverFrame); err != nil {
		return nil, errors.Join(err, h.radio.Close())
	}
	go func() { h.reportFailure(fmt.Errorf("switch link %s: %w", config.SwitchSocket, h.link.receiveFrames())) }()
	go h.receiveDatagrams()
	for _, s := range h.slots {
		h.startController(s)
	}
	return h, nil
}

// Failed delivers the first error after which the process must exit, since a
// controller without its switch has nothing true to report.
func (h *Host) Failed() <-chan error { return h.failures }

// Close stops every controller and closes the sockets.
func (h *Host) Close() error {
	for _, s := range h.slots {
		stopController(s)
	}
	return errors.Join(h.radio.Close(), h.link.socket.Close())
}

func (h *Host) reportFailure(err error) {
	select {
	case h.failures <- err:
	default:
	}
}

func (h *Host) startController(s *slot) {
	if i := newInstance(h, s.identity); s.running.CompareAndSwap(nil, i) {
		go func() {
			if err := i.runController(); err != nil {
				h.reportFailure(fmt.Errorf("controller of switch %d: %w", s.identity.Switch, err))
			}
		}()
	}
}

// stopController discards the controller's memory, and waits for any save to end.
func stopController(s *slot) {
	if i := s.running.Swap(nil); i != nil {
		i.updateInput(func() { i.stopped = true })
		<-i.done
	}
}

func (h *Host) findInstance(switchIndex int) *instance {
	if s := h.slots[switchIndex]; s != nil {
		return s.running.Load()
	}
	return nil
}

func (h *Host) deliverFrame(frame switchio.SwitchFrame) {
	if i := h.findInstance(int(frame.Switch)); i != nil && i.boot == frame.Attachment {
		i.updateInput(func() { i.readings = append(i.readings, frame.Reading) })
	}
}

func (h *Host) receiveDatagrams() {
	buffer := make([]byte, fieldlink.MaxDatagramBytes+1)
	for {
		// Any other error is an ICMP report about an earlier send.
		size, err := h.radio.Read(buffer)
		if errors.Is(err, os.ErrClosed) {
			return
		}
		_, to, ok := fieldlink.ParseHeader(buffer[:size])
		if i := h.findInstance(to.Index()); ok && !to.IsReplica() && i != nil {
			i.updateInput(func() {
				if len(i.datagrams) < maxQueuedDatagrams {
					i.datagrams = append(i.datagrams, bytes.Clone(buffer[:size]))
				}
			})
		}
	}
}
