package peernet

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/util/input"
)

// errRefused marks a connection that this replica ends on purpose.
var errRefused = errors.New("peer refused")

func (t *Transport) serveConnection(ctx context.Context, plain net.Conn) {
	defer plain.Close()
	defer context.AfterFunc(ctx, func() { _ = plain.Close() })()
	_ = plain.SetDeadline(time.Now().Add(handshakeTimeout))
	connection := tls.Server(plain, t.buildTLSConfig(""))
	if err := connection.Handshake(); err != nil {
		t.counters.Add("peer_handshakes_failed", 1)
		t.logger.Debug("peer handshake failed", "address", plain.RemoteAddr().String(), "error", err)
		return
	}
	if err := t.receiveFrames(ctx, connection); errors.Is(err, errRefused) {
		t.counters.Add("peer_connections_refused", 1)
		t.logger.Debug("peer connection refused", "address", plain.RemoteAddr().String(), "error", err)
	}
}

func (t *Transport) receiveFrames(ctx context.Context, connection *tls.Conn) error {
	reader := bufio.NewReaderSize(connection, bufferBytes)
	certificate := connection.ConnectionState().PeerCertificates[0]
	var checked *cluster.Manifest // the latest manifest that accepted certificate
	from, limit := -1, uint32(MaxManifestBytes)
	reportProgress := func() {
		if from >= 0 {
			select {
			case t.Inbound <- Message{From: from, IsProgress: true}:
			default:
			}
		}
	}
	for {
		kind, body, err := readFrame(reader, connection, limit, reportProgress)
		if err != nil {
			return err
		}
		if kind == frameManifest {
			if err := t.receiveManifest(body); err != nil {
				return err
			}
		}
		if manifest := t.replica.Manifest(); manifest != checked {
			var accepted bool
			if from, accepted = manifest.FindReplica(certificate); !accepted || from == t.replica.Config.Index {
				return fmt.Errorf("%w: certificate %s is not a peer's in manifest version %d", errRefused, cluster.FormatSerial(certificate), manifest.Version)
			}
			checked, limit = manifest, maxMessageBytes
			_ = connection.SetDeadline(time.Time{})
			// The peer is up, so do not wait out the redial delay.
			for _, s := range t.getSenders(from) {
				s.wake()
			}
		}
		if kind == frameManifest {
			t.replica.ObservePeerManifest(from, body)
			continue
		}
		message := Message{From: from, Data: body}
		if kind == frameTakeover {
			message.Data, message.Takeover = nil, new(replication.StoredPosition)
			if _, err := binary.Decode(body, binary.BigEndian, message.Takeover); err != nil {
				return fmt.Errorf("%w: notice of a takeover: %w", errRefused, err)
			}
		}
		if t.replica.MayBeRevoked(certificate) {
			t.counters.Add("peer_messages_dropped_outdated_manifest", 1)
		} else if t.Intercept == nil || !t.Intercept(message) {
			select {
			case t.Inbound <- message:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
}

func (t *Transport) receiveManifest(data []byte) error {
	changed, err := t.replica.InstallPeerManifest(data)
	if changed {
		t.AnnounceManifest()
	}
	if errors.As(err, new(*input.Error)) {
		return fmt.Errorf("%w: %w", errRefused, err)
	}
	if err != nil && !errors.Is(err, cluster.ErrOldManifest) {
		t.logger.Error("manifest is in force but not stored", "error", err)
	}
	return nil
}

// progressBytes is the part of a frame after which the receiver reports progress. It is the largest TLS record.
const progressBytes = 16 << 10

// readFrame acknowledges the parts of a paced frame on connection.
func readFrame(reader *bufio.Reader, connection io.Writer, limit uint32, reportProgress func()) (byte, []byte, error) {
	header, err := reader.Peek(frameHeaderBytes)
	if err != nil {
		return 0, nil, err
	}
	kind, length := header[0], binary.BigEndian.Uint32(header[1:])
	if kind < frameManifest || kind > frameTakeover || length > limit {
		return 0, nil, fmt.Errorf("%w: frame has kind %d and %d bytes, expected kind 1 to 4 and at most %d bytes",
			errRefused, kind, length, limit)
	}
	_, _ = reader.Discard(frameHeaderBytes) // already buffered
	body, source := make([]byte, length), io.Reader(reader)
	if kind == framePacedMessage {
		source = acknowledgingReader{reader, connection}
	}
	for part := range slices.Chunk(body, progressBytes) {
		if _, err := io.ReadFull(source, part); err != nil {
			return 0, nil, err
		}
		if len(part) == progressBytes {
			reportProgress()
		}
	}
	return kind, body, nil
}
