package leadertest

import "fenmark.example/fenmark/internal/fieldlink"

// PostponeLogging stores each report of the switch id in the telemetry table without passing it to the leader's stages.
// The leader leaves a breaker's status in that state under a backlog.
func (f *Fixture) PostponeLogging(id string) (resumeLogging func()) {
	sw, endpoint := f.Model.SwitchByID[id], fieldlink.NewReplicaEndpoint(fieldlink.ReplicaAddress(0), f.Keys)
	f.DivertDatagram = func(datagram fieldlink.Datagram) bool {
		report, err := endpoint.OpenReport(fieldlink.UnpackDatagram(datagram.Data))
		if err != nil || f.Model.FindSwitchAt(int(report.SenderIndex)) != sw {
			return false
		}
		_ = f.GetTerm().Links.Record(f.Now, sw, report.Payload) // A copy through a peer is stale.
		return true
	}
	return func() { f.DivertDatagram = nil }
}
