package deploy_test

import (
	"strconv"
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/cluster/clustertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/switchio"
)

// provisionSwitch turns a line into the switch id, writes its key file to the directory id, and returns that file's last line.
func (f *field) provisionSwitch(id string) string {
	f.run(`jq '.lines[-1] as $line | .lines |= .[:-1] | .switches += [{id: "` + id + `", from: $line.from, to: $line.to}]' network.json >next.json`)
	f.run("fenmark admin model apply next.json; fenmark admin provision "+id+" -o "+id, "8.key")
	return strings.TrimSpace(f.run("tail -n 1 " + id + "/8.key"))
}

func TestControllerAddedSinceTheBackupSpeaksForNoOtherSwitch(t *testing.T) {
	f := startField(t)
	f.run("fenmark admin backup -o before.backup; cp -r cluster copy")
	firstKey := f.provisionSwitch("first")
	f.mutex.Lock()
	f.readings = append(f.readings, switchio.Reading{Cabinet: 1, Event: switchio.Event{Closed: true, Live: [2]bool{true, true}}})
	f.mutex.Unlock()
	f.model.Switches = append(f.model.Switches, grid.Switch{ID: "first"})
	f.installKeys("first")
	f.run("fenmark status --wait ready; fenmark admin backup -o first.backup; rm -r cluster; mv copy cluster")

	isInhibited := func() bool {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		return f.readings[len(f.readings)-1].InhibitVersion != 0
	}
	if isInhibited() {
		t.Fatal("the switch first has no grant before the restore")
	}
	f.restoreBackup("before.backup")
	clustertest.WaitUntil(t, "the controller of the switch first loses its grant", isInhibited)
	if f.provisionSwitch("second") == firstKey {
		t.Error("the switch second has the key of the switch first")
	}
	f.waitForOutput("fenmark status --json", "datagrams_dropped_forged")
	f.run("fenmark switches --switch second", "unknown")

	// The later backup's own controller keeps its key.
	f.restoreBackup("first.backup")
	f.run("fenmark status --wait ready", "9/9")
}

func TestNeighbourOfARevokedControllerNeedsNoNewKey(t *testing.T) {
	f := startField(t)
	index := f.model.Feeders[0].Breaker
	f.run("fenmark admin key revoke " + f.model.Switches[index].ID + " -o new-keys")
	f.run("mkdir own-key; cp new-keys/" + strconv.Itoa(int(index)) + ".key own-key")
	f.installKeys("own-key")
	f.run("fenmark mode advisory; fenmark mode automatic; fenmark status --wait ready")
}
