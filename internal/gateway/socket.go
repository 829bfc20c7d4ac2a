package gateway

import (
	"context"
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"

	"fenmark.example/fenmark/internal/util/udpbatch"
)

// socketBufferBytes is a request. The kernel caps it at net.core.rmem_max.
const socketBufferBytes = 4 << 20

// Listen binds the UDP socket of a gateway or a replica to HOST:PORT, and returns it with its address.
func Listen(address string) (udpbatch.Socket, *net.UDPAddr, error) {
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error {
		return controlSocket(raw, func(descriptor int) error {
			return errors.Join(
				// SO_REUSEADDR shares the port with a cluster.Reservation.
				unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1),
				unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, socketBufferBytes),
				unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_SNDBUF, socketBufferBytes))
		})
	}}
	connection, err := config.ListenPacket(context.Background(), "udp", address)
	if err != nil {
		return -1, nil, err
	}
	defer connection.Close() // This removes the socket from the poller; the duplicate stays bound.
	raw, err := connection.(*net.UDPConn).SyscallConn()
	if err != nil {
		return -1, nil, err
	}
	duplicate := -1
	err = controlSocket(raw, func(descriptor int) (err error) {
		// Linux shares a port only if all its sockets have the option, so no later one can take the datagrams.
		if err = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, 0); err == nil {
			duplicate, err = unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
		}
		return err
	})
	return udpbatch.Socket(duplicate), connection.LocalAddr().(*net.UDPAddr), err
}

func controlSocket(raw syscall.RawConn, control func(descriptor int) error) error {
	var controlErr error
	err := raw.Control(func(descriptor uintptr) { controlErr = control(int(descriptor)) })
	return errors.Join(err, controlErr)
}
