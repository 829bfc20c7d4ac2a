package deploy_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
)

// rollback is a cluster in which only the leader and one follower get further entries. The follower's present disk is kept in old-data.
type rollback struct {
	*field
	leader, follower, lagging int
}

func prepareRollback(t *testing.T) rollback { return prepareRollbackOf(startField(t)) }

func prepareRollbackOf(f *field) rollback {
	t := f.t
	leader, err := strconv.Atoi(strings.TrimSpace(f.run(`fenmark status --wait leader --json | jq '[.. | .leader? | numbers] | max'`)))
	check(t, err)
	r := rollback{f, leader, (leader + 1) % replicaCount, (leader + 2) % replicaCount}
	// A restart moves the earlier entries into a table, so the store does not look empty without its write-ahead log.
	r.killReplicas(r.follower)
	r.startReplica(r.follower)
	r.run("fenmark status --wait replicas --timeout 60s")
	r.killReplicas(r.lagging)
	process := r.replicas[r.follower].Process
	check(t, process.Signal(syscall.SIGSTOP))
	_, err = syscall.Wait4(process.Pid, nil, syscall.WUNTRACED, nil)
	check(t, err)
	r.run(fmt.Sprintf("cp -r machine-%d/data old-data", r.follower))
	check(t, process.Signal(syscall.SIGCONT))
	return r
}

func (r rollback) installOldDisk() {
	r.run(fmt.Sprintf("rm -r machine-%d/data; mv old-data machine-%[1]d/data", r.follower))
}

// restartBareMajority kills both holders of the new entries, damages the follower's disk, and starts it and the lagging replica.
func (r rollback) restartBareMajority(damageDisk func(rollback)) {
	r.killReplicas(r.leader, r.follower)
	damageDisk(r)
	r.startReplica(r.follower)
	r.startReplica(r.lagging)
}

const stopReason = "crews on the lines"

func (r rollback) findNewestWAL() string {
	paths, err := filepath.Glob(r.joinPath(fmt.Sprintf("machine-%d/data/log/*.log", r.follower)))
	check(r.t, err)
	return slices.Max(paths)
}

// flipBitOfStop damages the record of the stop, which later records follow.
func (r rollback) flipBitOfStop() {
	data, err := os.ReadFile(r.findNewestWAL())
	check(r.t, err)
	data[bytes.Index(data, []byte(stopReason))] ^= 1
	check(r.t, os.WriteFile(r.findNewestWAL(), data, 0o600))
}

func TestAcknowledgedWritesSurviveOneBadDisk(t *testing.T) {
	for _, c := range []struct {
		name, expectedProblem string
		damageDisk            func(rollback)
	}{
		{"old disk", "which no running replica holds", rollback.installOldDisk},
		{"flipped bit", "log lost", rollback.flipBitOfStop},
		{"missing write-ahead log", "log lost", func(r rollback) { check(r.t, os.Remove(r.findNewestWAL())) }},
	} {
		t.Run(c.name, func(t *testing.T) {
			r := prepareRollback(t)
			r.run("fenmark closing stop --reason '" + stopReason + "'; fenmark mode supply-only")
			r.placeTag("insulator")
			r.restartBareMajority(c.damageDisk)
			r.waitForOutput("fenmark status", c.expectedProblem)
			r.expect("fenmark tags --timeout 3s", 3)
			r.startReplica(r.leader)
			r.run("fenmark status --wait leader --timeout 60s; fenmark tags; fenmark mode", stopReason, "supply-only", "insulator")
		})
	}
}

func TestLostUnacknowledgedWriteStopsClosingOnce(t *testing.T) {
	r := prepareRollback(t)
	for _, gateway := range r.gateways {
		killProcess(gateway)
	}
	r.waitForOutput("fenmark mode disabled --idempotency-key lost --timeout 3s", "NOT yet acknowledged")
	r.restartBareMajority(rollback.installOldDisk)
	r.startGateways()
	r.run("fenmark status --wait leader --timeout 60s")
	r.startReplica(r.leader)
	r.waitForOutput("fenmark mode", "log entries were lost")
	r.waitForOutput("fenmark status", "set its log aside")
	r.run("fenmark status --wait replicas --timeout 60s", "a restore of that backup would erase")
	r.run("fenmark admin backup -o whole.backup; cp whole.backup copy.backup; cp whole.backup.history orphan.history")
	for _, path := range []string{"whole.backup", "copy.backup", "orphan"} {
		r.expect(fmt.Sprintf("fenmark admin offline-backup --dir machine-%d --diverged machine-%[1]d/data/diverged-* -o %s",
			r.leader, path), 2, "choose another path")
	}
	r.run("cmp whole.backup copy.backup; test ! -e orphan")
	r.run(fmt.Sprintf(`fenmark admin offline-backup --dir machine-%d --diverged machine-%[1]d/data/diverged-* -o kept.backup
		grep -q lost kept.backup; rm -r machine-%[1]d/data/diverged-*`, r.leader))
	if output := r.run("fenmark closing resume; fenmark status"); strings.Contains(output, "diverged") {
		t.Fatalf("the status names a log that has been removed:\n%s", output)
	}
	// Each replica that saw the conflict leads again, with no restart.
	for round := range 2 * replicaCount {
		process := r.replicas[round%replicaCount].Process
		check(t, process.Signal(syscall.SIGSTOP))
		r.run("fenmark tags --timeout 60s")
		check(t, process.Signal(syscall.SIGCONT))
		if output := r.run("fenmark status --wait replicas --timeout 60s"); strings.Contains(output, "STOPPED") {
			t.Fatalf("closing is stopped again after %d pauses:\n%s", round+1, output)
		}
	}
}
