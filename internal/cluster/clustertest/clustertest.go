// Package clustertest creates cluster directories for tests.
package clustertest

import (
	"path/filepath"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/sim/generate"
)

// Timeout bounds every wait of a test. It is far above any expected time.
const Timeout = 30 * time.Second

// Reserve returns loopback endpoints that are held until the test ends.
func Reserve(t testing.TB) cluster.Endpoints {
	t.Helper()
	reservation, err := cluster.ReserveEndpoints("127.0.0.1")
	Check(t, err)
	t.Cleanup(reservation.Close)
	return reservation.Endpoints
}

// Initialize creates a cluster for a network of 4 feeders and 32 switches. An
// empty gateway selects a reserved port that nothing reads.
func Initialize(t testing.TB, replicaCount int, gateway string) *cluster.Directory {
	t.Helper()
	network, err := generate.Network(generate.NetworkOptions{FeederCount: 4, SwitchCount: 32, Seed: 1})
	Check(t, err)
	model, err := network.Build()
	Check(t, err)
	if gateway == "" {
		gateway = Reserve(t).Field
	}
	spec := cluster.Spec{Model: model, Gateway: gateway}
	for range replicaCount {
		spec.Replicas = append(spec.Replicas, cluster.ReplicaSpec{Listen: Reserve(t)})
	}
	directory, err := cluster.Initialize(filepath.Join(t.TempDir(), "cluster"), spec)
	Check(t, err)
	return directory
}

// Load loads the directory of one replica.
func Load(t testing.TB, directory *cluster.Directory, index int) *cluster.Replica {
	t.Helper()
	replica, err := cluster.LoadReplica(directory.ReplicaDirectory(index))
	Check(t, err)
	return replica
}

// Check ends the test if err is not nil.
func Check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// WaitUntil polls condition, and ends the test if it is false until Timeout.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(Timeout); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}
