package console

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestCachesReturnNothingFromBeforeAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pause time.Duration
		readClock := func(context.Context) (time.Time, error) {
			start, duration := time.Now(), pause
			pause = 0
			time.Sleep(duration)
			return start, t.Context().Err()
		}
		var plain cache[time.Time]
		var background backgroundCache[time.Time]
		for name, getValue := range map[string]func() (time.Time, error){
			"cache": func() (time.Time, error) { return plain.getValue(t.Context(), refreshInterval, readClock) },
			"backgroundCache": func() (time.Time, error) {
				return background.getValue(t.Context(), func(ctx context.Context, _ time.Time) (time.Time, error) { return readClock(ctx) })
			},
		} {
			pause = 6 * time.Second
			_, _ = getValue()
			if value, err := getValue(); err != nil || time.Since(value) > 0 {
				t.Errorf("%s returned a result of the age %v and the error %v, expected a new one", name, time.Since(value), err)
			}
		}
	})
}

func TestCallerThatWaitsForTheExpiryOfASlowResultGetsANewOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var slow cache[time.Time]
		getValue := func() time.Time {
			takenAt, _ := slow.getValue(t.Context(), refreshInterval, func(context.Context) (time.Time, error) {
				defer time.Sleep(time.Second)
				return time.Now(), nil
			})
			return takenAt
		}
		first := getValue()
		time.Sleep(time.Until(slow.getExpiry(first)))
		if second := getValue(); !second.After(first) || slow.getExpiry(first).After(time.Now()) {
			t.Errorf("the results are of %v and %v, expected a new one, for which no caller waits again", first, second)
		}
	})
}

func TestStreamsReuseALongOverviewUntilTheNextIsDue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s Service // It has no host, so a new survey would panic.
		long := &survey{takenAt: time.Now(), streamInterval: time.Minute}
		s.lastSurvey.Store(long)
		time.Sleep(3 * refreshInterval)
		if current, _ := s.getStreamSurvey(t.Context()); current != long {
			t.Errorf("the survey is %v, expected the last one", current)
		}
		if lifetime := long.getReuseDeadline().Sub(long.takenAt); lifetime >= keepaliveInterval {
			t.Errorf("the survey is reused for %v, expected under %v", lifetime, keepaliveInterval)
		}
	})
}
