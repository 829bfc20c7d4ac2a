package posix

import (
	"errors"
	"fmt"
	"net/netip"
	"os"

	"golang.org/x/sys/unix"
)

// Inherit adopts a socket or a pipe that the parent process passed as descriptor fd.
func Inherit(fd int) (*os.File, error) {
	err := unix.SetNonblock(fd, true)
	if err == nil && fd == unix.Stdin {
		// os.Stdin may have registered descriptor 0 with the poller, which takes it only once.
		fd, err = unix.Dup(fd)
	}
	if err != nil {
		return nil, fmt.Errorf("inherited descriptor %d: %w", fd, err)
	}
	return os.NewFile(uintptr(fd), "socket"), nil
}

// NewPair returns both ends of a stream socket.
func NewPair() (first, second *os.File, err error) {
	fds, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return nil, nil, os.NewSyscallError("socketpair", err)
	}
	return os.NewFile(uintptr(fds[0]), "socket"), os.NewFile(uintptr(fds[1]), "socket"), nil
}

// openSocket creates a socket, prepares it in blocking mode, and hands it to the runtime's poller.
func openSocket(name string, family, kind int, prepare func(fd int) error) (*os.File, error) {
	fd, err := unix.Socket(family, kind|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	if err := errors.Join(prepare(fd), unix.SetNonblock(fd, true)); err != nil {
		_ = unix.Close(fd)
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return os.NewFile(uintptr(fd), name), nil
}

func encodeAddress(address netip.AddrPort) (family int, encoded unix.Sockaddr) {
	if ip := address.Addr().Unmap(); ip.Is4() {
		return unix.AF_INET, &unix.SockaddrInet4{Addr: ip.As4(), Port: int(address.Port())}
	}
	return unix.AF_INET6, &unix.SockaddrInet6{Addr: address.Addr().As16(), Port: int(address.Port())}
}

func decodeAddress(address unix.Sockaddr) netip.AddrPort {
	switch a := address.(type) {
	case *unix.SockaddrInet4:
		return netip.AddrPortFrom(netip.AddrFrom4(a.Addr), uint16(a.Port))
	case *unix.SockaddrInet6:
		return netip.AddrPortFrom(netip.AddrFrom16(a.Addr), uint16(a.Port))
	}
	return netip.AddrPort{}
}

func connectSocket(fd int, address unix.Sockaddr) error {
	for {
		if err := unix.Connect(fd, address); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

func listenSocket(fd int, address unix.Sockaddr) error {
	if err := unix.Bind(fd, address); err != nil {
		return err
	}
	return unix.Listen(fd, unix.SOMAXCONN)
}

// ListenUnix listens on a Unix stream socket at path, replacing a stale one.
func ListenUnix(path string) (*os.File, error) {
	if err := os.Remove(path); err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	return openSocket("listen on "+path, unix.AF_UNIX, unix.SOCK_STREAM, func(fd int) error {
		return listenSocket(fd, &unix.SockaddrUnix{Name: path})
	})
}

// DialUnix connects to the Unix stream socket at path.
func DialUnix(path string) (*os.File, error) {
	return openSocket("connection to "+path, unix.AF_UNIX, unix.SOCK_STREAM, func(fd int) error {
		return connectSocket(fd, &unix.SockaddrUnix{Name: path})
	})
}

// ListenTCP listens on address. Port 0 selects a free port.
func ListenTCP(address netip.AddrPort) (*os.File, error) {
	family, encoded := encodeAddress(address)
	return openSocket("listen on TCP "+address.String(), family, unix.SOCK_STREAM, func(fd int) error {
		return errors.Join(unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1), listenSocket(fd, encoded))
	})
}

// DialTCP connects to address, with Nagle's algorithm off.
func DialTCP(address netip.AddrPort) (*os.File, error) {
	family, encoded := encodeAddress(address)
	return openSocket("connection to "+address.String(), family, unix.SOCK_STREAM, func(fd int) error {
		return errors.Join(unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1), connectSocket(fd, encoded))
	})
}

// callRaw calls operation with the socket's descriptor. While that returns
// EAGAIN, it waits for the socket to become readable.
func callRaw(socket *os.File, operation func(fd int) error) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	var result error
	err = raw.Read(func(fd uintptr) bool {
		result = operation(int(fd))
		return !errors.Is(result, unix.EAGAIN)
	})
	return errors.Join(err, result)
}

// GetLocalAddress returns the address that a TCP or UDP socket is bound to.
func GetLocalAddress(socket *os.File) (address netip.AddrPort, err error) {
	err = callRaw(socket, func(fd int) error {
		encoded, err := unix.Getsockname(fd)
		address = decodeAddress(encoded)
		return err
	})
	return address, err
}

// Accept waits for the next connection.
func Accept(listener *os.File) (connection *os.File, err error) {
	for connection == nil && err == nil {
		err = callRaw(listener, func(fd int) error {
			accepted, _, err := unix.Accept4(fd, unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK)
			if err == nil {
				connection = os.NewFile(uintptr(accepted), "socket")
			} else if !errors.Is(err, unix.ECONNABORTED) {
				return err
			}
			return nil
		})
	}
	return connection, err
}
