package launch

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// clockTicksPerSecond is USER_HZ, which Linux fixes at 100 in /proc.
const clockTicksPerSecond = 100

// processStat holds fields of /proc/PID/stat.
type processStat struct {
	isStopped   bool
	parentPID   int
	cpuSeconds  float64
	threadCount int
	residentMiB float64
}

func readProcessStat(pid int) (processStat, error) {
	data, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		return processStat{}, err
	}
	// The command name, field 2, may hold spaces and parentheses.
	fields := strings.Fields(string(data[bytes.LastIndexByte(data, ')')+1:]))
	const firstField, lastField = 3, 24
	if len(fields) <= lastField-firstField {
		return processStat{}, fmt.Errorf("/proc/%d/stat has %d fields after the name, expected more than %d", pid, len(fields), lastField-firstField)
	}
	parseField := func(number int) int {
		value, _ := strconv.Atoi(fields[number-firstField])
		return value
	}
	return processStat{
		isStopped:   fields[0] == "T",
		parentPID:   parseField(4),
		cpuSeconds:  float64(parseField(14)+parseField(15)) / clockTicksPerSecond,
		threadCount: parseField(20),
		residentMiB: float64(parseField(24)*os.Getpagesize()) / (1 << 20),
	}, nil
}

// readPrivateMiB returns the resident memory that the process shares with no other.
func readPrivateMiB(pid int) (float64, error) {
	data, err := os.ReadFile(fmt.Sprintf("/proc/%d/smaps_rollup", pid))
	totalKiB := 0
	for line := range strings.Lines(string(data)) {
		if fields := strings.Fields(line); len(fields) > 1 && (fields[0] == "Private_Clean:" || fields[0] == "Private_Dirty:") {
			size, _ := strconv.Atoi(fields[1])
			totalKiB += size
		}
	}
	return float64(totalKiB) / 1024, err
}

// listChildren returns the children of the process parentPID, by program name.
func listChildren(parentPID int) map[string][]int {
	children := map[string][]int{}
	entries, _ := os.ReadDir("/proc") // without it there are no figures
	for _, entry := range entries {
		pid, _ := strconv.Atoi(entry.Name())
		if stat, err := readProcessStat(pid); err != nil || stat.parentPID != parentPID {
			continue
		}
		if program, err := os.Readlink("/proc/" + entry.Name() + "/exe"); err == nil {
			name := strings.TrimSuffix(filepath.Base(program), " (deleted)")
			children[name] = append(children[name], pid)
		}
	}
	return children
}
