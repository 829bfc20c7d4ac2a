package virtual

import (
	"slices"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/switchio"
)

const (
	// injectionInterval is the mean number of datagrams between two injections.
	injectionInterval = 12
	historyCapacity   = 512
	floodSize         = 300
)

// injector hands simulated nodes damaged, forged, misdirected and replayed
// datagrams, derived from the real traffic.
type injector struct {
	*simulation
	// history is a sample of earlier datagrams of any age.
	history []fieldlink.Datagram
}

func (j *injector) observeDatagram(datagram fieldlink.Datagram) {
	if len(j.history) < historyCapacity {
		j.history = append(j.history, datagram)
	} else if index := j.random.IntN(4 * historyCapacity); index < historyCapacity {
		j.history[index] = datagram
	}
	if j.driver == nil || j.random.IntN(injectionInterval) != 0 {
		return
	}
	from, to, _ := fieldlink.ParseHeader(datagram.Data)
	data := slices.Clone(datagram.Data)
	switch kind := j.random.IntN(100); {
	case kind < 15:
		data[j.random.IntN(len(data))] ^= 1 << j.random.IntN(8)
		j.inject("damaged", to, data)
	case kind < 25:
		j.inject("truncated", to, data[:j.random.IntN(len(data))])
	case kind < 30:
		j.inject("oversized", to, append(data, make([]byte, fieldlink.MaxDatagramBytes)...))
	case kind < 40:
		j.inject("reflected", from, data)
	case kind < 55 && to.IsReplica():
		j.impersonateController(from, to)
	case kind == 55:
		for range floodSize {
			j.inject("flood", to, data)
		}
	default:
		old := j.history[j.random.IntN(len(j.history))]
		if sender, receiver, _ := fieldlink.ParseHeader(old.Data); j.radio.CanReceive(sender, receiver) {
			if j.ReplayMonitor != nil && receiver.IsReplica() && !sender.IsReplica() {
				j.ReplayMonitor.ObserveReplay(j.now-j.timeZero, grid.SwitchIndex(sender.Index()))
			}
			j.inject("replayed", receiver, old.Data)
		}
	}
}

// impersonateController reports a trip of another switch under the sender's key.
func (j *injector) impersonateController(sender, replica fieldlink.Address) {
	other := fieldlink.ControllerAddress(j.random.IntN(len(j.controllers)))
	endpoint, err := fieldlink.NewControllerEndpoint(other, j.keys.ControllerKey(sender))
	if err != nil || other == sender {
		return
	}
	status := &fieldlink.Report{Flags: fieldlink.AllGroups, Status: fieldlink.Status{
		Cabinet: max(1, j.controllers[other.Index()].cabinet), Boot: 1, BootNumber: 1 << 30, Sequence: 1 << 30, Cause: switchio.CauseProtection, Live: [2]bool{true, false},
	}}
	j.inject("impersonating", replica, endpoint.SealReport(replica, status).Data)
}

func (j *injector) inject(kind string, to fieldlink.Address, data []byte) {
	j.counters["simulation.injected_"+kind]++
	j.deliverDatagram(fieldlink.Datagram{To: to, Data: data})
}
