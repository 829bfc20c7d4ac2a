package udpbatch

import (
	"net/netip"

	"golang.org/x/sys/unix"
)

// Sender collects datagrams until Flush, or until it has a full batch of packets.
// It is not safe for concurrent use.
type Sender struct {
	socket   Socket
	messages batch
	packets  []outgoingPacket
	// openBundles holds the index in packets of the last bundle for each destination.
	openBundles             map[netip.AddrPort]int
	sentCount, droppedCount int
}

type outgoingPacket struct {
	to            netip.AddrPort
	data          []byte
	datagramCount int
}

// NewSender returns a Sender that sends from socket.
func NewSender(socket Socket) *Sender {
	return &Sender{socket: socket, packets: make([]outgoingPacket, 0, batchSize), openBundles: map[netip.AddrPort]int{}}
}

// AddDatagram copies datagram, which must not be empty, into a packet of its own.
func (s *Sender) AddDatagram(to netip.AddrPort, datagram []byte) { s.addPacket(to, datagram, 1) }

// AddToBundle copies datagram into a bundle. The receiver must call SplitPacket.
func (s *Sender) AddToBundle(to netip.AddrPort, datagram []byte) {
	index, isOpen := s.openBundles[to]
	if !isOpen || !hasRoom(s.packets[index].data, datagram) {
		index = s.addPacket(to, []byte(bundleHeader), 0)
		s.openBundles[to] = index
	}
	packet := &s.packets[index]
	packet.data = appendDatagram(packet.data, datagram)
	packet.datagramCount++
}

func (s *Sender) addPacket(to netip.AddrPort, data []byte, datagramCount int) (index int) {
	if len(s.packets) == batchSize {
		s.sendPackets()
	}
	index = len(s.packets)
	s.packets = s.packets[:index+1]
	s.packets[index] = outgoingPacket{to, append(s.packets[index].data[:0], data...), datagramCount}
	return index
}

// Flush sends what was added. It returns the numbers of datagrams that the
// kernel took and refused since the last Flush.
func (s *Sender) Flush() (sentCount, droppedCount int) {
	s.sendPackets()
	sentCount, droppedCount, s.sentCount, s.droppedCount = s.sentCount, s.droppedCount, 0, 0
	return sentCount, droppedCount
}

func (s *Sender) sendPackets() {
	for index, packet := range s.packets {
		s.messages.setMessage(index, packet.data)
		encodeAddress(&s.messages.addresses[index], packet.to)
	}
	for next, mayWait := 0, true; next < len(s.packets); {
		count, err := s.socket.transferMessages(unix.SYS_SENDMMSG, s.messages.headers[next:len(s.packets)])
		for _, packet := range s.packets[next : next+count] {
			s.sentCount += packet.datagramCount
		}
		switch next += count; {
		case count > 0:
		case err == nil && mayWait:
			mayWait = s.socket.waitFor(unix.POLLOUT)
		default: // One unreachable destination must not cost the rest of the batch.
			s.droppedCount += s.packets[next].datagramCount
			next++
		}
	}
	s.packets = s.packets[:0]
	clear(s.openBundles)
}
