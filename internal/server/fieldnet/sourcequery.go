package fieldnet

import (
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/util/udpbatch"
)

// confirmationLifetime is for how long only a later status confirms a controller's source, so that a replayed
// one does not. It ends because a new cabinet's clock may be behind the earlier one's.
const confirmationLifetime = time.Minute

// confirmation is the last status of a controller that confirmed its source.
type confirmation struct {
	timeMS    uint32
	expiresAt time.Duration
}

// answerSourceQuery tells a gateway that the source of datagram is the controller's own, if datagram proves that.
func (s *Socket) answerSourceQuery(now time.Duration, l *lane, datagram receivedDatagram) {
	if datagram.from.Index() >= len(*s.filter.senders.Load()) {
		return
	}
	report, err := s.filter.endpoint.OpenReport(datagram.data)
	_, timeMS, isValid := fieldlink.PeekReport(report.Payload)
	last := l.confirmations[datagram.from]
	if err != nil || !isValid || now < last.expiresAt && int32(timeMS-last.timeMS) <= 0 {
		s.counters.Add("source_queries_refused", 1)
		return
	}
	if l.confirmations == nil {
		l.confirmations = map[fieldlink.Address]confirmation{}
	}
	l.confirmations[datagram.from] = confirmation{timeMS, now + confirmationLifetime}
	sender := udpbatch.NewSender(s.udp)
	sender.AddDatagram(datagram.packet.Source, datagram.sourceAnswer)
	sentCount, _ := sender.Flush()
	s.counters.Add("source_queries_confirmed", int64(sentCount))
}
