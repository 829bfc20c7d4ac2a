// Package host is the runtime of field controllers: it gives one or many of
// them a UDP gateway, a link to their switches, state files and a clock.
package host

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/switchio"
)

// maxDiskThreads bounds the threads that wait for the disk.
const maxDiskThreads = 16

// Config describes the controllers of one process.
type Config struct {
	Controllers  []Identity
	ReplicaCount int
	// SenseTime is the longest delay with which a switch senses a change.
	SenseTime time.Duration
	// Each of Gateways gets every datagram, and routes it by its header.
	Gateways       []netip.AddrPort
	SwitchSocket   string
	StateDirectory string
	Logger         *slog.Logger
}

// Host runs controllers.
type Host struct {
	config    Config
	radios    []radioLink
	sendMutex sync.Mutex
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
// They run until the process exits.
func Start(config Config) (*Host, error) {
	if err := os.MkdirAll(config.StateDirectory, 0o700); err != nil {
		return nil, err
	}
	h := &Host{config: config, diskSlots: make(chan struct{}, maxDiskThreads), slots: map[int]*slot{}, failures: make(chan error, 1)}
	for _, identity := range config.Controllers {
		h.slots[identity.Switch] = &slot{identity: identity}
	}
	for _, gateway := range config.Gateways {
		radio, err := openRadioLink(gateway)
		if err != nil {
			return nil, err
		}
		h.radios = append(h.radios, radio)
	}
	var err error
	if h.link, err = dialSwitchLink(config.SwitchSocket, h.deliverFrame); err != nil {
		return nil, err
	}
	go func() { h.reportFailure(fmt.Errorf("switch link %s: %w", config.SwitchSocket, h.link.receiveFrames())) }()
	for _, radio := range h.radios {
		go func() { h.reportFailure(radio.receiveDatagrams(h.deliverDatagram)) }()
	}
	for _, s := range h.slots {
		h.startController(s)
	}
	return h, nil
}

// Failed delivers the first error after which the process must exit, since a
// controller without its switch has nothing true to report.
func (h *Host) Failed() <-chan error { return h.failures }

func (h *Host) reportFailure(err error) {
	select {
	case h.failures <- err:
	default:
	}
}

func (h *Host) startController(s *slot) { h.replaceController(s, nil) }

// replaceController boots a controller in s, if s still holds previous.
func (h *Host) replaceController(s *slot, previous *instance) {
	if i := newInstance(h, s.identity); s.running.CompareAndSwap(previous, i) {
		go func() {
			if err := i.runController(); errors.Is(err, errNewCabinet) {
				i.gate.close()
				h.replaceController(s, i)
			} else if err != nil {
				h.reportFailure(fmt.Errorf("controller of switch %d: %w", s.identity.Switch, err))
			}
		}()
	}
}

// stopController discards the controller's memory, and ends its effects. Like
// SIGKILL, it does not wait for the disk to finish a save.
func stopController(s *slot) {
	if i := s.running.Swap(nil); i != nil {
		i.gate.close()
		i.updateInput(func() { i.stopped = true })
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
		i.updateInput(func() {
			i.readings, i.isDetached = append(i.readings, frame.Reading), i.isDetached || frame.IsDetachment()
		})
	}
}

// sendDatagram admits one sender at a time, because the runtime starts another
// thread for each system call that is descheduled. A sender enters its gate only once
// it is admitted, so that stopping it does not wait for the senders ahead of it.
func (h *Host) sendDatagram(gate *effectGate, data []byte) {
	h.sendMutex.Lock()
	defer h.sendMutex.Unlock()
	_ = gate.runEffect(func() error { // A datagram may be lost, so a send has no error.
		for _, radio := range h.radios {
			radio.socket.Send(data, radio.gateway)
		}
		return nil
	})
}

func (h *Host) deliverDatagram(data []byte) {
	_, to, ok := fieldlink.ParseHeader(data)
	if i := h.findInstance(to.Index()); ok && !to.IsReplica() && i != nil {
		i.updateInput(func() {
			if len(i.datagrams) < maxQueuedDatagrams {
				i.datagrams = append(i.datagrams, bytes.Clone(data))
			}
		})
	}
}
