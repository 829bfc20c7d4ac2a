// Package fieldnet is a replica's UDP socket. It authenticates, rate-limits and
// sorts incoming datagrams before they reach the event loop, and sends outgoing
// ones to their substation's gateway. Both directions use batched system calls.
package fieldnet

import (
	"bytes"
	"context"
	"expvar"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/fieldlink"
)

const (
	// Each queue holds this many datagrams, and one more for each switch.
	baseQueueCapacity = 4096
	// The queue of acknowledgements holds only this share of that increment, about a
	// quarter of a second of them, since a late one proves little to its controller.
	acknowledgementQueueDivisor = 8
	// A read that empties the socket is followed by a pause of readInterval, so that
	// one wake-up serves many datagrams. It delays a report by half of that on average.
	readInterval = time.Millisecond
)

// Socket is a replica's field endpoint.
type Socket struct {
	// Urgent holds events and replies, and Routine heartbeats and sag reports.
	// A datagram that finds its queue full is dropped and counted.
	Urgent, Routine chan []byte

	replica *cluster.Replica
	udp     *udpSocket
	// urgentOutbound holds commands and polls, and routineOutbound acknowledgements and grants.
	urgentOutbound, routineOutbound chan fieldlink.Datagram
	filter                          *filter
	counters                        *expvar.Map
	// routes holds each controller's gateway, by address.
	routes           atomic.Pointer[[]*gateway]
	resolvedGateways sync.Map // HOST:PORT to *gateway
}

// Listen binds the replica's field address and resolves its gateways. The caller must call Run.
func Listen(replica *cluster.Replica, counters *expvar.Map) (*Socket, error) {
	switchCount := len(replica.Model.Switches)
	capacity := baseQueueCapacity + switchCount
	s := &Socket{
		Urgent: make(chan []byte, capacity), Routine: make(chan []byte, capacity),
		urgentOutbound:  make(chan fieldlink.Datagram, capacity),
		routineOutbound: make(chan fieldlink.Datagram, baseQueueCapacity+switchCount/acknowledgementQueueDivisor),
		replica:         replica, counters: counters,
		filter: newFilter(replica.Config.Index, replica.Manifest().FieldKeys, switchCount),
	}
	err := s.SetModel(replica.Model, nil)
	if err == nil {
		s.udp, err = listenUDP(replica.GetListenEndpoints().Field)
	}
	if err != nil {
		return nil, err
	}
	return s, nil
}

// Run receives and sends until ctx ends, then closes the socket.
func (s *Socket) Run(ctx context.Context) {
	defer s.udp.close()
	var group sync.WaitGroup
	group.Go(func() { s.sendDatagrams(ctx) })
	s.receiveDatagrams(ctx)
	group.Wait()
}

// Send queues a datagram for a controller, and retains its data. It never
// blocks: it drops and counts the datagram if the queue is full.
func (s *Socket) Send(datagram fieldlink.Datagram) {
	if len(datagram.Data) == 0 {
		return // the controller is revoked
	}
	if s.getRoute(datagram.To.Index()) == nil {
		s.counters.Add("datagrams_dropped_no_gateway", 1)
		return
	}
	queue, dropCounter := s.routineOutbound, "datagrams_dropped_routine_outbound_queue_full"
	if datagram.IsUrgent {
		queue, dropCounter = s.urgentOutbound, "datagrams_dropped_urgent_outbound_queue_full"
	}
	select {
	case queue <- datagram:
	default:
		s.counters.Add(dropCounter, 1)
	}
}

// ListKeyGenerations returns, by controller address, the newest key generation in which
// the controller has sent, or 0.
func (s *Socket) ListKeyGenerations() []uint32 {
	senders := *s.filter.senders.Load()
	generations := make([]uint32, len(senders))
	for index := range generations {
		generations[index] = senders[index].generation.Load()
	}
	return generations
}

func (s *Socket) receiveDatagrams(ctx context.Context) {
	messages := new(batch)
	for i := range batchSize {
		// The extra byte reveals an oversized datagram, which the kernel truncates.
		messages.setBuffer(i, make([]byte, fieldlink.MaxDatagramBytes+1))
	}
	var keys *fieldlink.Keyring
	start := time.Now()
	for ctx.Err() == nil {
		count, err := s.udp.transferMessages(unix.SYS_RECVMMSG, messages.headers[:])
		if err != nil {
			s.counters.Add("datagram_receive_errors", 1)
		}
		if count == 0 {
			s.udp.waitFor(unix.POLLIN)
			continue
		}
		if current := s.replica.Manifest().FieldKeys; current != keys {
			keys = current
			s.filter.endpoint.SetKeys(keys)
		}
		s.counters.Add("datagrams_received", int64(count))
		now := time.Since(start)
		for i := range count {
			s.enqueueDatagram(now, messages.getReceived(i))
		}
		if count < batchSize {
			time.Sleep(readInterval)
		}
	}
}

func (s *Socket) enqueueDatagram(now time.Duration, data []byte) {
	urgent, dropReason := s.filter.classifyDatagram(now, data)
	if dropReason == "" {
		queue := s.Routine
		if dropReason = "routine_queue_full"; urgent {
			queue, dropReason = s.Urgent, "urgent_queue_full"
		}
		select {
		case queue <- bytes.Clone(data):
			return
		default:
		}
	}
	s.counters.Add("datagrams_dropped_"+dropReason, 1)
}

// sendDatagrams fills each batch from the urgent queue first, so that a command
// waits for at most one batch of acknowledgements.
func (s *Socket) sendDatagrams(ctx context.Context) {
	messages, count := new(batch), 0
	add := func(datagram fieldlink.Datagram) {
		messages.setBuffer(count, datagram.Data)
		messages.setDestination(count, s.getRoute(datagram.To.Index()))
		count++
	}
	for ctx.Err() == nil {
		if len(s.urgentOutbound)+len(s.routineOutbound) == 0 {
			select {
			case datagram := <-s.urgentOutbound:
				add(datagram)
			case datagram := <-s.routineOutbound:
				add(datagram)
			case <-ctx.Done():
				return
			}
		}
		for _, queue := range []chan fieldlink.Datagram{s.urgentOutbound, s.routineOutbound} {
			for range min(len(queue), batchSize-count) {
				add(<-queue)
			}
		}
		s.sendBatch(ctx, messages.headers[:count])
		count = 0
	}
}

func (s *Socket) sendBatch(ctx context.Context, pending []messageHeader) {
	for len(pending) > 0 && ctx.Err() == nil {
		switch sentCount, err := s.udp.transferMessages(unix.SYS_SENDMMSG, pending); {
		case err != nil:
			// One unreachable gateway must not cost the rest of the batch.
			s.counters.Add("datagrams_dropped_send_error", 1)
			pending = pending[1:]
		case sentCount == 0:
			s.udp.waitFor(unix.POLLOUT)
		default:
			s.counters.Add("datagrams_sent", int64(sentCount))
			pending = pending[sentCount:]
		}
	}
}
