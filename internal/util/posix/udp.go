package posix

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// receiveBufferBytes is a request. The kernel caps it at net.core.rmem_max.
	receiveBufferBytes = 4 << 20
	// batchPeriod is how often a busy socket is read.
	batchPeriod = time.Millisecond
)

// BindUDP returns a UDP socket bound to address, for NewUDP or for a child
// process. Port 0 selects a free port.
func BindUDP(address netip.AddrPort) (*os.File, error) {
	return openUDP("bind UDP ", address, unix.Bind)
}

// OpenUDP returns an unbound, unconnected UDP socket of the family of address.
func OpenUDP(address netip.AddrPort) (*os.File, error) {
	return openUDP("UDP link to ", address, func(int, unix.Sockaddr) error { return nil })
}

func openUDP(label string, address netip.AddrPort, attach func(int, unix.Sockaddr) error) (*os.File, error) {
	family, encoded := encodeAddress(address)
	return openSocket(label+address.String(), family, unix.SOCK_DGRAM, func(fd int) error {
		return errors.Join(unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, receiveBufferBytes), attach(fd, encoded))
	})
}

// UDP is a socket that, while datagrams arrive faster than one a millisecond, is
// read in batches and wakes nobody in between. A wake-up costs the sender and the
// receiver more than the datagram does (journal/field-processes.md). The runtime's
// poller would wake on every arrival, so it watches only a one-shot epoll instance.
type UDP struct {
	fd    int
	epoll *os.File
}

// NewUDP takes over socket, and closes that handle.
func NewUDP(socket *os.File) (*UDP, error) {
	defer socket.Close()
	fd, err := unix.FcntlInt(socket.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("duplicate the UDP socket: %w", err)
	}
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, errors.Join(os.NewSyscallError("epoll_create1", err), unix.Close(fd))
	}
	err = errors.Join(unix.SetNonblock(epoll, true), unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLONESHOT}))
	if err != nil {
		return nil, errors.Join(os.NewSyscallError("epoll_ctl", err), unix.Close(fd), unix.Close(epoll))
	}
	return &UDP{fd: fd, epoll: os.NewFile(uintptr(epoll), "epoll")}, nil
}

// GetDescriptor returns the socket's descriptor, for batched sends.
func (u *UDP) GetDescriptor() int { return u.fd }

// Send sends one datagram without waiting. A datagram that cannot be sent is lost.
func (u *UDP) Send(data []byte, to netip.AddrPort) {
	_, encoded := encodeAddress(to)
	_ = unix.Sendto(u.fd, data, unix.MSG_DONTWAIT, encoded)
}

// ReceiveDatagrams calls handle for each datagram, truncated to maxBytes, and
// returns only on a failure. handle must not retain data.
func (u *UDP) ReceiveDatagrams(maxBytes int, handle func(data []byte, from netip.AddrPort)) error {
	buffer := make([]byte, maxBytes)
	for isBusy := false; ; {
		count := 0
		for {
			// Any other error is an ICMP report about an earlier send.
			size, from, err := unix.Recvfrom(u.fd, buffer, unix.MSG_DONTWAIT)
			if errors.Is(err, unix.EAGAIN) {
				break
			} else if err == nil {
				count++
				handle(buffer[:size], decodeAddress(from))
			}
		}
		if isBusy && count > 0 {
			time.Sleep(batchPeriod)
			continue
		}
		idleSince := time.Now()
		if err := u.waitForDatagram(); err != nil {
			return fmt.Errorf("wait for a datagram: %w", err)
		}
		isBusy = time.Since(idleSince) < batchPeriod
	}
}

func (u *UDP) waitForDatagram() error {
	isArmed := false
	return callRaw(u.epoll, func(epoll int) error {
		if !isArmed {
			isArmed = true
			if err := unix.EpollCtl(epoll, unix.EPOLL_CTL_MOD, u.fd, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}); err != nil {
				return err
			}
		}
		var events [1]unix.EpollEvent
		count, err := unix.EpollWait(epoll, events[:], 0)
		switch {
		case errors.Is(err, unix.EINTR):
			return nil
		case count == 0:
			return unix.EAGAIN
		}
		return err
	})
}
