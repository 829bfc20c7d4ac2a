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
	var commands CommandLog
	if check(t, commands.readReplicaLogs(directory, 10, 20)); len(commands.electionTimes) != 1 {
		t.Errorf("electionTimes is %v, expected one time", commands.electionTimes)
	}
}
