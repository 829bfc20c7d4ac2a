package deploy_test

import (
	"crypto/sha256"
	"os"
	"regexp"
	"testing"
)

// restoreAndResume restores the backup at path, and starts the replicas with indexes.
func (f *field) restoreAndResume(path string, indexes ...int) {
	f.killReplicas(0, 1, 2)
	f.run("fenmark admin restore " + path)
	f.installReplicas(indexes...)
	f.run("fenmark status --wait replicas --timeout 60s; fenmark closing resume --reason checked")
}

// takeOverAndResume leaves replica 2 alone.
func (f *field) takeOverAndResume() {
	f.killReplicas(0, 1)
	f.waitForOutput("fenmark admin takeover --dry-run", "would keep replicas [2]")
	f.run("fenmark admin takeover; fenmark closing resume --reason checked")
}

// removeSkips gives the backup at path the header of an earlier release.
func (f *field) removeSkips(path string) {
	data, err := os.ReadFile(f.joinPath(path))
	check(f.t, err)
	data = regexp.MustCompile(`,"skips":\[.*?\]`).ReplaceAll(data[:len(data)-sha256.Size], nil)
	checksum := sha256.Sum256(data)
	check(f.t, os.WriteFile(f.joinPath(path), append(data, checksum[:]...), 0o600))
}

// Only the controllers know of the tag, and they are out of contact until closing has resumed for the last time.
func TestLateWitnessesOfALostTagStopClosing(t *testing.T) {
	const awaitFirstReports = "sleep 11" // A resume covers the reports of the first 10 s after a restore.
	for name, loseTag := range map[string]func(*field){
		"restart after a restore": func(f *field) {
			f.restoreAndResume("first", 0, 1, 2)
			f.killReplicas(0, 1, 2)
			for index := range replicaCount {
				f.startReplica(index)
			}
			f.run("fenmark status --wait replicas --timeout 60s")
		},
		"two restores": func(f *field) {
			f.restoreAndResume("first", 0, 1, 2)
			f.run("fenmark admin backup -o second")
			f.restoreAndResume("second", 0, 1, 2)
			f.run(awaitFirstReports)
		},
		"two restores with a backup of an earlier release": func(f *field) {
			f.restoreAndResume("first", 0, 1, 2)
			f.run("fenmark admin backup -o second")
			f.removeSkips("second")
			f.restoreAndResume("second", 0, 1, 2)
			f.run(awaitFirstReports)
		},
		"takeover after a restore": func(f *field) {
			f.restoreAndResume("first", 0, 1, 2)
			f.takeOverAndResume()
		},
		"restore after a takeover": func(f *field) {
			f.killReplicas(0, 1)
			f.startReplica(2)
			f.takeOverAndResume()
			f.run("fenmark admin backup -o second")
			f.restoreAndResume("second", 2)
			f.run(awaitFirstReports)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startField(t)
			f.run("fenmark admin backup -o first")
			f.killReplicas(2)
			f.placeTag("lost")
			f.stopGateways()
			loseTag(f)
			f.run("fenmark status", "enabled")
			f.startGateways()
			f.waitForOutput("fenmark mode", "log entries were lost")
		})
	}
}
