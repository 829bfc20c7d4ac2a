package posix

import (
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestSleepInKernelDoesNotEndEarly(t *testing.T) {
	const duration = 2500 * time.Microsecond
	start := time.Now()
	if SleepInKernel(duration); time.Since(start) < duration {
		t.Errorf("the sleep took %v, expected at least %v", time.Since(start), duration)
	}
}

var garbage []byte

// BenchmarkSleepDuringACollection reports the longest of each kind of sleep of 10 ms, while every processor is busy.
func BenchmarkSleepDuringACollection(b *testing.B) {
	type node struct{ next *node }
	var list *node
	for range 30_000_000 {
		list = &node{list}
	}
	var isDone atomic.Bool
	var group sync.WaitGroup
	for range 2 * runtime.GOMAXPROCS(0) {
		group.Go(func() {
			for !isDone.Load() {
				continue
			}
		})
	}
	var longest [2]time.Duration
	for index, sleep := range []func(time.Duration){time.Sleep, SleepInKernel} {
		group.Go(func() {
			for !isDone.Load() {
				start := time.Now()
				sleep(10 * time.Millisecond)
				longest[index] = max(longest[index], time.Since(start))
			}
		})
	}
	defer debug.SetGCPercent(debug.SetGCPercent(1)) // runtime.GC would yield after each span that it sweeps.
	for b.Loop() {
		garbage = make([]byte, 16<<20)
		SleepInKernel(500 * time.Millisecond)
	}
	isDone.Store(true)
	group.Wait()
	runtime.KeepAlive(list)
	b.ReportMetric(longest[0].Seconds()*1000, "timer-ms")
	b.ReportMetric(longest[1].Seconds()*1000, "kernel-ms")
}
