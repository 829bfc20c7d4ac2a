package peernet

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"time"

	"fenmark.example/fenmark/api/client"
	"fenmark.example/fenmark/internal/replication"
)

const takeoverNoticeInterval = time.Second

// announceTakeover tells the removed replica with that index of the takeover whenever it runs, until ctx ends
// or the index is used again. That replica gets nothing else, since the manifest holds the field keys.
func (t *Transport) announceTakeover(ctx context.Context, index int) {
	for ticks := time.Tick(takeoverNoticeInterval); !t.replica.Manifest().IsAdmitted(index); {
		if t.sendTakeoverNotice(ctx, index) == nil {
			t.counters.Add("takeover_notices_sent", 1)
		}
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
	}
}

func (t *Transport) sendTakeoverNotice(ctx context.Context, index int) error {
	plain, err := t.dialEndpoint(ctx, endpoint{index: index}, t.replica.GetPeerAddress(index), DialPeer)
	if err != nil {
		return err
	}
	_ = plain.SetDeadline(time.Now().Add(handshakeTimeout))
	connection, takeover := tls.Client(plain, t.buildTLSConfig(client.ServerName(index))), t.replica.Manifest().Takeover
	body, err := binary.Append(
		nil,
		binary.BigEndian,
		replication.StoredPosition{Term: takeover.Term, Index: takeover.Index},
	)
	writer := bufio.NewWriter(connection)
	return errors.Join(err, writeFrame(writer, frameTakeover, body), writer.Flush(), connection.Close())
}
