package fieldlink

import "time"

const (
	// heartbeatBytes is the usual size of a heartbeat on the air.
	heartbeatBytes = 58
	// maxFreshHeartbeat is the longest heartbeat period that leaves time to poll for a lost heartbeat before its switch's state is 5 s old.
	maxFreshHeartbeat = 4 * time.Second
	// maxHeartbeatShare is the share of a collector that heartbeats may use.
	maxHeartbeatShare = 0.5
	// They use usualHeartbeatShare at most, unless the states would then be stale.
	usualHeartbeatShare = 0.15
	// The shortest period is minHeartbeat. From slowRoundTrip on, a poll for a lost heartbeat takes so long that it is slowLinkHeartbeat.
	minHeartbeat      = 3 * time.Second
	slowLinkHeartbeat = 2 * time.Second
	slowRoundTrip     = 350 * time.Millisecond

	// HeartbeatsPerAnswer is the number of periods with no acknowledgement after which a heartbeat asks for one.
	HeartbeatsPerAnswer = 5
)

// GetCollectorCapacity returns how many controllers a collector of kbitS keeps fresh. With more,
// faults are still restored, but heartbeats slow down and queries often answer `unknown`.
func GetCollectorCapacity(kbitS float64) int {
	return int(kbitS * 1000 / 8 * maxHeartbeatShare * maxFreshHeartbeat.Seconds() / heartbeatBytes)
}

// ChooseHeartbeat returns the heartbeat period under a collector at which one byte takes byteTime.
func ChooseHeartbeat(controllerCount int, byteTime, roundTrip time.Duration) time.Duration {
	airTime, period := float64(controllerCount*heartbeatBytes)*float64(byteTime), minHeartbeat
	if roundTrip >= slowRoundTrip {
		period = slowLinkHeartbeat
	}
	period = max(period, min(time.Duration(airTime/usualHeartbeatShare), maxFreshHeartbeat), time.Duration(airTime/maxHeartbeatShare))
	return (period + HeartbeatUnit - 1).Truncate(HeartbeatUnit)
}

// GetMaxDeferral returns how long a controller may defer a report that no restoration needs.
// It is 0 if a burst takes no longer than the isolating opens, since it then delays nothing.
func GetMaxDeferral(burstTime time.Duration) time.Duration {
	const negligibleBurstTime, factor = 100 * time.Millisecond, 10
	return factor * max(burstTime-negligibleBurstTime, 0)
}
