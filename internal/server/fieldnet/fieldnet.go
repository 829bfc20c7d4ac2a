// Package fieldnet is a replica's UDP socket. It authenticates, rate-limits and
// sorts incoming datagrams before they reach the event loop, and sends outgoing
// ones to a gateway of their substation. Both directions use batched system calls.
package fieldnet

import (
	"context"
	"expvar"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/gateway"
	"fenmark.example/fenmark/internal/util/udpbatch"
)

const (
	// Each read of the socket gives a batch. An inbound queue holds inboundCapacity of them, and about maxQueuedBytes.
	inboundCapacity = 4096
	maxQueuedBytes  = 16 << 20
	// routineGatherTime is how long acknowledgements and grants wait for others to share their packets.
	routineGatherTime = 5 * time.Millisecond
	// Each outbound queue holds this many datagrams, and one more for each switch.
	baseQueueCapacity = 4096
	// The queue of acknowledgements holds only this share of that increment, about a
	// quarter of a second of them, since a late one proves little to its controller.
	acknowledgementQueueDivisor = 8
	// sendBatchSize bounds the datagrams that a command can find ahead of it.
	sendBatchSize = 1024
)

// Socket is a replica's field endpoint.
type Socket struct {
	// Urgent holds events and replies, and Routine heartbeats and sag reports.
	// A batch that finds its queue full is dropped, and its datagrams are counted.
	Urgent, Routine chan fieldlink.ReportBatch

	replica *cluster.Replica
	udp     udpbatch.Socket
	address *net.UDPAddr
	// urgentOutbound holds commands and polls, and routineOutbound acknowledgements and grants.
	urgentOutbound, routineOutbound chan fieldlink.Datagram
	filter                          *filter
	counters                        *expvar.Map
	start                           time.Time
	routes                          atomic.Pointer[routingTable]
	grantRevocation                 atomic.Pointer[fieldlink.Downlink]
	// gatewayLists maps a list of gateways to its []*gateway.Name, which are looked up until stopLookups ends lookupContext.
	gatewayLists  sync.Map
	lookupContext context.Context
	stopLookups   context.CancelFunc
}

// Listen binds the replica's field address and starts to resolve its gateways. The caller must call Run.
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
	s.lookupContext, s.stopLookups = context.WithCancel(context.Background())
	err := s.SetModel(replica.Model, nil)
	if err == nil {
		s.udp, s.address, err = gateway.Listen(replica.GetListenEndpoints().Field)
	}
	if err != nil {
		s.stopLookups()
		return nil, err
	}
	return s, nil
}

// Run receives and sends until ctx ends, then closes the socket.
func (s *Socket) Run(ctx context.Context) {
	defer s.udp.Close()
	defer s.stopLookups()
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

// sendDatagrams fills each batch from the urgent queue first. After it has emptied the
// queues, it lets routine datagrams gather for routineGatherTime, or until an urgent one comes.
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
			gathering.Reset(routineGatherTime)
		}
	}
}

func (s *Socket) sendBatch(sender *udpbatch.Sender, batch []fieldlink.Datagram) {
	now := time.Since(s.start)
	for _, datagram := range batch {
		route := s.getRoute(datagram.To)
		if route == nil {
			s.counters.Add("datagrams_dropped_no_gateway", 1)
			continue
		}
		index := route.chooseGateway(now, datagram.IsUrgent)
		if addresses := route.substation.addresses; !addresses[index].GetAddress().IsValid() {
			index = len(addresses) - 1 - index
		}
		if address := route.substation.addresses[index].GetAddress(); !address.IsValid() {
			s.counters.Add("datagrams_dropped_no_gateway", 1)
		} else if route.substation.acceptsBundles[index].Load() {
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
