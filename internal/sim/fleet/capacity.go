package fleet

import (
	"fmt"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// What one single-device process costs, and what is left for everything else.
const (
	threadsPerProcess = 5
	reservedThreads   = 1000
	reservedFiles     = 500
	kibPerProcess     = 2560
)

// resource is a kernel limit that bounds the number of processes.
type resource struct {
	name       string
	available  int
	perProcess int
}

// checkCapacity refuses a process count that the host's limits do not allow.
func checkCapacity(processCount int, resources []resource) error {
	for _, r := range resources {
		if capacity := max(r.available, 0) / r.perProcess; processCount > capacity {
			return fmt.Errorf("this host's share is %d field processes, but %s leaves room for %d: "+
				"use --layout packed, or spread the run over more hosts with a placement file", processCount, r.name, capacity)
		}
	}
	return nil
}

// listResources returns the limits that can be read on this host.
func listResources() (resources []resource) {
	threadCount, _ := readNumber("/proc/loadavg", "/")
	for _, path := range []string{"/proc/sys/kernel/pid_max", "/proc/sys/kernel/threads-max"} {
		if limit, ok := readNumber(path, ""); ok {
			resources = append(resources, resource{fmt.Sprintf("%s (%d)", path, limit), limit - threadCount - reservedThreads, threadsPerProcess})
		}
	}
	if limit, ok := readNumber("/sys/fs/cgroup/pids.max", ""); ok {
		used, _ := readNumber("/sys/fs/cgroup/pids.current", "")
		resources = append(resources, resource{fmt.Sprintf("the cgroup's pids.max (%d)", limit), limit - used, threadsPerProcess})
	}
	if kib, ok := readNumber("/proc/meminfo", "MemAvailable:"); ok {
		resources = append(resources, resource{fmt.Sprintf("the available memory (%d MiB)", kib>>10), kib, kibPerProcess})
	}
	var files unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &files) == nil && files.Cur != unix.RLIM_INFINITY {
		resources = append(resources, resource{fmt.Sprintf("the open-file limit (%d)", files.Cur), int(files.Cur) - reservedFiles, 1})
	}
	return resources
}

// readNumber returns the integer that follows the first prefix in a file.
func readNumber(path, prefix string) (int, bool) {
	content, err := os.ReadFile(path)
	_, rest, _ := strings.Cut(string(content), prefix)
	fields := strings.Fields(rest)
	if err != nil || len(fields) == 0 {
		return 0, false
	}
	number, err := strconv.Atoi(fields[0])
	return number, err == nil
}
