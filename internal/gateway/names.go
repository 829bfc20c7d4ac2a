package gateway

import (
	"cmp"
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

	"fenmark.example/fenmark/internal/fieldlink"
)

const (
	// A host name is looked up again after lookupRetryInterval if the last lookup failed or another was requested,
	// and otherwise after lookupInterval.
	lookupRetryInterval = time.Second
	lookupInterval      = 30 * time.Second
	// A lookup that takes slowLookupTime has met a silent name server.
	slowLookupTime = time.Second
)

// Name is a HOST:PORT whose addresses may be unknown for a time, or change. It is safe for concurrent use.
type Name struct {
	text      string
	addresses atomic.Pointer[[]netip.AddrPort]
	// lastLookup is the last that has ended, or nil.
	lastLookup atomic.Pointer[lookupResult]
	// runningSince is nil unless a lookup is running.
	runningSince   atomic.Pointer[time.Time]
	lookupRequests chan struct{}
	// resolve is nil for an IP address.
	resolve func(string) ([]netip.AddrPort, error)
}

type lookupResult struct {
	duration time.Duration
	err      error
}

// ParseName parses a HOST:PORT address. It looks up no host name.
func ParseName(text string) (*Name, error) {
	name := &Name{text: strings.TrimSpace(text), resolve: lookUpAddresses, lookupRequests: make(chan struct{}, 1)}
	host, port, _ := net.SplitHostPort(name.text) // Both are empty on an error.
	if number, err := net.LookupPort("udp", port); err != nil || number == 0 || host == "" {
		return nil, fmt.Errorf("the address is %q, expected HOST:PORT", text)
	}
	name.addresses.Store(new([]netip.AddrPort))
	if _, err := netip.ParseAddr(host); err == nil {
		if err := name.Resolve(); err != nil {
			return nil, err
		}
		name.resolve = nil
	}
	return name, nil
}

// ParseNames parses a comma-separated list of distinct HOST:PORT addresses. It looks up no host name.
func ParseNames(list string) ([]*Name, error) { return parseNameList(list, false) }

// ParseReplicaNames is ParseNames for a list by index. The Name of a fieldlink.VacantIndex never has an address.
func ParseReplicaNames(list string) ([]*Name, error) { return parseNameList(list, true) }

func parseNameList(list string, allowsVacant bool) (names []*Name, err error) {
	for text := range strings.SplitSeq(list, ",") {
		if allowsVacant && strings.TrimSpace(text) == fieldlink.VacantIndex {
			vacant := &Name{text: fieldlink.VacantIndex}
			vacant.addresses.Store(new([]netip.AddrPort))
			names = append(names, vacant)
			continue
		}
		name, err := ParseName(text)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(names, func(other *Name) bool { return other.text == name.text }) {
			return nil, fmt.Errorf("the address %s is listed twice", name)
		}
		names = append(names, name)
	}
	return names, nil
}

// String returns the name as it was given.
func (n *Name) String() string { return n.text }

// ListAddresses returns the result of the last successful lookup, IPv4 first. The caller must not modify it.
func (n *Name) ListAddresses() []netip.AddrPort { return *n.addresses.Load() }

// GetAddress returns the first of ListAddresses, in the form of the source of a udpbatch.Packet.
// It is invalid until a lookup has succeeded.
func (n *Name) GetAddress() netip.AddrPort {
	if addresses := n.ListAddresses(); len(addresses) > 0 {
		return addresses[0]
	}
	return netip.AddrPort{}
}

// GetProblem returns the error of the last lookup, if no lookup has succeeded.
func (n *Name) GetProblem() error {
	if last := n.lastLookup.Load(); last != nil && !n.GetAddress().IsValid() {
		return last.err
	}
	return nil
}

// DescribeLookupProblem returns "" unless the last lookup has failed, or it or the running one is slow.
func (n *Name) DescribeLookupProblem() string {
	last, consequence := *cmp.Or(n.lastLookup.Load(), &lookupResult{}), ""
	if startedAt := n.runningSince.Load(); startedAt != nil {
		last.duration = max(last.duration, time.Since(*startedAt))
	}
	if address := n.GetAddress(); address.IsValid() {
		consequence = fmt.Sprintf(", and the cached address %s is in use", address)
	}
	switch {
	case last.err != nil:
		return fmt.Sprintf("the lookup of %s fails (%v)%s", n, last.err, consequence)
	case last.duration >= slowLookupTime:
		return fmt.Sprintf("the lookup of %s takes over %v%s", n, slowLookupTime, consequence)
	}
	return ""
}

// Resolve looks up a host name once. After an error, the earlier addresses stay in use.
func (n *Name) Resolve() error {
	if n.resolve == nil {
		return nil
	}
	startedAt := time.Now()
	n.runningSince.Store(&startedAt)
	defer n.runningSince.Store(nil)
	addresses, err := n.resolve(n.text)
	if n.lastLookup.Store(&lookupResult{time.Since(startedAt), err}); err == nil {
		n.addresses.Store(&addresses)
	}
	return err
}

// RequestLookup brings the next background lookup forward. It does not block.
func (n *Name) RequestLookup() {
	select {
	case n.lookupRequests <- struct{}{}:
	default:
	}
}

// StartLookups resolves a host name in the background, now and then periodically, until ctx ends.
// It logs the first of consecutive failures.
func (n *Name) StartLookups(ctx context.Context, logger *slog.Logger) {
	if n.resolve == nil {
		return
	}
	go func() {
		for wasFailing := false; ctx.Err() == nil; {
			err := n.Resolve()
			if err != nil && !wasFailing {
				logger.Warn("a host name does not resolve; retrying", "name", n.text, "error", err)
			}
			if wasFailing = err != nil; wasFailing {
				n.RequestLookup()
			}
			time.Sleep(lookupRetryInterval)
			select {
			case <-time.After(lookupInterval - lookupRetryInterval):
			case <-n.lookupRequests:
			case <-ctx.Done():
			}
		}
	}()
}

func lookUpAddresses(text string) ([]netip.AddrPort, error) {
	host, service, _ := net.SplitHostPort(text) // ParseName has checked both.
	port, _ := net.LookupPort("udp", service)
	found, err := net.DefaultResolver.LookupIPAddr(context.Background(), host)
	var addresses []netip.AddrPort
	for _, ip := range found {
		if ip.Zone != "" {
			if device, err := net.InterfaceByName(ip.Zone); err == nil {
				ip.Zone = strconv.Itoa(device.Index)
			}
		}
		address, _ := netip.AddrFromSlice(ip.IP)
		addresses = append(addresses, netip.AddrPortFrom(address.Unmap().WithZone(ip.Zone), uint16(port)))
	}
	slices.SortStableFunc(addresses, func(a, b netip.AddrPort) int { return a.Addr().BitLen() - b.Addr().BitLen() })
	return addresses, err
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
