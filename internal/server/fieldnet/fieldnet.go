// Package fieldnet is a replica's UDP socket. It authenticates, rate-limits and
// sorts incoming datagrams before they reach the event loop, and sends outgoing
// ones to their substation's gateway. Both directions use batched system calls.
package fieldnet

import (
	"bytes"
	"context"
	"errors"
	"expvar"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"

	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/fieldlink"
)

const (
	batchSize = 128
	// socketBufferBytes is a request. The kernel caps it at net.core.rmem_max.
	socketBufferBytes = 4 << 20
	// Each queue holds this many datagrams, and one more for each switch.
	baseQueueCapacity = 4096
)

// Socket is a replica's field endpoint.
type Socket struct {
	// Urgent holds events and replies, and Routine heartbeats and sag reports.
	// A datagram that finds its queue full is dropped and counted.
	Urgent, Routine chan []byte

	replica    *cluster.Replica
	connection *ipv4.PacketConn
	outbound   chan fieldlink.Datagram
	filter     *filter
	counters   *expvar.Map
	// routes holds each controller's gateway, by address.
	routes           atomic.Pointer[[]*net.UDPAddr]
	resolvedGateways sync.Map // HOST:PORT to *net.UDPAddr
}

// Listen binds the replica's field address and resolves its gateways.
func Listen(replica *cluster.Replica, counters *expvar.Map) (*Socket, error) {
	capacity := baseQueueCapacity + len(replica.Model.Switches)
	s := &Socket{
		Urgent: make(chan []byte, capacity), Routine: make(chan []byte, capacity), outbound: make(chan fieldlink.Datagram, capacity),
		replica: replica, counters: counters,
		filter: newFilter(replica.Config.Index, replica.Manifest().FieldKeys, len(replica.Model.Switches)),
	}
	if err := s.SetModel(replica.Model, nil); err != nil {
		return nil, err
	}
	config := net.ListenConfig{Control: setSocketOptions}
	connection, err := config.ListenPacket(context.Background(), "udp", replica.GetListenEndpoints().Field)
	if err != nil {
		return nil, err
	}
	// The batch calls of package ipv4 serve both address families.
	s.connection = ipv4.NewPacketConn(connection)
	return s, nil
}

// setSocketOptions sets SO_REUSEADDR to share the port with a cluster.Reservation.
func setSocketOptions(_, _ string, raw syscall.RawConn) error {
	var optionErr error
	err := raw.Control(func(descriptor uintptr) {
		optionErr = errors.Join(
			unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_REUSEADDR, 1),
			unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUF, socketBufferBytes),
			unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_SNDBUF, socketBufferBytes))
	})
	return errors.Join(err, optionErr)
}

// Run receives and sends until ctx ends, then closes the socket.
func (s *Socket) Run(ctx context.Context) {
	context.AfterFunc(ctx, s.Close)
	var group sync.WaitGroup
	group.Go(func() { s.sendDatagrams(ctx) })
	s.receiveDatagrams(ctx)
	group.Wait()
}

// Close releases the field address.
func (s *Socket) Close() { _ = s.connection.Close() }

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
	select {
	case s.outbound <- datagram:
	default:
		s.counters.Add("datagrams_dropped_outbound_queue_full", 1)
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

func newBatch() []ipv4.Message {
	batch := make([]ipv4.Message, batchSize)
	for i := range batch {
		batch[i].Buffers = make([][]byte, 1)
	}
	return batch
}

func (s *Socket) receiveDatagrams(ctx context.Context) {
	batch := newBatch()
	for i := range batch {
		// The extra byte reveals an oversized datagram, which the kernel truncates.
		batch[i].Buffers[0] = make([]byte, fieldlink.MaxDatagramBytes+1)
	}
	var keys *fieldlink.Keyring
	start := time.Now()
	for ctx.Err() == nil {
		count, err := s.connection.ReadBatch(batch, 0)
		if err != nil {
			s.counters.Add("datagram_receive_errors", 1)
			continue
		}
		if current := s.replica.Manifest().FieldKeys; current != keys {
			keys = current
			s.filter.endpoint.SetKeys(keys)
		}
		s.counters.Add("datagrams_received", int64(count))
		now := time.Since(start)
		for i := range count {
			s.enqueueDatagram(now, batch[i].Buffers[0][:batch[i].N])
		}
	}
}

func (s *Socket) enqueueDatagram(now time.Duration, data []byte) {
	urgent, dropReason := s.filter.classify(now, data)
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

func (s *Socket) sendDatagrams(ctx context.Context) {
	batch := newBatch()
	for {
		select {
		case datagram := <-s.outbound:
			s.setMessage(&batch[0], datagram)
		case <-ctx.Done():
			return
		}
		count := 1 + min(len(s.outbound), batchSize-1)
		for i := 1; i < count; i++ {
			s.setMessage(&batch[i], <-s.outbound)
		}
		for pending := batch[:count]; len(pending) > 0; {
			sentCount, err := s.connection.WriteBatch(pending, 0)
			if err != nil {
				// One unreachable gateway must not cost the rest of the batch.
				s.counters.Add("datagrams_dropped_send_error", 1)
				pending = pending[1:]
				continue
			}
			s.counters.Add("datagrams_sent", int64(sentCount))
			pending = pending[sentCount:]
		}
	}
}

func (s *Socket) setMessage(message *ipv4.Message, datagram fieldlink.Datagram) {
	message.Buffers[0] = datagram.Data
	message.Addr = s.getRoute(datagram.To.Index())
}
