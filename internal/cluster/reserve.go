package cluster

import (
	"errors"
	"fmt"
	"net/netip"

	"golang.org/x/sys/unix"
)

// Reservation holds free ports for one replica, so that no other program takes
// them while the replica is down. The held sockets receive nothing: with the
// replica down, connections are refused and datagrams are dropped.
type Reservation struct {
	Endpoints
	descriptors []int
}

// ReserveEndpoints reserves three free ports on the local IP address host.
func ReserveEndpoints(host string) (*Reservation, error) {
	ip, err := netip.ParseAddr(host)
	if err != nil {
		return nil, fmt.Errorf("reserve ports: %w", err)
	}
	r := new(Reservation)
	var apiErr, peerErr, fieldErr error
	r.API, apiErr = r.reservePort(ip, unix.SOCK_STREAM)
	r.Peer, peerErr = r.reservePort(ip, unix.SOCK_STREAM)
	r.Field, fieldErr = r.reservePort(ip, unix.SOCK_DGRAM)
	if err := errors.Join(apiErr, peerErr, fieldErr); err != nil {
		r.Close()
		return nil, fmt.Errorf("reserve ports on %s: %w", host, err)
	}
	return r, nil
}

func (r *Reservation) reservePort(ip netip.Addr, socketType int) (string, error) {
	family, address := unix.AF_INET6, unix.Sockaddr(&unix.SockaddrInet6{Addr: ip.As16()})
	if ip.Is4() {
		family, address = unix.AF_INET, &unix.SockaddrInet4{Addr: ip.As4()}
	}
	descriptor, err := unix.Socket(family, socketType|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return "", err
	}
	r.descriptors = append(r.descriptors, descriptor)
	if err := unix.Bind(descriptor, address); err != nil {
		return "", err
	}
	// Set after the bind, which could otherwise pick another reservation's port.
	if err := unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1); err != nil {
		return "", err
	}
	if address, err = unix.Getsockname(descriptor); err != nil {
		return "", err
	}
	if socketType == unix.SOCK_DGRAM {
		// Connected to itself, the socket matches no datagram for the replica.
		if err := unix.Connect(descriptor, address); err != nil {
			return "", err
		}
	}
	if ip.Is4() {
		return netip.AddrPortFrom(ip, uint16(address.(*unix.SockaddrInet4).Port)).String(), nil
	}
	return netip.AddrPortFrom(ip, uint16(address.(*unix.SockaddrInet6).Port)).String(), nil
}

// Close releases the ports. A running replica keeps them.
func (r *Reservation) Close() {
	for _, descriptor := range r.descriptors {
		_ = unix.Close(descriptor)
	}
	r.descriptors = nil
}
