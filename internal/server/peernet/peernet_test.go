package peernet_test

import (
	"bytes"
	"context"
	"expvar"
	"log/slog"
	"os"
	"testing"

	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/cluster/clustertest"
	"fenmark.example/fenmark/internal/server/peernet"
)

var check = clustertest.Check

type node struct {
	*peernet.Transport
	replica  *cluster.Replica
	counters *expvar.Map
	stop     func()
}

func startNode(t *testing.T, replica *cluster.Replica) *node {
	n := &node{replica: replica, counters: new(expvar.Map)}
	var err error
	n.Transport, err = peernet.Listen(replica, n.counters, slog.New(slog.DiscardHandler))
	check(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan struct{})
	go func() { n.Run(ctx); close(done) }()
	n.stop = func() { cancel(); <-done }
	t.Cleanup(n.stop)
	return n
}

// expectDelivery repeats data, as Raft would, until it arrives.
func expectDelivery(t *testing.T, from, to *node, data []byte) {
	t.Helper()
	clustertest.WaitUntil(t, "the message arrives", func() bool {
		for len(to.Inbound) > 0 {
			if message := <-to.Inbound; message.From == from.replica.Config.Index && bytes.Equal(message.Data, data) {
				return true
			}
		}
		from.Send(to.replica.Config.Index, data)
		return false
	})
}

func TestMessagesArriveAfterARestart(t *testing.T) {
	directory := clustertest.Initialize(t, 2, "")
	a, b := startNode(t, clustertest.Load(t, directory, 0)), startNode(t, clustertest.Load(t, directory, 1))
	expectDelivery(t, a, b, []byte("first"))
	b.stop()
	b = startNode(t, b.replica)
	expectDelivery(t, a, b, []byte("second"))
	expectDelivery(t, b, a, bytes.Repeat([]byte("snapshot"), 1<<20))
}

func TestSendDropsWhenThePeerDoesNotRead(t *testing.T) {
	directory := clustertest.Initialize(t, 2, "")
	a, b := startNode(t, clustertest.Load(t, directory, 0)), startNode(t, clustertest.Load(t, directory, 1))
	expectDelivery(t, a, b, []byte("connected"))
	data := make([]byte, 4096)
	for range 100_000 {
		a.Send(1, data)
	}
	if a.counters.Get("peer_messages_dropped_queue_full") == nil {
		t.Errorf("no drop was counted: %v", a.counters)
	}
	expectDelivery(t, a, b, []byte("recovered"))
}

func TestReplicaThatMissedARotationRejoins(t *testing.T) {
	directory := clustertest.Initialize(t, 2, "")
	outdated := clustertest.Load(t, directory, 1)
	check(t, os.RemoveAll(directory.ReplicaDirectory(0)))
	check(t, directory.ReplaceReplica(0, clustertest.Reserve(t), func() error { return nil }))
	a, b := startNode(t, clustertest.Load(t, directory, 0)), startNode(t, outdated)
	expectDelivery(t, a, b, []byte("new certificate"))
	expectDelivery(t, b, a, []byte("new address"))
}

func TestRevokedReplicaIsCutOff(t *testing.T) {
	directory := clustertest.Initialize(t, 2, "")
	revoked, b := startNode(t, clustertest.Load(t, directory, 0)), startNode(t, clustertest.Load(t, directory, 1))
	expectDelivery(t, revoked, b, []byte("before"))
	directory.Manifest.Replicas[0].Certificates = nil
	check(t, directory.Save())
	_, err := b.replica.InstallManifest(directory.Manifest.Marshal())
	check(t, err)
	b.AnnounceManifest()

	clustertest.WaitUntil(t, "three connections are refused", func() bool {
		revoked.Send(1, []byte("after"))
		b.Send(0, []byte("after"))
		refused, _ := b.counters.Get("peer_connections_refused").(*expvar.Int)
		return refused != nil && refused.Value() >= 3
	})
	for _, n := range []*node{revoked, b} {
		for len(n.Inbound) > 0 {
			if message := <-n.Inbound; string(message.Data) == "after" {
				t.Fatalf("a message from replica %d arrived after the revocation", message.From)
			}
		}
	}
	if revoked.replica.Manifest().Version == directory.Manifest.Version {
		t.Error("the revoked replica received the new manifest")
	}
}

func TestReplicaOfAnotherClusterIsRefused(t *testing.T) {
	a := startNode(t, clustertest.Load(t, clustertest.Initialize(t, 2, ""), 0))
	foreign := clustertest.Load(t, clustertest.Initialize(t, 2, ""), 1)
	foreign.Config.Peers = []string{a.replica.GetListenEndpoints().Peer, ""}
	startNode(t, foreign)
	clustertest.WaitUntil(t, "a handshake fails", func() bool { return a.counters.Get("peer_handshakes_failed") != nil })
}

func TestReplicaThatLacksTheLoggedManifestHearsNoRevokedPeer(t *testing.T) {
	directory := clustertest.Initialize(t, 2, "")
	revoked, outdated := startNode(t, clustertest.Load(t, directory, 0)), startNode(t, clustertest.Load(t, directory, 1))
	directory.Manifest.Replicas[0].Certificates = nil
	check(t, directory.Save())
	outdated.replica.ObserveLoggedManifest(directory.Manifest.ListDigests()[0], false)
	clustertest.WaitUntil(t, "a message is dropped or arrives", func() bool {
		revoked.Send(1, []byte("vote"))
		return outdated.counters.Get("peer_messages_dropped_outdated_manifest") != nil || len(outdated.Inbound) > 0
	})
	if len(outdated.Inbound) > 0 {
		t.Error("a message of the revoked replica arrived")
	}
}

func TestReplicaWithADivergedManifestHearsAHolderOfTheLoggedOne(t *testing.T) {
	directory := clustertest.Initialize(t, 2, "")
	olderCopy, err := cluster.Open(directory.Path)
	check(t, err)
	var nodes []*node
	for index, source := range []*cluster.Directory{directory, olderCopy} {
		replica := clustertest.Load(t, directory, index)
		source.AddFieldGeneration()
		check(t, source.Save())
		_, err := replica.InstallManifest(source.Manifest.Marshal())
		check(t, err)
		replica.ObserveLoggedManifest(directory.Manifest.ListDigests()[0], true)
		nodes = append(nodes, startNode(t, replica))
	}
	expectDelivery(t, nodes[0], nodes[1], []byte("entry"))
}
