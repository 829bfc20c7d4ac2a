package deploy_test

import (
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"

	"fenmark.example/fenmark/api/client"
)

// startBreakingProxy returns the address of a TCP proxy. Unless hasBroken is set, it closes a connection on which
// target has sent limitBytes, and sets it.
func startBreakingProxy(t *testing.T, target string, limitBytes int64, hasBroken *atomic.Bool) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	forwardConnection := func(inbound net.Conn) {
		defer inbound.Close()
		outbound, err := net.Dial("tcp", target)
		if err != nil {
			return
		}
		defer outbound.Close()
		go func() { _, _ = io.Copy(outbound, inbound) }()
		if _, err := io.CopyN(inbound, outbound, limitBytes); err == nil && hasBroken.Swap(true) {
			_, _ = io.Copy(inbound, outbound)
		}
	}
	go func() {
		for inbound, err := listener.Accept(); err == nil; inbound, err = listener.Accept() {
			go forwardConnection(inbound)
		}
	}()
	return listener.Addr().String()
}

// The reasons of the tags are random, so that no compression makes the backup smaller than the proxies' limit.
func TestBackupRepeatsABrokenDownload(t *testing.T) {
	f := startField(t)
	for range 20 {
		f.placeTag(`"x$(head -c 1400 /dev/urandom | base64 -w0)"`)
	}
	profile, err := client.LoadProfile(f.clusterPath + "/profiles/admin.json")
	check(t, err)
	var hasBroken atomic.Bool
	f.run("cp $FENMARK_PROFILE proxied.json")
	for index, address := range profile.Replicas {
		f.run(fmt.Sprintf("jq '.replicas[%d] = %q' proxied.json >next; mv next proxied.json",
			index, startBreakingProxy(t, address, 16<<10, &hasBroken)))
	}
	f.run("fenmark admin backup -o backup --profile proxied.json --timeout 60s", "wrote backup.history")
	if !hasBroken.Load() {
		t.Error("no proxy broke the download")
	}
}
