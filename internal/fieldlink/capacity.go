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
	airTime *= xHeartbeatScale
	if roundTrip >= slowRoundTrip {
		period = slowLinkHeartbeat
	}
	period = max(period, time.Duration(airTime/usualHeartbeatShare))
	if xPolled == 0 || time.Duration(airTime/xPolledShare) <= maxFreshHeartbeat {
		period = max(min(period, xFreshHeartbeat), time.Duration(airTime/maxHeartbeatShare))
	} else {
		period = max(period, time.Duration(airTime/0.12))
	}
	return (period + HeartbeatUnit - 1).Truncate(HeartbeatUnit)
}

// GetMaxDeferral returns how long a controller may defer a report that no restoration needs.
// It is 0 if a burst takes no longer than the isolating opens, since it then delays nothing.
func GetMaxDeferral(burstTime time.Duration) time.Duration {
	const negligibleBurstTime, factor = 100 * time.Millisecond, 10
	return factor * max(burstTime-negligibleBurstTime, 0)
}

var (
	xFreshHeartbeat = time.Duration(GetSetting("HEARTBEAT_MS", 4000)) * time.Millisecond
	xHeartbeatScale = GetSetting("HEARTBEAT_SCALE", 1)
	xPolled         = GetSetting("POLLED", 0)
	xPolledShare    = GetSetting("POLLED_SHARE", maxHeartbeatShare)
)

// IsPolled reports that heartbeats of that period cannot keep the states fresh, so that the leader polls for them.
func IsPolled(heartbeat time.Duration) bool { return xPolled > 0 && heartbeat > maxFreshHeartbeat }

// GetAnswerInterval returns the time with no acknowledgement after which a heartbeat asks for one.
func GetAnswerInterval(heartbeat time.Duration) time.Duration {
	if IsPolled(heartbeat) {
		return 0
	}
	return HeartbeatsPerAnswer * heartbeat
}

var xDefer = GetSetting("DEFER", 1)

// ScaleDeferral applies FENMARK_DEFER to the deferral of a loss of voltage that is no evidence.
func ScaleDeferral(deferral time.Duration) time.Duration {
	return time.Duration(float64(deferral) * xDefer)
}
