// Package udpbatch carries field datagrams between replicas, gateways and collectors
// at high rates: many packets in each system call, and many datagrams in each packet.
// It does not import package net, since the small device programs link it.
package udpbatch

import (
	"context"
	"encoding/binary"
	"net/netip"
	"strconv"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	batchSize = 128
	// The gather time is the pause after a read that empties the socket, so that one wake-up
	// serves many packets. A packet that finds the socket idle is handled at once.
	minGatherTime       = time.Millisecond
	maxGatherTime       = 4 * time.Millisecond
	gatherTimePerSender = 40 * time.Nanosecond
	// maxWaitTime bounds the time that a waiting goroutine needs to notice a shutdown.
	maxWaitTime = 50 * time.Millisecond
)

// Socket is the descriptor of a UDP socket that Go's network poller does not watch. The
// poller wakes a thread for every datagram that arrives or leaves, even while no goroutine
// waits for the socket: see journal/runtime-steady-state.md.
type Socket int

// Close closes the socket.
func (s Socket) Close() { _ = unix.Close(int(s)) }

// Packet is a received datagram or bundle.
type Packet struct {
	// Data is truncated to one byte more than MaxBundleBytes.
	Data   []byte
	Source netip.AddrPort
}

// ReceivePackets passes each batch of packets to handle, which must not retain them,
// and each error of a read to handleError. An idle socket gives an empty batch every maxWaitTime. It returns when ctx ends.
func (s Socket) ReceivePackets(ctx context.Context, getSenderCount func() int, handle func([]Packet), handleError func(error)) {
	messages, packets := new(batch), make([]Packet, batchSize)
	for i := range batchSize {
		messages.setMessage(i, make([]byte, MaxBundleBytes+1))
	}
	for ctx.Err() == nil {
		count, err := s.transferMessages(unix.SYS_RECVMMSG, messages.headers[:])
		if err != nil {
			handleError(err)
		}
		if count == 0 {
			if !s.waitFor(unix.POLLIN) {
				handle(nil)
			}
			continue
		}
		for i := range count {
			packets[i] = Packet{unsafe.Slice(messages.vectors[i].Base, messages.headers[i].size), decodeAddress(&messages.addresses[i])}
		}
		handle(packets[:count])
		if count < batchSize {
			time.Sleep(ChooseGatherTime(getSenderCount()))
		}
	}
}

// ChooseGatherTime returns the pause between the reads of a socket that serves senderCount controllers.
func ChooseGatherTime(senderCount int) time.Duration {
	return min(max(time.Duration(senderCount)*gatherTimePerSender, minGatherTime), maxGatherTime)
}

// waitFor blocks until one of the poll events occurs. It returns false if maxWaitTime passes first.
func (s Socket) waitFor(events int16) bool {
	// After any error, the caller's next transfer reports the state of the socket.
	count, _ := unix.Poll([]unix.PollFd{{Fd: int32(s), Events: events}}, int(maxWaitTime.Milliseconds()))
	return count != 0
}

// transferMessages calls recvmmsg or sendmmsg, and returns the number of messages transferred.
// That is 0 if the call would block. A raw call does not wake the runtime's monitor thread.
func (s Socket) transferMessages(call uintptr, headers []messageHeader) (int, error) {
	count, _, errno := unix.RawSyscall6(call, uintptr(s), uintptr(unsafe.Pointer(&headers[0])), uintptr(len(headers)), unix.MSG_DONTWAIT, 0, 0)
	switch errno {
	case 0:
		return int(count), nil
	case unix.EAGAIN, unix.EINTR:
		return 0, nil
	}
	return 0, errno
}

// messageHeader is Linux's struct mmsghdr.
type messageHeader struct {
	unix.Msghdr
	size uint32
}

// batch holds the arguments of one transfer.
type batch struct {
	headers [batchSize]messageHeader
	vectors [batchSize]unix.Iovec
	// Each address has room for either family. A dual-stack socket accepts both.
	addresses [batchSize]unix.RawSockaddrInet6
}

// setMessage gives the message at index its data, which must not be empty.
func (b *batch) setMessage(index int, data []byte) {
	b.vectors[index].Base = &data[0]
	b.vectors[index].SetLen(len(data))
	header := &b.headers[index]
	header.Name, header.Namelen, header.Iov = (*byte)(unsafe.Pointer(&b.addresses[index])), unix.SizeofSockaddrInet6, &b.vectors[index]
	header.SetIovlen(1)
}

// swapPort converts a port between the host's and the network's byte order.
func swapPort(port uint16) uint16 {
	return binary.NativeEndian.Uint16([]byte{byte(port >> 8), byte(port)})
}

// encodeAddress takes an address whose zone, if any, is an interface index.
func encodeAddress(encoded *unix.RawSockaddrInet6, address netip.AddrPort) {
	ip, port := address.Addr().Unmap(), swapPort(address.Port())
	if ip.Is4() {
		*(*unix.RawSockaddrInet4)(unsafe.Pointer(encoded)) = unix.RawSockaddrInet4{Family: unix.AF_INET, Port: port, Addr: ip.As4()}
		return
	}
	*encoded = unix.RawSockaddrInet6{Family: unix.AF_INET6, Port: port, Addr: ip.As16()}
	if ip.Zone() != "" {
		index, _ := strconv.ParseUint(ip.Zone(), 10, 32) // With 0, the send fails.
		encoded.Scope_id = uint32(index)
	}
}

func decodeAddress(encoded *unix.RawSockaddrInet6) netip.AddrPort {
	if encoded.Family == unix.AF_INET {
		return netip.AddrPortFrom(netip.AddrFrom4((*unix.RawSockaddrInet4)(unsafe.Pointer(encoded)).Addr), swapPort(encoded.Port))
	}
	ip := netip.AddrFrom16(encoded.Addr).Unmap()
	if encoded.Scope_id != 0 {
		ip = ip.WithZone(strconv.Itoa(int(encoded.Scope_id)))
	}
	return netip.AddrPortFrom(ip, swapPort(encoded.Port))
}
