package grid

import (
	"math"
	"time"
)

// GetOpenTime returns the switch's own open_ms, or defaultTime if it has none.
func (s *Switch) GetOpenTime(defaultTime time.Duration) time.Duration {
	return convertTravelTime(s.OpenMS, defaultTime)
}

// GetCloseTime returns the switch's own close_ms, or defaultTime if it has none.
func (s *Switch) GetCloseTime(defaultTime time.Duration) time.Duration {
	return convertTravelTime(s.CloseMS, defaultTime)
}

func convertTravelTime(milliseconds *float64, defaultTime time.Duration) time.Duration {
	if milliseconds == nil {
		return defaultTime
	}
	return time.Duration(math.Round(*milliseconds * float64(time.Millisecond)))
}
