package host

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"fenmark.example/fenmark/internal/controller"
	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/switchio"
	"fenmark.example/fenmark/internal/util/posix"
)

// maxQueuedDatagrams bounds a controller's unhandled datagrams. Like a socket
// buffer, the queue drops its tail.
const maxQueuedDatagrams = 256

// witnessSaveSpacing bounds the background saves of a process to about 30 a
// second, since its controllers share one disk where real ones have one each.
const witnessSaveSpacing = 50 * time.Millisecond

var (
	errDetached   = errors.New("another controller process has attached to the switch; run only one for each switch")
	errNewCabinet = errors.New("the switch has begun a new cabinet")
)

// instance is one boot of one controller. It has its own goroutine, so that a
// disk write delays no other controller.
type instance struct {
	host     *Host
	identity Identity
	boot     uint32
	wake     chan struct{}
	gate     effectGate

	mutex           sync.Mutex
	readings        []switchio.Reading
	datagrams       [][]byte
	paused, stopped bool
	isDetached      bool
}

func newInstance(host *Host, identity Identity) *instance {
	// The global generator is seeded by the operating system in each process.
	boot := 1 + rand.Uint32N(math.MaxUint32)
	return &instance{host: host, identity: identity, boot: boot, wake: make(chan struct{}, 1)}
}

// updateInput changes the guarded fields, and wakes the goroutine.
func (i *instance) updateInput(change func()) {
	i.mutex.Lock()
	change()
	i.mutex.Unlock()
	select {
	case i.wake <- struct{}{}:
	default:
	}
}

func (i *instance) sendFrame(frame switchio.ControllerFrame) error {
	frame.Switch, frame.Attachment = uint32(i.identity.Switch), i.boot
	return i.gate.runEffect(func() error { return switchio.WriteFrame(i.host.link.writer, frame) })
}

// runController returns when the instance is stopped or its switch link fails.
func (i *instance) runController() error {
	config := &i.host.config
	machine, err := controller.New(controller.Config{
		Address: fieldlink.ControllerAddress(i.identity.Switch), Key: i.identity.Key, ReplicaCount: config.ReplicaCount,
		Boot: i.boot, Seed: rand.Uint64(), WitnessSaveDelay: time.Duration(len(config.Controllers)) * witnessSaveSpacing,
		SenseTime: config.SenseTime, Logger: config.Logger.With("switch", i.identity.Switch),
		Store: &timedStore{Store: &stateFile{path: GetStatePath(config.StateDirectory, i.identity.Switch), diskSlots: i.host.diskSlots, gate: &i.gate}},
	}, posix.ReadClock())
	if err != nil {
		return err
	}
	if err := i.sendFrame(switchio.ControllerFrame{Attach: true}); err != nil {
		return err
	}
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	for {
		select {
		case <-i.wake:
		case <-timer.C:
		}
		i.mutex.Lock()
		paused, stopped := i.paused, i.stopped
		i.mutex.Unlock()
		if stopped {
			return nil
		} else if paused {
			continue
		}
		if err := i.stepController(machine); err != nil {
			return err
		}
		posix.ResetTimer(timer, machine.NextDeadline())
	}
}

func (i *instance) stepController(machine *controller.Controller) error {
	i.mutex.Lock()
	datagrams := i.datagrams
	i.datagrams = nil
	i.mutex.Unlock()
	for {
		now, err := i.catchUpWithSwitch(machine)
		if err != nil {
			return err
		}
		if len(datagrams) > 0 {
			machine.HandleDatagram(now, datagrams[0])
			datagrams = datagrams[1:]
		}
		output := machine.Flush(now)
		if err := i.sendOutput(output); err != nil || len(datagrams) == 0 {
			return err
		}
	}
}

func (i *instance) sendOutput(output *controller.Output) error {
	for _, request := range output.Requests {
		if err := i.sendFrame(switchio.ControllerFrame{Request: request}); err != nil {
			return err
		}
	}
	for _, datagram := range output.Datagrams {
		i.host.sendDatagram(&i.gate, datagram.Data)
	}
	return nil
}

// catchUpWithSwitch returns a time at which the machine holds the switch's
// latest reading. The clock is read before the link, so however long the process
// is paused at any point, no status pairs an old reading with a new timestamp.
func (i *instance) catchUpWithSwitch(machine *controller.Controller) (time.Duration, error) {
	for {
		now := posix.ReadClock()
		if err := i.host.link.drainFrames(); err != nil {
			return 0, err
		}
		i.mutex.Lock()
		readings, isDetached := i.readings, i.isDetached
		i.readings = nil
		i.mutex.Unlock()
		if isDetached {
			return 0, errDetached
		}
		if slices.Contains(readings, switchio.ResetReading) {
			return 0, errNewCabinet
		}
		if len(readings) == 0 {
			return now, nil
		}
		now = posix.ReadClock()
		for _, reading := range readings {
			machine.HandleReading(now, reading)
		}
	}
}
