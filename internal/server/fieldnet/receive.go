package fieldnet

import (
	"context"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/cpu"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/gateway"
	"fenmark.example/fenmark/internal/util/prefetch"
	"fenmark.example/fenmark/internal/util/udpbatch"
	"fenmark.example/fenmark/internal/util/workers"
)

const (
	// The datagrams of one read are divided by sender among laneCount lanes, which take one worker for each datagramsPerWorker.
	laneCount          = 4
	datagramsPerWorker = 512
	// prefetchDistance is how many datagrams ahead of the present one memory is loaded.
	prefetchDistance = 4
)

// lane holds the datagrams of some controllers from one read of the socket, and then their reports.
type lane struct {
	datagrams       []receivedDatagram
	urgent, routine fieldlink.ReportBatch
	// replacedKeyChecks bounds the work of revokeReplacedGrant.
	replacedKeyChecks bucket
	confirmations     map[fieldlink.Address]confirmation
	_                 cpu.CacheLinePad
}

type receivedDatagram struct {
	packet *udpbatch.Packet
	data   []byte
	// from is unauthenticated.
	from fieldlink.Address
	// sourceAnswer is nil unless data is the copy in a gateway's query.
	sourceAnswer []byte
}

func (s *Socket) receiveDatagrams(ctx context.Context) {
	var keys *fieldlink.Keyring
	var lanes [laneCount]lane
	pool := workers.Pool(runtime.GOMAXPROCS(0))
	s.udp.ReceivePackets(ctx, func() int { return int(s.filter.senderCount.Load()) }, func(packets []udpbatch.Packet) {
		if current := s.replica.Manifest().FieldKeys; current != keys {
			keys = current
			s.filter.endpoint.SetKeys(keys)
		}
		s.filter.adoptSenders()
		now, datagramCount := time.Since(s.start), splitPackets(packets, &lanes)
		pool.LimitSize(datagramCount/datagramsPerWorker).RunTasks(laneCount, func(_, index int) { s.filterLane(now, &lanes[index]) })
		var urgent, routine [laneCount]fieldlink.ReportBatch
		for index := range lanes {
			urgent[index], routine[index] = lanes[index].urgent, lanes[index].routine
		}
		s.queueBatch(slices.Concat(urgent[:]...), s.Urgent, "datagrams_dropped_urgent_queue_full")
		s.queueBatch(slices.Concat(routine[:]...), s.Routine, "datagrams_dropped_routine_queue_full")
		s.counters.Add("field_packets_received", int64(len(packets)))
		s.counters.Add("datagrams_received", int64(datagramCount))
	}, func(error) { s.counters.Add("datagram_receive_errors", 1) })
}

// splitPackets adds each datagram to the lane of its sender, and returns their number.
func splitPackets(packets []udpbatch.Packet, lanes *[laneCount]lane) (datagramCount int) {
	const adjacentCount = 64 // Adjacent senders share cache lines, and so a lane.
	for index := range packets {
		for data := range udpbatch.SplitPacket(packets[index].Data) {
			datagramCount++
			answer, sealed, isQuery := gateway.SplitSourceQuery(data)
			if !isQuery { // The content of an envelope proves nothing about the envelope's source.
				sealed = fieldlink.UnpackDatagram(data)
			}
			from, _, _ := fieldlink.ParseHeader(sealed) // The filter reports an invalid header.
			l := &lanes[from/adjacentCount%laneCount]
			l.datagrams = append(l.datagrams, receivedDatagram{&packets[index], sealed, from, answer})
		}
	}
	return datagramCount
}

func (s *Socket) filterLane(now time.Duration, l *lane) {
	l.urgent, l.routine = l.urgent[:0], l.routine[:0]
	routes := s.routes.Load().controllers
	for index := -prefetchDistance; index < len(l.datagrams); index++ {
		if next := index + prefetchDistance; next < len(l.datagrams) && l.datagrams[next].from.Index() < len(routes) {
			prefetch.LoadObject(&routes[l.datagrams[next].from.Index()])
			s.filter.prefetchSender(l.datagrams[next].from)
		}
		if index < 0 {
			continue
		}
		if l.datagrams[index].sourceAnswer != nil {
			s.answerSourceQuery(now, l, l.datagrams[index])
		} else if dropReason := s.filterDatagram(now, l, l.datagrams[index]); dropReason != "" {
			s.counters.Add("datagrams_dropped_"+dropReason, 1)
			s.revokeReplacedGrant(now, l, l.datagrams[index], dropReason)
		}
	}
	l.datagrams = l.datagrams[:0]
}

// filterDatagram adds the report in a datagram to l. It discards the second gateway's copy without a reason.
func (s *Socket) filterDatagram(now time.Duration, l *lane, datagram receivedDatagram) (dropReason string) {
	route, gatewayIndex, isBundled := s.getRoute(datagram.from), -1, udpbatch.IsBundle(datagram.packet.Data)
	if route != nil {
		gatewayIndex = gateway.FindName(route.substation.addresses, datagram.packet.Source)
	}
	if gatewayIndex >= 0 && route.recordSecondCopy(now, gatewayIndex, datagram.data, isBundled) {
		return ""
	}
	report, urgent, dropReason := s.filter.classifyDatagram(now, datagram.data)
	if dropReason != "" {
		return dropReason
	}
	if gatewayIndex >= 0 {
		flags, timeMS, _ := fieldlink.PeekReport(report.Payload)
		route.recordDelivery(now, gatewayIndex, datagram.data, flags, timeMS, isBundled)
	}
	if urgent {
		l.urgent.AddReport(report)
	} else {
		l.routine.AddReport(report)
	}
	return ""
}

func (s *Socket) queueBatch(batch fieldlink.ReportBatch, queue chan fieldlink.ReportBatch, dropCounter string) {
	if len(batch) == 0 {
		return
	}
	if len(queue) < cap(queue) && len(queue)*len(batch) < maxQueuedBytes { // Only this goroutine sends.
		queue <- batch
		return
	}
	for range batch.SplitReports() {
		s.counters.Add(dropCounter, 1)
	}
}
