package peernet

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"fenmark.example/fenmark/api/client"
	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/replication"
)

const (
	outboundCapacity = 8192
	// maxQueuedBytes stops further messages. It admits one message of any size.
	maxQueuedBytes = 64 << 20

	// maxControlDelay is half of the election timeout.
	maxControlDelay = 100 * time.Millisecond

	minRedialDelay = 10 * time.Millisecond
	maxRedialDelay = 100 * time.Millisecond
	// connectTimeout is below the kernel's first SYN retransmission, at 1 s.
	connectTimeout = 750 * time.Millisecond
	// unacknowledgedTimeout ends a connection whose data gets no TCP
	// acknowledgement. Otherwise retransmission backoff would keep a healed
	// partition closed for about as long as it had lasted.
	unacknowledgedTimeout = 1500 * time.Millisecond
)

// channelPolicy says how a channel gives way on a narrow link.
type channelPolicy struct {
	// A message of at least minPacedBytes is paced.
	minPacedBytes int
	// A message that has been queued for longer than maxAge is dropped, unless that is 0.
	maxAge time.Duration
}

var channelPolicies = [replication.ChannelCount]channelPolicy{
	replication.ChannelControl:      {minPacedBytes: math.MaxInt},
	replication.ChannelLog:          {minPacedBytes: 256 << 10}, // Only snapshots and catch-ups are this large.
	replication.ChannelBulk:         {},
	replication.ChannelUrgentRelay:  {maxAge: 5 * time.Second},
	replication.ChannelRoutineRelay: {maxAge: time.Second},
}

type queuedMessage struct {
	data     []byte
	queuedAt time.Time
}

// sender owns the connection of one channel to one peer.
type sender struct {
	*Transport
	index       int
	channel     replication.Channel
	queue       chan queuedMessage
	queuedBytes atomic.Int64
	// wakeup ends a redial delay, and makes a connected sender check the manifest.
	wakeup        chan struct{}
	congestion    congestion
	delayLoggedAt time.Time
	// isOtherVersion means that the peer refused the protocol in the last attempt to connect.
	isOtherVersion atomic.Bool
}

func (s *sender) enqueue(data []byte) {
	if s.queuedBytes.Load() < maxQueuedBytes && len(data) <= maxMessageBytes {
		select {
		case s.queue <- queuedMessage{data, time.Now()}:
			s.queuedBytes.Add(int64(len(data)))
			return
		default:
		}
	}
	s.counters.Add("peer_messages_dropped_queue_full", 1)
}

func (s *sender) wake() {
	select {
	case s.wakeup <- struct{}{}:
	default:
	}
}

func (s *sender) run(ctx context.Context) {
	delay := minRedialDelay
	var logged error // of the present outage
	for s.awaitAdmission(ctx) {
		start := time.Now()
		err := s.dialAndSend(ctx)
		if time.Since(start) > 2*handshakeTimeout {
			delay, logged = minRedialDelay, nil
		}
		s.isOtherVersion.Store(isProtocolRefusal(err))
		refused := errors.Is(err, errRefused)
		if refused {
			s.counters.Add("peer_connections_refused", 1)
		}
		if ctx.Err() == nil && (logged == nil || refused && !errors.Is(logged, errRefused)) {
			s.logger.Warn("no connection to peer", "peer", s.index, "channel", s.channel, "error", err)
			logged = err
		}
		// Raft repeats what still matters, so old messages would only delay it.
		for range len(s.queue) {
			s.queuedBytes.Add(-int64(len((<-s.queue).data)))
			s.counters.Add("peer_messages_dropped_disconnected", 1)
		}
		select {
		case <-time.After(delay):
		case <-s.wakeup:
		case <-ctx.Done():
		}
		delay = min(2*delay, maxRedialDelay)
	}
}

// awaitAdmission waits while the peer is removed. It returns false once ctx has ended.
func (s *sender) awaitAdmission(ctx context.Context) bool {
	for ctx.Err() == nil && !s.replica.Manifest().IsAdmitted(s.index) {
		select {
		case <-s.wakeup:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// isProtocolRefusal recognizes the TLS alert no_application_protocol, for which crypto/tls exports no value.
func isProtocolRefusal(err error) bool {
	return err != nil && strings.HasSuffix(err.Error(), "tls: no application protocol")
}

func setUnacknowledgedTimeout(_, _ string, raw syscall.RawConn) error {
	var optionErr error
	err := raw.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(unacknowledgedTimeout.Milliseconds()))
	})
	return errors.Join(err, optionErr)
}

// DialPeer opens a TCP connection that fails soon in a silent partition. A proxy between replicas needs the same.
func DialPeer(ctx context.Context, address string) (net.Conn, error) {
	dialer := net.Dialer{Timeout: connectTimeout, Control: setUnacknowledgedTimeout}
	return dialer.DialContext(ctx, "tcp", address)
}

func (s *sender) dialAndSend(ctx context.Context) error {
	// This starts the lookups for DialAPI, which reports any error.
	_, _ = s.followName(endpoint{s.index, true}, s.replica.Manifest().Replicas[s.index].Endpoints.API)
	plain, err := s.dialEndpoint(ctx, endpoint{index: s.index}, s.replica.GetPeerAddress(s.index), DialPeer)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	context.AfterFunc(ctx, func() { _ = plain.Close() })
	_ = plain.SetDeadline(time.Now().Add(handshakeTimeout))
	connection := tls.Client(plain, s.buildTLSConfig(client.ServerName(s.index)))
	if err := connection.Handshake(); err != nil {
		return err
	}
	_ = plain.SetDeadline(time.Time{})
	s.isOtherVersion.Store(false)
	pacer := newPacer()
	go func() { cancel(pacer.readAcknowledgements(connection)) }()
	s.counters.Add("peer_connections_dialed", 1)
	return s.sendFrames(ctx, connection, pacer)
}

func (s *sender) sendFrames(ctx context.Context, connection *tls.Conn, pacer *pacer) error {
	writer := bufio.NewWriterSize(connection, bufferBytes)
	certificate := connection.ConnectionState().PeerCertificates[0]
	var sent *cluster.Manifest
	for {
		if manifest := s.replica.Manifest(); manifest != sent {
			if index, ok := manifest.FindReplica(certificate); !ok || index != s.index {
				return fmt.Errorf("%w: manifest version %d does not accept its certificate %s", errRefused, manifest.Version, cluster.FormatSerial(certificate))
			}
			if err := writeFrame(writer, frameManifest, manifest.Marshal()); err != nil {
				return err
			}
			sent = manifest
		}
		if len(s.queue) == 0 {
			if err := writer.Flush(); err != nil {
				return err
			}
		}
		select {
		case message := <-s.queue:
			s.queuedBytes.Add(-int64(len(message.data)))
			if err := s.writeMessage(ctx, writer, pacer, message); err != nil {
				return err
			}
		case <-s.wakeup:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// writeMessage applies the channel's policy.
func (s *sender) writeMessage(ctx context.Context, writer *bufio.Writer, pacer *pacer, message queuedMessage) error {
	policy, rest := channelPolicies[s.channel], message.data
	if policy.maxAge > 0 && time.Since(message.queuedAt) > policy.maxAge {
		s.counters.Add("relay_messages_dropped_link_narrow", 1)
		s.congestion.recordExpiry(time.Now())
		return nil
	}
	if s.channel == replication.ChannelControl {
		s.logControlDelay(time.Since(message.queuedAt))
	}
	if len(rest) < policy.minPacedBytes {
		return writeFrame(writer, frameMessage, rest)
	}
	writeHeader(writer, framePacedMessage, len(rest))
	for len(rest) > 0 {
		byteCount, err := pacer.reserveBytes(ctx, len(rest))
		if err != nil {
			return err
		}
		_, _ = writer.Write(rest[:byteCount]) // Flush repeats an error.
		if err := writer.Flush(); err != nil {
			return err
		}
		rest = rest[byteCount:]
	}
	return nil
}

// logControlDelay tells a late heartbeat or busy notice that waited in this process from one that the network delayed.
func (s *sender) logControlDelay(delay time.Duration) {
	if delay > maxControlDelay && time.Since(s.delayLoggedAt) > time.Second {
		s.delayLoggedAt = time.Now()
		s.logger.Warn("a message to a peer waited in its queue", "peer", s.index, "delay_ms", delay.Milliseconds())
	}
}

// writeHeader leaves any error to the next Write.
func writeHeader(writer *bufio.Writer, kind byte, length int) {
	_, _ = writer.Write(binary.BigEndian.AppendUint32(append(writer.AvailableBuffer(), kind), uint32(length)))
}

func writeFrame(writer *bufio.Writer, kind byte, body []byte) error {
	writeHeader(writer, kind, len(body))
	_, err := writer.Write(body)
	return err
}
