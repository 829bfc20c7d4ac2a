package peernet

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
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

	minRedialDelay = 10 * time.Millisecond
	maxRedialDelay = 100 * time.Millisecond
	// connectTimeout is below the kernel's first SYN retransmission, at 1 s.
	connectTimeout = 750 * time.Millisecond
	// unacknowledgedTimeout ends a connection whose data gets no TCP
	// acknowledgement. Otherwise retransmission backoff would keep a healed
	// partition closed for about as long as it had lasted.
	unacknowledgedTimeout = 1500 * time.Millisecond
)

// sender owns the connection of one channel to one peer.
type sender struct {
	*Transport
	index       int
	channel     replication.Channel
	queue       chan []byte
	queuedBytes atomic.Int64
	// wakeup ends a redial delay, and makes a connected sender check the manifest.
	wakeup chan struct{}
}

func (s *sender) enqueue(data []byte) {
	if s.queuedBytes.Load() < maxQueuedBytes && len(data) <= maxMessageBytes {
		select {
		case s.queue <- data:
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
	for ctx.Err() == nil {
		start := time.Now()
		err := s.dialAndSend(ctx)
		if time.Since(start) > 2*handshakeTimeout {
			delay, logged = minRedialDelay, nil
		}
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
			s.queuedBytes.Add(-int64(len(<-s.queue)))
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
	plain, err := DialPeer(ctx, s.replica.GetPeerAddress(s.index))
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
	go func() {
		// The peer writes nothing, so a read returns only when the connection ends.
		_, err := connection.Read(make([]byte, 1))
		cancel(err)
	}()
	s.counters.Add("peer_connections_dialed", 1)
	return s.sendFrames(ctx, connection)
}

func (s *sender) sendFrames(ctx context.Context, connection *tls.Conn) error {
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
		case data := <-s.queue:
			s.queuedBytes.Add(-int64(len(data)))
			if err := writeFrame(writer, frameMessage, data); err != nil {
				return err
			}
		case <-s.wakeup:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func writeFrame(writer *bufio.Writer, kind byte, body []byte) error {
	header := binary.BigEndian.AppendUint32(append(writer.AvailableBuffer(), kind), uint32(len(body)))
	_, _ = writer.Write(header) // the next Write repeats an error
	_, err := writer.Write(body)
	return err
}
