package launch

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"fenmark.example/fenmark/internal/server/peernet"
)

// relay forwards the TCP connections that one replica makes to another, so
// that a partition needs no support in the product.
type relay struct {
	from, to int
	listener net.Listener
	target   string
	delay    atomic.Int64 // in nanoseconds, of the data to target

	mutex sync.Mutex
	// open is cancelled while the relay is blocked, which closes every connection.
	open  context.Context
	block context.CancelFunc
}

// startRelay listens on an ephemeral loopback port, and forwards to target.
func startRelay(from, to int, target string) (*relay, error) {
	listener, err := net.Listen("tcp", loopbackAddress+":0")
	if err != nil {
		return nil, err
	}
	r := &relay{from: from, to: to, listener: listener, target: target}
	r.open, r.block = context.WithCancel(context.Background())
	go func() {
		for {
			inbound, err := listener.Accept()
			if err != nil {
				return
			}
			go r.forwardConnection(inbound)
		}
	}()
	return r, nil
}

func (r *relay) forwardConnection(inbound net.Conn) {
	defer inbound.Close()
	r.mutex.Lock()
	ctx, cancel := context.WithCancel(r.open)
	r.mutex.Unlock()
	defer cancel()
	// The relay acknowledges the replica's data itself, so it must time out on the replica's behalf.
	outbound, err := peernet.DialPeer(ctx, r.target)
	if err != nil {
		return
	}
	defer outbound.Close()
	go func() {
		_, _ = io.Copy(inbound, outbound) // an error ends the connection, as its end does
		cancel()
	}()
	go func() {
		copyWithDelay(ctx, outbound, inbound, func() time.Duration { return time.Duration(r.delay.Load()) })
		cancel()
	}()
	<-ctx.Done()
}

func (r *relay) setBlocked(blocked bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if blocked {
		r.block()
	} else if r.open.Err() != nil {
		r.open, r.block = context.WithCancel(context.Background())
	}
}

func (r *relay) close() {
	r.listener.Close()
	r.setBlocked(true)
}
