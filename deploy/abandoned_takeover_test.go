package deploy_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/util/knownbug"
)

// The takeover runs from a copy of the cluster directory, and its survivor stops before any controller has heard it.
// That leaves the state of a takeover that was interrupted after its survivor had stored the manifest.
func TestSurvivorOfAnAbandonedTakeoverKeepsLaterWrites(t *testing.T) {
	f := startField(t)
	f.stopGateways()
	f.killReplicas(0, 1)
	f.run("cp -r cluster copy")
	f.waitForOutput("fenmark admin takeover --dir copy --dry-run", "would keep replicas [2]")
	f.run("fenmark admin takeover --dir copy")
	f.killReplicas(2)

	f.startGateways()
	f.startReplica(0)
	f.startReplica(1)
	f.run("fenmark status --wait leader --timeout 60s; fenmark admin sync")
	f.placeTag("after-takeover")
	f.startReplica(2)
	knownbug.ExpectFailure(t, "abandoned-takeover-replaces-live-cluster", func() error {
		for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
			if tags, status := f.tryScript("fenmark tags"); status == 0 && !strings.Contains(tags, "after-takeover") {
				return errors.New("the confirmed tag is lost after the start of replica 2")
			}
		}
		return nil
	})
}
