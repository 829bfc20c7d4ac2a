package peernet_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/cluster/clustertest"
	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/server/peernet"
)

func (n *node) hasProblem(kind peernet.ProblemKind) bool {
	return slices.ContainsFunc(n.ListProblems(), func(problem peernet.Problem) bool { return problem.Kind == kind })
}

// serveConnections calls serve for each connection to listener, until the test ends.
func serveConnections(t *testing.T, listener net.Listener, serve func(net.Conn)) {
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go func() { serve(connection); _ = connection.Close() }()
		}
	}()
}

// narrowLink is a proxy whose connections share one FIFO queue toward the target, which drains at 256 kbit/s.
type narrowLink struct {
	address     string
	queuedBytes atomic.Int64
}

func startNarrowLink(t *testing.T, target string) *narrowLink {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	link, queue := &narrowLink{address: listener.Addr().String()}, make(chan func(), 1<<16)
	serveConnections(t, listener, func(inbound net.Conn) {
		outbound, err := net.Dial("tcp", target)
		if err != nil {
			return
		}
		defer outbound.Close()
		go func() { _, _ = io.Copy(inbound, outbound) }()
		for buffer := make([]byte, 1400); ; {
			byteCount, err := inbound.Read(buffer)
			if err != nil {
				return
			}
			packet := slices.Clone(buffer[:byteCount])
			link.queuedBytes.Add(int64(byteCount))
			queue <- func() {
				time.Sleep(time.Duration(byteCount) * time.Second / 32_000)
				link.queuedBytes.Add(-int64(byteCount))
				_, _ = outbound.Write(packet)
			}
		}
	})
	go func() {
		for {
			select {
			case transmit := <-queue:
				transmit()
			case <-t.Context().Done():
				return
			}
		}
	}()
	return link
}

func TestRelayedStatusesFormNoQueueOnANarrowLink(t *testing.T) {
	directory := clustertest.Initialize(t, 2, "")
	b, sending := startNode(t, clustertest.Load(t, directory, 1)), clustertest.Load(t, directory, 0)
	link := startNarrowLink(t, b.replica.GetListenEndpoints().Peer)
	sending.Config.Peers = []string{"", link.address}
	a, statuses := startNode(t, sending), make([]byte, 16<<10)
	clustertest.WaitUntil(t, "every channel is connected", func() bool {
		dialed := a.counters.Get("peer_connections_dialed")
		return dialed != nil && dialed.String() == "5" && link.queuedBytes.Load() == 0
	})
	clustertest.WaitUntil(t, "the link counts as narrow", func() bool {
		a.SendOn(replication.ChannelRoutineRelay, 1, statuses)
		if queuedBytes := link.queuedBytes.Load(); queuedBytes >= int64(len(statuses)) {
			t.Fatalf("a heartbeat would wait behind %d bytes, expected fewer than %d", queuedBytes, len(statuses))
		}
		return a.hasProblem(peernet.PeerLinkNarrow)
	})
	for range len(b.Inbound) {
		if message := <-b.Inbound; bytes.Equal(message.Data, statuses) {
			expectDelivery(t, a, b, []byte("heartbeat"))
			return
		}
	}
	t.Error("no relayed status has arrived")
}

// installNameServer has every name resolve to 127.0.0.1 until the test ends,
// and no query answered while isSilent is set.
func installNameServer(t *testing.T) (isSilent *atomic.Bool) {
	server, err := net.ListenPacket("udp", "127.0.0.1:0")
	check(t, err)
	earlier, isSilent := net.DefaultResolver, new(atomic.Bool)
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("udp", server.LocalAddr().String())
	}}
	t.Cleanup(func() { net.DefaultResolver = earlier; _ = server.Close() })
	go func() {
		const headerBytes, typeA = 12, 1
		for query := make([]byte, 1500); ; {
			_, source, err := server.ReadFrom(query)
			if err != nil {
				return
			}
			questionEnd := headerBytes + bytes.IndexByte(query[headerBytes:], 0) + 5
			answer := slices.Concat(query[:2], []byte{0x85, 0x80, 0, 1, 0, 0, 0, 0, 0, 0},
				query[headerBytes:questionEnd])
			if query[questionEnd-3] == typeA {
				answer = append(answer, 0xc0, headerBytes, 0, typeA, 0, 1, 0, 0, 0, 60, 0, 4, 127, 0, 0, 1)
				answer[7] = 1
			}
			if !isSilent.Load() {
				_, _ = server.WriteTo(answer, source)
			}
		}
	}()
	return isSilent
}

func TestPeersReconnectWhileTheNameServerIsSilent(t *testing.T) {
	isSilent, directory := installNameServer(t), clustertest.Initialize(t, 2, "")
	b, dialing := startNode(t, clustertest.Load(t, directory, 1)), clustertest.Load(t, directory, 0)
	dialing.Config.Peers = []string{"",
		strings.Replace(b.replica.GetListenEndpoints().Peer, "127.0.0.1", "peer.example", 1)}
	a := startNode(t, dialing)
	expectDelivery(t, a, b, []byte("first"))
	isSilent.Store(true)
	b.stop()
	clustertest.WaitUntil(t, "the lookup is reported", func() bool { return a.hasProblem(peernet.NameLookupFailing) })
	expectDelivery(t, a, startNode(t, b.replica), []byte("second"))
}

func TestPeerOfAnotherVersionIsReportedUntilItsUpgrade(t *testing.T) {
	directory := clustertest.Initialize(t, 2, "")
	a, outdated := startNode(t, clustertest.Load(t, directory, 0)), clustertest.Load(t, directory, 1)
	listener, err := tls.Listen("tcp", outdated.GetListenEndpoints().Peer, &tls.Config{
		NextProtos: []string{"fenmark-peer/1"}, Certificates: []tls.Certificate{*outdated.Identity()},
	})
	check(t, err)
	serveConnections(t, listener, func(connection net.Conn) { _, _ = io.Copy(io.Discard, connection) })
	clustertest.WaitUntil(t, "the version is reported", func() bool { return a.hasProblem(peernet.VersionMismatch) })
	check(t, listener.Close())
	expectDelivery(t, a, startNode(t, outdated), []byte("upgraded"))
	clustertest.WaitUntil(t, "the problem ends", func() bool { return len(a.ListProblems()) == 0 })
}
