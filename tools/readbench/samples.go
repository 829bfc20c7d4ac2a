package main

import (
	"bufio"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"fenmark.example/fenmark/api/client"
)

// samples holds the durations of calls by name.
type samples struct {
	mutex     sync.Mutex
	durations map[string][]time.Duration
	failures  map[string][]error
}

func newSamples() *samples {
	return &samples{durations: map[string][]time.Duration{}, failures: map[string][]error{}}
}

// timeCall records the duration of call, whether or not it fails.
func (s *samples) timeCall(name string, timeout time.Duration, call func(context.Context) error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	start := time.Now()
	err := call(ctx)
	elapsed := time.Since(start)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.durations[name] = append(s.durations[name], elapsed); err != nil {
		s.failures[name] = append(s.failures[name], err)
	}
}

// printTable prints milliseconds, and the first error of each name.
func (s *samples) printTable() {
	delete(s.durations, "")
	for _, name := range slices.Sorted(maps.Keys(s.durations)) {
		durations, failures := slices.Sorted(slices.Values(s.durations[name])), s.failures[name]
		getQuantile := func(share float64) float64 { return 1000 * durations[int(share*float64(len(durations)-1))].Seconds() }
		fmt.Printf("%s: n %d, failed %d, p50 %.1f, p99 %.1f, max %.0f ms\n", name, len(durations), len(failures),
			getQuantile(0.5), getQuantile(0.99), getQuantile(1))
		if len(failures) > 0 {
			fmt.Printf("  %.60v\n", failures[0])
		}
	}
}

// repeatFor calls run at once and then at each interval, until the time under load has passed.
func repeatFor(interval time.Duration, run func(round int)) {
	ticks := time.Tick(interval)
	for round, end := 0, time.Now().Add(*duration); time.Now().Before(end); round++ {
		run(round)
		<-ticks
	}
}

// readMetrics returns no values if the replica does not answer.
func readMetrics(replica *client.Replica) map[string]float64 {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	values := map[string]float64{}
	response, err := replica.Do(requireValue(http.NewRequestWithContext(ctx, http.MethodGet, replica.URL()+"/metrics",
		nil)))
	if err != nil {
		return values
	}
	defer response.Body.Close()
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		if name, text, found := strings.Cut(lines.Text(), " "); found {
			values[name], _ = strconv.ParseFloat(text, 64)
		}
	}
	return values
}

// watchReplicas returns a function that prints each replica's use of resources since this call.
func watchReplicas(api *client.Client) (printUse func()) {
	var earlier []map[string]float64
	for index := range api.ReplicaCount() {
		earlier = append(earlier, readMetrics(api.Replica(index)))
	}
	start := time.Now()
	return func() {
		for index, before := range earlier {
			after, seconds := readMetrics(api.Replica(index)), time.Since(start).Seconds()
			if before["fenmark_term"] == 0 || after["fenmark_term"] == 0 {
				fmt.Printf("replica %d: no metrics\n", index)
				continue
			}
			getRise := func(name string) float64 { return after[name] - before[name] }
			countTurnsOver := func(bound string) float64 {
				return getRise("fenmark_loop_turn_seconds_count") - getRise(`fenmark_loop_turn_seconds_bucket{le="`+bound+`"}`)
			}
			fmt.Printf("replica %d: leader %.0f, %.0f new terms, %.1f cores, %.0f MiB, loop %.0f%%, turns over 26 ms %.0f, "+
				"over 102 ms %.0f\n", index, after["fenmark_leader"], getRise("fenmark_term"),
				getRise("process_cpu_seconds_total")/seconds, after["process_resident_memory_bytes"]/(1<<20),
				100*getRise("fenmark_loop_turn_seconds_sum")/seconds, countTurnsOver("0.0256"), countTurnsOver("0.1024"))
		}
	}
}
