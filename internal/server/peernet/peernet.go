// Package peernet carries messages between replicas over mutual TLS, and spreads
// the newest manifest among them.
//
// Each ordered pair of replicas has one connection for each replication.Channel, on which only the dialer
// writes frames, and the other end acknowledges the paced ones. A frame is a kind byte,
// a 4-byte big-endian length and a body.
// The first frame is the dialer's manifest, so a replica that was down during a
// certificate rotation learns the new certificates before it checks them.
package peernet

import (
	"context"
	"crypto/tls"
	"expvar"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/cluster/issuer"
	"fenmark.example/fenmark/internal/replication"
)

// protocol is the ALPN name. It carries the versions of the framing and of the messages, so that
// incompatible replicas fail the handshake.
var protocol = fmt.Sprintf("fenmark-peer/2.%d", replication.WireVersion)

const (
	frameManifest     = 1
	frameMessage      = 2
	framePacedMessage = 3
	frameTakeover     = 4
	frameHeaderBytes  = 5

	// maxMessageBytes bounds one frame, and so a snapshot.
	maxMessageBytes = 1 << 30
	// MaxManifestBytes bounds the frame that a replica accepts before it has
	// checked the sender against the manifest.
	MaxManifestBytes = 4 << 20

	handshakeTimeout = 2 * time.Second
	bufferBytes      = 64 << 10
	inboundCapacity  = 1024
)

// Message was received from the replica with index From.
type Message struct {
	From int
	Data []byte
	// IsProgress marks a notice with no Data: more of a long message has arrived.
	IsProgress bool
	// Takeover, if not nil, is a notice with no Data: the sender has taken over, and resumed the log at this position.
	Takeover *replication.StoredPosition
}

// Transport is one replica's connections to the others.
type Transport struct {
	// Inbound is never dropped from. While it is full, TCP holds the senders back.
	Inbound chan Message
	// Intercept, if not nil, sees each message first, on its connection's goroutine. Inbound gets those that it does not
	// take. Set it before Run.
	Intercept func(Message) (isTaken bool)

	replica         *cluster.Replica
	listener        net.Listener
	senders         [replication.MaxReplicas]atomic.Pointer[[]*sender]
	manifestChanged chan struct{}
	cache           nameCache
	counters        *expvar.Map
	logger          *slog.Logger
}

// Listen binds the replica's peer address.
func Listen(replica *cluster.Replica, counters *expvar.Map, logger *slog.Logger) (*Transport, error) {
	listener, err := net.Listen("tcp", replica.GetListenEndpoints().Peer)
	if err != nil {
		return nil, err
	}
	t := &Transport{Inbound: make(chan Message, inboundCapacity), replica: replica, listener: listener, counters: counters, logger: logger}
	t.cache.names = map[endpoint]cachedName{}
	t.cache.lookupContext, t.cache.stopLookups = context.WithCancel(context.Background())
	t.manifestChanged = make(chan struct{}, 1)
	t.createSenders()
	return t, nil
}

// createSenders gives each peer that lacks them its senders. Those of a peer that is removed later stay idle.
func (t *Transport) createSenders() {
	for _, index := range t.replica.ListPeers() {
		if t.getSenders(index) != nil {
			continue
		}
		var senders []*sender
		for channel := range replication.ChannelCount {
			senders = append(senders, &sender{
				Transport: t, index: index, channel: channel, queue: make(chan queuedMessage, outboundCapacity),
				wakeup: make(chan struct{}, 1),
			})
		}
		t.senders[index].Store(&senders)
	}
}

// getSenders returns those of the replica with that index, by channel, or nil.
func (t *Transport) getSenders(index int) []*sender {
	if senders := t.senders[index].Load(); senders != nil {
		return *senders
	}
	return nil
}

// runSenders runs every sender, and wakes them at each change of the manifest, until ctx ends.
func (t *Transport) runSenders(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	for isRunning := map[*sender]bool{}; ; t.createSenders() {
		for index := range t.senders {
			for _, s := range t.getSenders(index) {
				if s.wake(); !isRunning[s] {
					isRunning[s] = true
					group.Go(func() { s.run(ctx) })
				}
			}
		}
		select {
		case <-t.manifestChanged:
		case <-ctx.Done():
			return
		}
	}
}

// Run accepts and dials connections until ctx ends, then closes them all.
func (t *Transport) Run(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { t.runSenders(ctx) })
	if manifest := t.replica.Manifest(); manifest.Takeover != nil {
		for _, index := range replication.ListIndexes(manifest.GetRemovedMask()) {
			group.Go(func() { t.announceTakeover(ctx, index) })
		}
	}
	context.AfterFunc(ctx, t.Close)
	for ctx.Err() == nil {
		connection, err := t.listener.Accept()
		if err != nil {
			time.Sleep(minRedialDelay) // out of descriptors, or closed
			continue
		}
		group.Go(func() { t.serveConnection(ctx, connection) })
	}
}

// Close releases the peer address, and ends the lookups.
func (t *Transport) Close() {
	t.cache.stopLookups()
	_ = t.listener.Close()
}

// Send is SendOn for replication.ChannelControl.
func (t *Transport) Send(to int, data []byte) { t.SendOn(replication.ChannelControl, to, data) }

// SendOn queues data for the replica with index to, and retains it. It never
// blocks: it drops and counts the message if the queue is full.
func (t *Transport) SendOn(channel replication.Channel, to int, data []byte) {
	if senders := t.getSenders(to); senders != nil && t.replica.Manifest().IsAdmitted(to) {
		senders[channel].enqueue(data)
	}
}

// AnnounceManifest sends the installed manifest to the peers that lack it.
func (t *Transport) AnnounceManifest() {
	select {
	case t.manifestChanged <- struct{}{}:
	default:
	}
}

// buildTLSConfig serves both ends of a connection.
func (t *Transport) buildTLSConfig(serverName string) *tls.Config {
	return issuer.IgnoreValidityPeriod(&tls.Config{
		MinVersion:             tls.VersionTLS13,
		NextProtos:             []string{protocol},
		Certificates:           []tls.Certificate{*t.replica.Identity()},
		RootCAs:                t.replica.Roots(),
		ServerName:             serverName,
		VerifyConnection:       t.replica.RecordPeerCertificate,
		SessionTicketsDisabled: true,
		// Small records only help a reader that acts on part of a message.
		DynamicRecordSizingDisabled: true,
	})
}
