package deploy_test

import (
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"fenmark.example/fenmark/api/client"
	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/cluster"
)

// slowLink is a TCP proxy whose connections share one rate toward the target.
type slowLink struct {
	address        string
	forwardedBytes atomic.Int64
	wire           sync.Mutex
}

func startSlowLink(t *testing.T, target string, bytesPerSecond int) *slowLink {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	link := &slowLink{address: listener.Addr().String()}
	go func() {
		for {
			inbound, err := listener.Accept()
			if err != nil {
				return
			}
			go link.forwardConnection(inbound, target, bytesPerSecond)
		}
	}()
	return link
}

func (l *slowLink) forwardConnection(inbound net.Conn, target string, bytesPerSecond int) {
	defer inbound.Close()
	outbound, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	defer outbound.Close()
	go func() {
		_, _ = io.Copy(inbound, outbound)
		_ = inbound.Close()
	}()
	for buffer := make([]byte, 8<<10); err == nil; {
		var byteCount int
		if byteCount, err = inbound.Read(buffer); err == nil {
			l.wire.Lock()
			time.Sleep(time.Duration(byteCount) * time.Second / time.Duration(bytesPerSecond))
			l.wire.Unlock()
			l.forwardedBytes.Add(int64(byteCount))
			_, err = outbound.Write(buffer[:byteCount])
		}
	}
}

// placeLargeTags adds about 4 kB to the log for each tag.
func (d *deployment) placeLargeTags(tagCount int) {
	profile, err := client.LoadProfile(d.clusterPath + "/profiles/admin.json")
	check(d.t, err)
	api, err := client.New(profile)
	check(d.t, err)
	defer api.Close()
	switchID := strings.TrimSpace(d.run("jq -r '.switches[0].id' network.json"))
	for range tagCount {
		_, err := api.PlaceTag(d.t.Context(), &fenmarkv1.PlaceTagRequest{Switch: switchID, Options: &fenmarkv1.WriteOptions{Reason: strings.Repeat("x", 2000)}})
		check(d.t, err)
	}
}

// Each append and the snapshot take longer on the link than every timeout of the replication.
func TestEmptyReplicaRecoversOverSlowLinkWithoutRepeatedTransfers(t *testing.T) {
	const tagCount, bytesPerSecond = 500, 1 << 20
	for _, source := range []string{"log", "snapshot"} {
		t.Run(source, func(t *testing.T) {
			d := startField(t)
			d.placeLargeTags(tagCount)
			d.run("fenmark admin backup -o fenmark.backup")
			d.killReplicas(0, 1, 2)
			if source == "snapshot" {
				d.run("fenmark admin restore fenmark.backup")
				d.run("for index in 0 1 2; do rm -r machine-$index; mv cluster/replica-$index machine-$index; done")
			}
			directory, err := cluster.Open(d.clusterPath)
			check(t, err)
			link := startSlowLink(t, directory.Manifest.Replicas[2].Endpoints.Peer, bytesPerSecond)
			for index := range 2 {
				d.run(fmt.Sprintf(`jq '.peers = ["", "", %q]' machine-%d/config.json >config.json; mv config.json machine-%[2]d`, link.address, index))
				d.startReplica(index)
			}
			d.run("fenmark status --wait leader; rm -r machine-2/data")
			d.startReplica(2)
			d.run("fenmark status --wait replicas --timeout 60s")
			// The log holds each reason twice, and the rest is heartbeats and relayed statuses.
			if actual, limit := link.forwardedBytes.Load(), int64(3*tagCount*4500); actual > limit {
				t.Errorf("the link carried %d bytes, expected at most %d", actual, limit)
			}
		})
	}
}
