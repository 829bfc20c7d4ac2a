// Package fieldnet is a replica's UDP socket. It authenticates, rate-limits and
// sorts incoming datagrams before they reach the event loop, and sends outgoing
// ones to a gateway of their substation. Both directions use batched system calls.
package fieldnet

import (
	"context"
	"expvar"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/gateway"
	"fenmark.example/fenmark/internal/udpbatch"
)

const (
	// A batch is queued after each read of the socket, or once it has batchBytes. Each inbound queue holds inboundCapacity.
	batchBytes      = 4 << 10
	inboundCapacity = 4096
	// Each outbound queue holds this many datagrams, and one more for each switch.
	baseQueueCapacity = 4096
	// The queue of acknowledgements holds only this share of that increment, about a
	// quarter of a second of them, since a late one proves little to its controller.
	acknowledgementQueueDivisor = 8
	// sendBatchSize bounds the datagrams that a command can find ahead of it.
	sendBatchSize = 256
)

// Socket is a replica's field endpoint.
type Socket struct {
	// Urgent holds events and replies, and Routine heartbeats and sag reports.
	// A batch that finds its queue full is dropped, and its datagrams are counted.
	Urgent, Routine chan fieldlink.ReportBatch
	// urgentBatch and routineBatch belong to the receiving goroutine.
	urgentBatch, routineBatch fieldlink.ReportBatch

	replica *cluster.Replica
	udp     udpbatch.Socket
	address *net.UDPAddr
	// urgentOutbound holds commands and polls, and routineOutbound acknowledgements and grants.
	urgentOutbound, routineOutbound chan fieldlink.Datagram
	filter                          *filter
	counters                        *expvar.Map
	start                           time.Time
	routes                          atomic.Pointer[routingTable]
	resolvedLists                   sync.Map // a list of gateways to []netip.AddrPort
}

// Listen binds the replica's field address and resolves its gateways. The caller must call Run.
func Listen(replica *cluster.Replica, counters *expvar.Map) (*Socket, error) {
	switchCount := len(replica.Model.Switches)
	capacity := baseQueueCapacity + switchCount
	s := &Socket{
		Urgent: make(chan fieldlink.ReportBatch, inboundCapacity), Routine: make(chan fieldlink.ReportBatch, inboundCapacity),
		urgentOutbound:  make(chan fieldlink.Datagram, capacity),
		routineOutbound: make(chan fieldlink.Datagram, baseQueueCapacity+switchCount/acknowledgementQueueDivisor),
		replica:         replica, counters: counters, start: time.Now(),
		filter: newFilter(replica.Config.Index, replica.Manifest().FieldKeys, switchCount),
	}
	err := s.SetModel(replica.Model, nil)
	if err == nil {
		s.udp, s.address, err = gateway.Listen(replica.GetListenEndpoints().Field)
	}
	if err != nil {
		return nil, err
	}
	return s, nil
}

// Run receives and sends until ctx ends, then closes the socket.
func (s *Socket) Run(ctx context.Context) {
	defer s.udp.Close()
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
	if s.getRoute(datagram.To) == nil {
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
	var keys *fieldlink.Keyring
	s.udp.ReceivePackets(ctx, func(packets []udpbatch.Packet) {
		if current := s.replica.Manifest().FieldKeys; current != keys {
			keys = current
			s.filter.endpoint.SetKeys(keys)
		}
		now, datagramCount := time.Since(s.start), 0
		for _, packet := range packets {
			for data := range udpbatch.SplitPacket(packet.Data) {
				s.filter.prefetchSender(data)
			}
			for data := range udpbatch.SplitPacket(packet.Data) {
				datagramCount++
				if dropReason := s.enqueueDatagram(now, &packet, fieldlink.UnpackDatagram(data)); dropReason != "" {
					s.counters.Add("datagrams_dropped_"+dropReason, 1)
				}
			}
			s.queueBatches(batchBytes)
		}
		s.queueBatches(1)
		s.counters.Add("field_packets_received", int64(len(packets)))
		s.counters.Add("datagrams_received", int64(datagramCount))
	}, func(error) { s.counters.Add("datagram_receive_errors", 1) })
}

// enqueueDatagram takes a datagram of packet. It discards the second gateway's copy without a reason.
func (s *Socket) enqueueDatagram(now time.Duration, packet *udpbatch.Packet, data []byte) (dropReason string) {
	from, _, _ := fieldlink.ParseHeader(data) // The filter reports an invalid header.
	route, gatewayIndex := s.getRoute(from), -1
	if route != nil {
		gatewayIndex = slices.Index(route.substation.addresses, packet.Source)
	}
	if gatewayIndex >= 0 && route.recordSecondCopy(gatewayIndex, data, udpbatch.IsBundle(packet.Data)) {
		return ""
	}
	report, urgent, dropReason := s.filter.classifyDatagram(now, data)
	if dropReason != "" {
		return dropReason
	}
	if gatewayIndex >= 0 {
		route.recordDelivery(now, gatewayIndex, data, udpbatch.IsBundle(packet.Data))
	}
	if urgent {
		s.urgentBatch.AddReport(report)
	} else {
		s.routineBatch.AddReport(report)
	}
	return ""
}

// queueBatches passes the batches that have minBytes to the event loop.
func (s *Socket) queueBatches(minBytes int) {
	if len(s.urgentBatch) >= minBytes {
		s.queueBatch(&s.urgentBatch, s.Urgent, "datagrams_dropped_urgent_queue_full")
	}
	if len(s.routineBatch) >= minBytes {
		s.queueBatch(&s.routineBatch, s.Routine, "datagrams_dropped_routine_queue_full")
	}
}

func (s *Socket) queueBatch(batch *fieldlink.ReportBatch, queue chan fieldlink.ReportBatch, dropCounter string) {
	select {
	case queue <- slices.Clone(*batch):
	default:
		for range batch.SplitReports() {
			s.counters.Add(dropCounter, 1)
		}
	}
	*batch = (*batch)[:0]
}

// sendDatagrams fills each batch from the urgent queue first. After it has emptied the
// queues, it lets routine datagrams gather for udpbatch.GatherTime, or until an urgent one comes.
func (s *Socket) sendDatagrams(ctx context.Context) {
	sender, gathering := udpbatch.NewSender(s.udp), time.NewTimer(0)
	defer gathering.Stop()
	batch := make([]fieldlink.Datagram, 0, sendBatchSize)
	for routine := s.routineOutbound; ctx.Err() == nil; batch = batch[:0] {
		if len(s.urgentOutbound)+len(routine) == 0 {
			select {
			case datagram := <-s.urgentOutbound:
				batch = append(batch, datagram)
			case datagram := <-routine:
				batch = append(batch, datagram)
			case <-gathering.C:
			case <-ctx.Done():
			}
		}
		for _, queue := range []chan fieldlink.Datagram{s.urgentOutbound, s.routineOutbound} {
			for range min(len(queue), sendBatchSize-len(batch)) {
				batch = append(batch, <-queue)
			}
		}
		s.sendBatch(sender, batch)
		if routine = s.routineOutbound; len(batch) > 0 && len(batch) < sendBatchSize {
			routine = nil
			gathering.Reset(udpbatch.GatherTime)
		}
	}
}

func (s *Socket) sendBatch(sender *udpbatch.Sender, batch []fieldlink.Datagram) {
	now := time.Since(s.start)
	for _, datagram := range batch {
		route := s.getRoute(datagram.To)
		index := route.chooseGateway(now, datagram.IsUrgent)
		if address := route.substation.addresses[index]; route.substation.acceptsBundles[index].Load() {
			sender.AddToBundle(address, datagram.Data)
		} else {
			sender.AddDatagram(address, datagram.Data)
		}
	}
	sentCount, droppedCount := sender.Flush()
	s.counters.Add("datagrams_sent", int64(sentCount))
	if droppedCount > 0 {
		s.counters.Add("datagrams_dropped_send_error", int64(droppedCount))
	}
}
