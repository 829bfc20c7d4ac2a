// Package posix gives the field processes their sockets and their clock. It
// does not import package net, which links the C library whenever cgo is
// available and so costs each of thousands of processes memory and threads.
package posix

import (
	"time"

	"golang.org/x/sys/unix"
)

// Package time reads CLOCK_MONOTONIC without a system call, but hides its
// origin. clockAtStart is the reading at the instant start.
var (
	start        = time.Now()
	clockAtStart = measureClockAtStart()
)

// measureClockAtStart keeps the highest of several samples, since preemption
// between the two clock reads can only lower one.
func measureClockAtStart() (reading time.Duration) {
	const sampleCount = 8
	for range sampleCount {
		var now unix.Timespec
		if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &now); err != nil {
			panic("clock_gettime(CLOCK_MONOTONIC): " + err.Error())
		}
		reading = max(reading, time.Duration(now.Nano())-time.Since(start))
	}
	return reading
}

// ReadClock returns CLOCK_MONOTONIC, which all processes of a host share, to within about 1 µs.
func ReadClock() time.Duration { return clockAtStart + time.Since(start) }

// ConvertToClock returns what ReadClock reads at an instant derived from time.Now.
func ConvertToClock(instant time.Time) time.Duration { return clockAtStart + instant.Sub(start) }

// ResetTimer makes timer fire when ReadClock reaches deadline, or in an hour if that is sooner.
func ResetTimer(timer *time.Timer, deadline time.Duration) {
	timer.Reset(min(max(deadline, 0)-ReadClock(), time.Hour))
}

// ReadCPUTime returns the CPU time of all threads of the process, or 0 if the kernel refuses to tell.
func ReadCPUTime() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used) // An error leaves used at 0.
	return time.Duration(used.Nano())
}
