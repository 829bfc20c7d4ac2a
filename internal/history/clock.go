package history

import (
	"math"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/supervisor/state"
)

// clockStepsTopic selects the events of KIND_CLOCK_STEP.
const clockStepsTopic Topic = "clock-steps"

// maxClockLag exceeds the age of a serving replica's last entry, and so the error of the log's clock after a restart.
const maxClockLag = 10 * time.Second

// ReadClock returns the present time on the clock that dates the log. That is the local wall clock,
// unless it differs from the leader's or has a step that is not yet logged. The replica must be serving.
func (r *Recorder) ReadClock() time.Time {
	now := time.Now()
	r.ReadState(func(*state.State) {
		logged := time.UnixMilli(r.wallMS).Add(now.Sub(r.wallObservedAt))
		if r.wallMS != 0 && logged.Sub(now).Abs() > maxClockLag {
			now = logged
		}
	})
	return now
}

func (d *derivation) addClockStep(stepMS int64) {
	direction := "forward"
	if stepMS < 0 {
		direction = "back"
	}
	d.addEvent(fenmarkv1.Event_KIND_CLOCK_STEP, location{}, "the leader's wall clock stepped %s by %s",
		direction, formatSeconds(max(stepMS, -stepMS))).ClockStepMs = stepMS
}

// clockSteps holds events of KIND_CLOCK_STEP.
type clockSteps []*fenmarkv1.Event

// listClockSteps returns the steps up to version.
func (d *database) listClockSteps(version uint64) (steps clockSteps, err error) {
	err = d.scanBackward(clockStepsTopic, min(version, math.MaxUint64-1)+1, func(event *fenmarkv1.Event) bool {
		steps = append(steps, event)
		return true
	})
	return steps, err
}

// convertTime returns a wall time of the entry version on the clock after all steps. It keeps 0, which means none.
func (steps clockSteps) convertTime(version uint64, unixMS int64) int64 {
	if unixMS == 0 {
		return 0
	}
	for _, step := range steps {
		if step.Version > version {
			unixMS += step.ClockStepMs
		}
	}
	return unixMS
}

// convertEvent moves the times of event to the clock after all steps.
func (steps clockSteps) convertEvent(event *fenmarkv1.Event) {
	for _, unixMS := range []*int64{&event.UnixMs, &event.DeadSinceUnixMs, &event.RestoredUnixMs} {
		*unixMS = steps.convertTime(event.Version, *unixMS)
	}
}
