package fieldnet

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"strconv"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	batchSize = 128
	// socketBufferBytes is a request. The kernel caps it at net.core.rmem_max.
	socketBufferBytes = 4 << 20
	// maxWaitTime bounds the time that a waiting goroutine needs to notice a shutdown.
	maxWaitTime = 50 * time.Millisecond
)

// udpSocket is a socket that Go's network poller does not watch. The poller wakes a
// thread for every datagram that arrives or leaves, even while no goroutine waits
// for the socket: see journal/runtime-steady-state.md.
type udpSocket struct {
	descriptor int
	address    net.Addr
}

func listenUDP(address string) (*udpSocket, error) {
	config := net.ListenConfig{Control: setSocketOptions}
	connection, err := config.ListenPacket(context.Background(), "udp", address)
	if err != nil {
		return nil, err
	}
	defer connection.Close() // This removes the socket from the poller; the duplicate stays bound.
	raw, err := connection.(*net.UDPConn).SyscallConn()
	if err != nil {
		return nil, err
	}
	s := &udpSocket{address: connection.LocalAddr()}
	var duplicateErr error
	err = raw.Control(func(descriptor uintptr) {
		s.descriptor, duplicateErr = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
	})
	return s, errors.Join(err, duplicateErr)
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

func (s *udpSocket) close() { _ = unix.Close(s.descriptor) }

// waitFor blocks until one of the poll events occurs, or for maxWaitTime.
func (s *udpSocket) waitFor(events int16) {
	// After any error, the caller's next transfer reports the state of the socket.
	_, _ = unix.Poll([]unix.PollFd{{Fd: int32(s.descriptor), Events: events}}, int(maxWaitTime.Milliseconds()))
}

// transferMessages calls recvmmsg or sendmmsg, and returns the number of messages transferred.
// That is 0 if the call would block. A raw call does not wake the runtime's monitor thread.
func (s *udpSocket) transferMessages(call uintptr, headers []messageHeader) (int, error) {
	count, _, errno := unix.RawSyscall6(call, uintptr(s.descriptor), uintptr(unsafe.Pointer(&headers[0])), uintptr(len(headers)), unix.MSG_DONTWAIT, 0, 0)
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
}

// setBuffer gives the message at index its data, which must not be empty.
func (b *batch) setBuffer(index int, data []byte) {
	b.vectors[index].Base = &data[0]
	b.vectors[index].SetLen(len(data))
	b.headers[index].Iov = &b.vectors[index]
	b.headers[index].SetIovlen(1)
}

// getReceived returns the datagram that the kernel wrote to the buffer at index.
func (b *batch) getReceived(index int) []byte {
	return unsafe.Slice(b.vectors[index].Base, b.headers[index].size)
}

func (b *batch) setDestination(index int, to *gateway) {
	b.headers[index].Name, b.headers[index].Namelen = (*byte)(unsafe.Pointer(&to.encoded)), to.encodedSize
}

// gateway is a destination, with its address as the kernel takes it.
type gateway struct {
	*net.UDPAddr
	// encoded has room for either family. A dual-stack socket accepts both.
	encoded     unix.RawSockaddrInet6
	encodedSize uint32
}

func newGateway(address *net.UDPAddr) *gateway {
	g := &gateway{UDPAddr: address}
	port := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, uint16(address.Port)))
	if ip := address.IP.To4(); ip != nil || address.IP == nil {
		encoded := (*unix.RawSockaddrInet4)(unsafe.Pointer(&g.encoded))
		encoded.Family, encoded.Port, g.encodedSize = unix.AF_INET, port, unix.SizeofSockaddrInet4
		copy(encoded.Addr[:], ip)
		return g
	}
	g.encoded, g.encodedSize = unix.RawSockaddrInet6{Family: unix.AF_INET6, Port: port, Addr: [net.IPv6len]byte(address.IP)}, unix.SizeofSockaddrInet6
	if device, err := net.InterfaceByName(address.Zone); err == nil {
		g.encoded.Scope_id = uint32(device.Index)
	} else if index, err := strconv.ParseUint(address.Zone, 10, 32); err == nil {
		g.encoded.Scope_id = uint32(index)
	}
	return g
}
