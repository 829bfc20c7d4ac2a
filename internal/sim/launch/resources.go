package launch

import (
	"context"
	"maps"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"fenmark.example/fenmark/internal/server"
	"fenmark.example/fenmark/internal/sim/radio"
)

// ResourcesFile is the name of the resource figures in an output directory.
const ResourcesFile = "resources.json"

const (
	// Replicas are sampled every second, or less often if that would exceed maxReplicaSamples.
	maxReplicaSamples = 600
	// programSampleCount is the number of surveys of all child processes in a run.
	programSampleCount = 10
	minProgramPeriod   = 5 * time.Second
	// maxSampledProcesses bounds the processes of one program that a survey reads.
	maxSampledProcesses = 64
)

// Resources is the content of resources.json.
type Resources struct {
	// TimeZeroUnixS is time 0 on the client host's wall clock.
	TimeZeroUnixS float64            `json:"time_zero_unix_s"`
	StartUp       StartUp            `json:"start_up"`
	Leader        LeaderResources    `json:"leader"`
	Replicas      []ReplicaResources `json:"replicas"`
	Programs      []ProgramSample    `json:"programs"`
	// MaxTripDelayS is the most by which protection tripped late.
	MaxTripDelayS float64 `json:"max_trip_delay_s"`
	// Radio counts datagrams, and their losses by cause.
	Radio radio.Counters `json:"radio"`
	// MaxLatenessS is the most by which an event started after its scheduled time.
	MaxLatenessS float64 `json:"max_lateness_s"`
	// MaxClockErrorS bounds the difference between a host's time and the client host's, when measured.
	MaxClockErrorS float64 `json:"max_clock_error_s"`
}

// LeaderResources summarizes the samples of whichever replica led.
type LeaderResources struct {
	MeanCores float64 `json:"mean_cores"`
	MaxCores  float64 `json:"max_cores"`
	MaxRSSMiB float64 `json:"max_rss_mib"`
}

// ReplicaResources holds the figures of one replica.
type ReplicaResources struct {
	Replica int    `json:"replica"`
	Term    uint64 `json:"term"`
	// Counters are from its last status, and count from its last start.
	Counters map[string]uint64 `json:"counters"`
	Samples  []ReplicaSample   `json:"samples"`
}

// ReplicaSample covers the period that ends at T.
type ReplicaSample struct {
	T      float64 `json:"t"`
	Leader bool    `json:"leader"`
	Cores  float64 `json:"cores"`
	RSSMiB float64 `json:"rss_mib"`
	// LoopS divides the event loop's time by activity, and LogWriteS is the time spent writing the log beside it.
	LoopS     map[string]float64 `json:"loop_s"`
	LogWriteS float64            `json:"log_write_s"`
	// ControllersHeard is the number of controllers in contact at T.
	ControllersHeard int32 `json:"controllers_heard"`
}

// setTimes takes the replica's counters at the start and at the end of the period.
func (s *ReplicaSample) setTimes(earlier, later map[string]uint64) {
	getSeconds := func(name string) float64 {
		return roundFigure(float64(later[name]-min(earlier[name], later[name])) / 1e6)
	}
	s.LoopS, s.LogWriteS = map[string]float64{}, getSeconds(server.LogWriteCounter)
	for name := range later {
		if activity, isLoopTime := strings.CutPrefix(name, server.LoopCounterPrefix); isLoopTime {
			s.LoopS[activity] = getSeconds(name)
		}
	}
}

// ProgramSample describes one host's processes of one program, from a sample of them.
type ProgramSample struct {
	T              float64 `json:"t"`
	Host           string  `json:"host"`
	Program        string  `json:"program"`
	ProcessCount   int     `json:"process_count"`
	MeanThreads    float64 `json:"mean_threads"`
	MeanCPUS       float64 `json:"mean_cpu_s"`
	MeanPrivateMiB float64 `json:"mean_private_mib"`
	MaxPrivateMiB  float64 `json:"max_private_mib"`
}

// sampleReplica fills in result until ctx ends.
func (h *host) sampleReplica(ctx context.Context, replica *replicaProcess, result *ReplicaResources) {
	period := max(time.Second, h.Scenario.Duration()/maxReplicaSamples)
	var previous processStat
	var previousPID int
	var previousTime time.Duration
	var previousCounters map[string]uint64
	for ; ctx.Err() == nil; sleepFor(ctx, period) {
		pid, now := replica.getPID(), h.getTime()
		stat, err := readProcessStat(pid)
		status := h.statuses.getStatus(replica.index)
		if err == nil && pid == previousPID {
			sample := ReplicaSample{
				T: roundFigure(now.Seconds()), Leader: int(status.GetLeader()) == replica.index,
				Cores:  roundFigure((stat.cpuSeconds - previous.cpuSeconds) / (now - previousTime).Seconds()),
				RSSMiB: roundFigure(stat.residentMiB), ControllersHeard: status.GetControllersHeard(),
			}
			sample.setTimes(previousCounters, status.GetCounters())
			result.Samples = append(result.Samples, sample)
		}
		previous, previousPID, previousTime, previousCounters = stat, pid, now, status.GetCounters()
	}
	status := h.statuses.getStatus(replica.index)
	result.Replica, result.Term, result.Counters = replica.index, status.GetTerm(), status.GetCounters()
}

// samplePrograms fills in h.resources.Programs until ctx ends.
func (h *host) samplePrograms(ctx context.Context) {
	for ; ctx.Err() == nil; sleepFor(ctx, max(minProgramPeriod, h.Scenario.Duration()/programSampleCount)) {
		children := listChildren(os.Getpid())
		for _, program := range slices.Sorted(maps.Keys(children)) {
			sample := sampleProcesses(children[program])
			sample.T, sample.Host, sample.Program = roundFigure(h.getTime().Seconds()), h.share.Name, program
			h.resources.Programs = append(h.resources.Programs, sample)
		}
	}
}

func sampleProcesses(pids []int) ProgramSample {
	var count, threadCount, cpuSeconds, totalMiB, maxMiB float64
	for i := 0; i < len(pids); i += 1 + len(pids)/maxSampledProcesses {
		stat, statErr := readProcessStat(pids[i])
		if privateMiB, err := readPrivateMiB(pids[i]); statErr == nil && err == nil {
			count++
			threadCount += float64(stat.threadCount)
			cpuSeconds += stat.cpuSeconds
			totalMiB, maxMiB = totalMiB+privateMiB, max(maxMiB, privateMiB)
		}
	}
	count = max(count, 1)
	return ProgramSample{
		ProcessCount: len(pids), MeanThreads: roundFigure(threadCount / count), MeanCPUS: roundFigure(cpuSeconds / count),
		MeanPrivateMiB: roundFigure(totalMiB / count), MaxPrivateMiB: roundFigure(maxMiB),
	}
}

// addResources adds another host's figures, and summarizes the leader's again.
func (r *Resources) addResources(other *Resources) {
	r.Replicas = append(r.Replicas, other.Replicas...)
	r.Programs = append(r.Programs, other.Programs...)
	r.MaxTripDelayS = max(r.MaxTripDelayS, other.MaxTripDelayS)
	r.Radio.Add(other.Radio)
	if other.TimeZeroUnixS != 0 { // It is the client host.
		r.TimeZeroUnixS, r.StartUp = other.TimeZeroUnixS, other.StartUp
	}
	r.MaxLatenessS = max(r.MaxLatenessS, other.MaxLatenessS)
	r.MaxClockErrorS = max(r.MaxClockErrorS, other.MaxClockErrorS)
	var sampleCount, totalCores float64
	for _, replica := range r.Replicas {
		for _, sample := range replica.Samples {
			if sample.Leader {
				sampleCount++
				totalCores += sample.Cores
				r.Leader.MaxCores = max(r.Leader.MaxCores, sample.Cores)
				r.Leader.MaxRSSMiB = max(r.Leader.MaxRSSMiB, sample.RSSMiB)
			}
		}
	}
	r.Leader.MeanCores = roundFigure(totalCores / max(sampleCount, 1))
}

func roundFigure(value float64) float64 { return math.Round(value*1e4) / 1e4 }
