package peernet

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"

	"fenmark.example/fenmark/internal/gateway"
)

// nameCache holds the addresses of the peers' endpoints, so that no dial waits for a name server.
type nameCache struct {
	mutex sync.Mutex
	names map[endpoint]cachedName
	// lookupContext ends all lookups.
	lookupContext context.Context
	stopLookups   context.CancelFunc
}

// endpoint is the API port or the peer port of the replica with that index.
type endpoint struct {
	index int
	isAPI bool
}

type cachedName struct {
	*gateway.Name
	stopLookups context.CancelFunc
}

// followName returns the name of target, and starts its lookups if address is new.
func (t *Transport) followName(target endpoint, address string) (*gateway.Name, error) {
	cache := &t.cache
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cached, exists := cache.names[target]; exists && cached.String() == address {
		return cached.Name, nil
	} else if exists {
		cached.stopLookups()
	}
	name, err := gateway.ParseName(address)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(cache.lookupContext)
	name.StartLookups(ctx, t.logger)
	cache.names[target] = cachedName{name, cancel}
	return name, nil
}

type dialFunction = func(ctx context.Context, address string) (net.Conn, error)

// dialEndpoint tries each cached address of target, whose HOST:PORT is text.
// Its error is a *net.OpError with Op "dial".
func (t *Transport) dialEndpoint(
	ctx context.Context, target endpoint, text string, dial dialFunction,
) (net.Conn, error) {
	name, err := t.followName(target, text)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	var failures []error
	for _, address := range name.ListAddresses() {
		connection, err := dial(ctx, address.String())
		if err == nil {
			return connection, nil
		}
		failures = append(failures, err)
	}
	name.RequestLookup() // The replica may have moved.
	if len(failures) == 0 {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: fmt.Errorf("no lookup of %s has succeeded yet", name)}
	}
	return nil, errors.Join(failures...)
}

// DialAPI opens a TCP connection to address, the API of the peer with that index. It waits for no name server.
func (t *Transport) DialAPI(ctx context.Context, index int, address string) (net.Conn, error) {
	return t.dialEndpoint(ctx, endpoint{index, true}, address,
		func(ctx context.Context, address string) (net.Conn, error) {
			return (&net.Dialer{Timeout: connectTimeout}).DialContext(ctx, "tcp", address)
		})
}
