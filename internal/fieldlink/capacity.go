package fieldlink

import "time"

const (
	// HeartbeatBytes is the usual size of a heartbeat on the air.
	HeartbeatBytes = 58
	// MaxFreshHeartbeat is the longest heartbeat period that leaves time to poll for a lost heartbeat before its switch's state is 5 s old.
	MaxFreshHeartbeat = 4 * time.Second
	// MaxHeartbeatShare is the share of a collector that heartbeats may use.
	MaxHeartbeatShare = 0.5
)

// GetCollectorCapacity returns how many controllers a collector of kbitS keeps fresh. With more,
// faults are still restored, but heartbeats slow down and queries often answer `unknown`.
func GetCollectorCapacity(kbitS float64) int {
	return int(kbitS * 1000 / 8 * MaxHeartbeatShare * MaxFreshHeartbeat.Seconds() / HeartbeatBytes)
}
