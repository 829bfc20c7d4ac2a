package gateway

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

// A host name is looked up again after lookupRetryInterval if the last lookup failed, and otherwise after lookupInterval.
const (
	lookupRetryInterval = time.Second
	lookupInterval      = 30 * time.Second
)

// Name is a HOST:PORT whose address may be unknown for a time, or change. It is safe for concurrent use.
type Name struct {
	text    string
	address atomic.Pointer[netip.AddrPort]
	// lookupErr is the result of the last lookup, or nil before the first.
	lookupErr atomic.Pointer[error]
	// resolve is nil for an IP address.
	resolve func(string) (netip.AddrPort, error)
}

// ParseNames parses a comma-separated list of distinct HOST:PORT addresses. It looks up no host name.
func ParseNames(list string) (names []*Name, err error) {
	for text := range strings.SplitSeq(list, ",") {
		name := &Name{text: strings.TrimSpace(text), resolve: resolveAddress}
		host, port, _ := net.SplitHostPort(name.text) // Both are empty on an error.
		if number, err := net.LookupPort("udp", port); err != nil || number == 0 || host == "" {
			return nil, fmt.Errorf("the address is %q, expected HOST:PORT", text)
		}
		if slices.ContainsFunc(names, func(other *Name) bool { return other.text == name.text }) {
			return nil, fmt.Errorf("the address %s is listed twice", name)
		}
		name.address.Store(&netip.AddrPort{})
		if _, err := netip.ParseAddr(host); err == nil {
			if err := name.Resolve(); err != nil {
				return nil, err
			}
			name.resolve = nil
		}
		names = append(names, name)
	}
	return names, nil
}

// String returns the name as it was given.
func (n *Name) String() string { return n.text }

// GetAddress returns the result of the last successful lookup, in the form
// of the source of a udpbatch.Packet. It is invalid before the first.
func (n *Name) GetAddress() netip.AddrPort { return *n.address.Load() }

// GetProblem returns the error of the last lookup, if no lookup has succeeded.
func (n *Name) GetProblem() error {
	if err := n.lookupErr.Load(); err != nil && !n.GetAddress().IsValid() {
		return *err
	}
	return nil
}

// Resolve looks up a host name once. After an error, the earlier address stays in use.
func (n *Name) Resolve() error {
	if n.resolve == nil {
		return nil
	}
	address, err := n.resolve(n.text)
	if n.lookupErr.Store(&err); err == nil {
		n.address.Store(&address)
	}
	return err
}

// StartLookups resolves a host name in the background, now and then periodically, until ctx ends. It logs the first of consecutive failures.
func (n *Name) StartLookups(ctx context.Context, logger *slog.Logger) {
	if n.resolve == nil {
		return
	}
	go func() {
		for interval := lookupInterval; ctx.Err() == nil; {
			if err := n.Resolve(); err == nil {
				interval = lookupInterval
			} else if interval != lookupRetryInterval {
				logger.Warn("a host name does not resolve; retrying", "name", n.text, "error", err)
				interval = lookupRetryInterval
			}
			select {
			case <-time.After(interval):
			case <-ctx.Done():
			}
		}
	}()
}

func resolveAddress(text string) (netip.AddrPort, error) {
	resolved, err := net.ResolveUDPAddr("udp", text)
	if err != nil {
		return netip.AddrPort{}, err
	}
	if resolved.Zone != "" {
		if device, err := net.InterfaceByName(resolved.Zone); err == nil {
			resolved.Zone = strconv.Itoa(device.Index)
		}
	}
	return netip.AddrPortFrom(resolved.AddrPort().Addr().Unmap(), uint16(resolved.Port)), nil
}

// ResolveAddresses parses a list as ParseNames does, and requires every name to resolve now.
func ResolveAddresses(list string) (addresses []netip.AddrPort, err error) {
	names, err := ParseNames(list)
	for _, name := range names {
		if err := name.Resolve(); err != nil {
			return nil, err
		}
		addresses = append(addresses, name.GetAddress())
	}
	return addresses, err
}

// FindName returns the index of the first of names that has address, or -1.
func FindName(names []*Name, address netip.AddrPort) int {
	return slices.IndexFunc(names, func(name *Name) bool { return name.GetAddress() == address })
}
