// Package posix gives the field processes their sockets and their clock. It
// does not import package net, which links the C library whenever cgo is
// available and so costs each of thousands of processes memory and threads.
package posix

import (
	"time"

	"golang.org/x/sys/unix"
)

// ReadClock returns CLOCK_MONOTONIC, which all processes of a host share.
func ReadClock() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &now); err != nil {
		panic("clock_gettime(CLOCK_MONOTONIC): " + err.Error())
	}
	return time.Duration(now.Nano())
}

// ResetTimer makes timer fire when ReadClock reaches deadline, or in an hour if that is sooner.
func ResetTimer(timer *time.Timer, deadline time.Duration) {
	timer.Reset(min(max(deadline, 0)-ReadClock(), time.Hour))
}
