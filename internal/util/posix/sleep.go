package posix

import (
	"time"

	"golang.org/x/sys/unix"
)

// SleepInKernel is time.Sleep with no timer of the Go runtime. Such a timer belongs to one processor. While a worker of
// the garbage collector holds that, only an idle processor fires the timer, so in a busy process it waits for the end
// of the collection.
func SleepInKernel(duration time.Duration) {
	for deadline := time.Now().Add(duration); duration > 0; duration = time.Until(deadline) {
		_, _ = unix.Poll(nil, int((duration+time.Millisecond-1)/time.Millisecond)) // A signal ends it early.
	}
}
