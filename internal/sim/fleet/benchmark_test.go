package fleet

import (
	"flag"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/runfile/scenario"
)

var (
	benchmarkFeeders = flag.Int("feeders", 100, "feeder count of BenchmarkSteadyState, with 8 switches for each")
	benchmarkPacked  = flag.Bool("packed", false, "layout of BenchmarkSteadyState")
	benchmarkPeriod  = flag.Duration("period", 40*time.Second, "measured period of BenchmarkSteadyState")
)

// BenchmarkSteadyState measures the field processes under the reference radio,
// with one mock replica that acknowledges every heartbeat.
func BenchmarkSteadyState(b *testing.B) {
	config := newTestConfig(b, generateModel(*benchmarkFeeders, 8**benchmarkFeeders), *benchmarkPacked)
	config.Scenario.Radio = scenario.Default().Radio
	started := time.Now()
	bed := startTestbed(b, config)
	b.ReportMetric(time.Since(started).Seconds(), "startup-s")
	f := bed.fleets[0]
	programs := map[string][]*process{"controller": f.listControllerProcesses()}
	for _, d := range f.radios {
		programs["radio"] = append(programs["radio"], d.process)
	}
	for _, d := range f.feeders {
		programs["feeder"] = append(programs["feeder"], d.process)
	}
	for _, c := range f.cabinets {
		programs["switch"] = append(programs["switch"], c.switches.process)
	}
	sumNumbers := func(program, file, prefix string) (total float64) {
		for _, p := range programs[program] {
			number, _ := readNumber(fmt.Sprintf("/proc/%d/%s", p.pid, file), prefix)
			total += float64(number)
		}
		return total
	}
	countStatuses := func() int {
		bed.mutex.Lock()
		defer bed.mutex.Unlock()
		return bed.statusCount
	}
	cpuBefore, countBefore := map[string]time.Duration{}, countStatuses()
	for program, processes := range programs {
		cpuBefore[program] = sumCPUTime(processes)
	}
	time.Sleep(*benchmarkPeriod)
	b.ReportMetric(float64(countStatuses()-countBefore)/benchmarkPeriod.Seconds(), "statuses/s")
	for program, processes := range programs {
		count := float64(len(processes))
		privateKiB := sumNumbers(program, "smaps_rollup", "Private_Dirty:") + sumNumbers(program, "smaps_rollup", "Private_Clean:")
		b.ReportMetric(float64(sumCPUTime(processes)-cpuBefore[program])/float64(*benchmarkPeriod), program+"-total-cores")
		b.ReportMetric(privateKiB/1024/count, program+"-MiB")
		b.ReportMetric(sumNumbers(program, "status", "Threads:")/count, program+"-threads")
	}
	_, err := f.Stop()
	bed.check(err)
	b.Logf("%d processes; radio: %+v", f.ProcessCount(), f.GetRadioCounters())
}

// sumCPUTime adds up the time that the scheduler has run the processes' threads.
func sumCPUTime(processes []*process) (total time.Duration) {
	for _, p := range processes {
		for _, path := range must(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", p.pid))) {
			nanoseconds, _ := readNumber(path, "")
			total += time.Duration(nanoseconds)
		}
	}
	return total
}
