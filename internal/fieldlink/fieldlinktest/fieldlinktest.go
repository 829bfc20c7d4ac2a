// Package fieldlinktest makes valid datagrams for tests that do not depend on their payloads.
package fieldlinktest

import (
	"testing"

	"fenmark.example/fenmark/internal/fieldlink"
)

// SealHeartbeat returns a heartbeat with that timestamp, between the controller and the replica with those indexes.
func SealHeartbeat(t testing.TB, keys *fieldlink.Keyring, controller, replica int, timeMS uint64) []byte {
	address := fieldlink.ControllerAddress(controller)
	endpoint, err := fieldlink.NewControllerEndpoint(address, keys.ControllerKey(address))
	if err != nil {
		t.Fatal(err)
	}
	return endpoint.SealReport(fieldlink.ReplicaAddress(replica), &fieldlink.Report{Status: fieldlink.Status{Time: fieldlink.FromMilliseconds(timeMS)}}).Data
}

// SealPoll returns a poll between the replica and the controller with those indexes.
func SealPoll(keys *fieldlink.Keyring, replica, controller int) []byte {
	return fieldlink.NewReplicaEndpoint(fieldlink.ReplicaAddress(replica), keys).Seal(fieldlink.ControllerAddress(controller), &fieldlink.Downlink{Poll: true}).Data
}
