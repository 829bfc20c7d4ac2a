package bench

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

func TestOnlyElectionsDuringTheScenarioCount(t *testing.T) {
	directory, log := t.TempDir(), ""
	for _, second := range []int{5, 15, 31} {
		log += fmt.Sprintf(
			`{"time":"1970-01-01T00:00:%02dZ","msg":"leader changed","replica":1,"leader":1}`+"\n",
			second,
		)
	}
	check(t, os.Mkdir(filepath.Join(directory, "logs"), 0o755))
	check(t, os.WriteFile(filepath.Join(directory, "logs", "replica-1.log"), []byte(log), 0o644))
	electionCount, err := new(CommandLog).readReplicaLogs(directory, 10, 20)
	if check(t, err); electionCount != 1 {
		t.Errorf("electionCount is %d, expected 1", electionCount)
	}
}
