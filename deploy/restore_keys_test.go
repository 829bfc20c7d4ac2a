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

// startAddedController starts the controller of the switch that provisionSwitch added, and waits for its grant.
func (f *field) startAddedController(id string) {
	f.mutex.Lock()
	f.readings = append(f.readings, switchio.Reading{Cabinet: 1, Event: switchio.Event{Closed: true, Live: [2]bool{true, true}}})
	f.mutex.Unlock()
	f.model.Switches = append(f.model.Switches, grid.Switch{ID: id})
	f.installKeys(id)
	f.run("fenmark status --wait ready")
	if f.isAddedSwitchInhibited() {
		f.t.Fatalf("the switch %s is inhibited, expected it to have a grant", id)
	}
}

func (f *field) isAddedSwitchInhibited() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.readings[len(f.readings)-1].InhibitVersion != 0
}

func TestTagAfterARestoreIsConfirmedOnlyOnceAnOrphanedGrantHasEnded(t *testing.T) {
	f := startField(t)
	f.run("fenmark admin backup -o before.backup")
	f.provisionSwitch("added")
	f.startAddedController("added")
	f.restoreBackup("before.backup")
	f.run("jq '.switches[-1].remote = false' next.json >manual.json; fenmark admin model apply manual.json")
	f.run("fenmark switches mark added controller-disconnected") // The mark is wrong, but a controller in contact still loses its grant in time.
	f.run("fenmark tags place --switch added --timeout 60s", "is confirmed")
	if !f.isAddedSwitchInhibited() {
		t.Error("the tag is confirmed, but the switch's controller may still open it")
	}
}

func TestTagAfterARestoreWaitsForAControllerThatIsNotHeard(t *testing.T) {
	const applyManualSwitch = `jq '.lines[-1] as $line | .lines |= .[:-1] | .switches += [{id: "added", from: $line.from, to: $line.to, remote: false}]' network.json >manual.json
		fenmark admin model apply manual.json`
	for name, scripts := range map[string]struct{ beforeBackup, afterRestore string }{
		"manual in the backup":    {beforeBackup: applyManualSwitch},
		"added after the restore": {afterRestore: applyManualSwitch},
		"added and made manual":   {afterRestore: "fenmark admin model apply next.json; " + applyManualSwitch},
	} {
		t.Run(name, func(t *testing.T) {
			f := startField(t)
			f.run(scripts.beforeBackup)
			f.run("fenmark admin backup -o before.backup")
			f.provisionSwitch("added")
			f.startAddedController("added")
			killProcess(f.controllers[8]) // Its disk keeps the grant.
			f.restoreBackup("before.backup")
			f.run(scripts.afterRestore)
			if f.isAddedSwitchInhibited() {
				t.Fatal("the switch is inhibited, expected its controller to have kept the grant")
			}
			f.expect("fenmark tags place --switch added --timeout 15s", 3, "NOT confirmed", "controller-disconnected")
			f.run("fenmark switches mark added controller-disconnected")
			f.waitForOutput("fenmark tags --json | jq '.tags[0].confirmed'", "true")
		})
	}
}

func TestControllerAddedSinceTheBackupSpeaksForNoOtherSwitch(t *testing.T) {
	f := startField(t)
	f.run("fenmark admin backup -o before.backup; cp -r cluster copy")
	firstKey := f.provisionSwitch("first")
	f.startAddedController("first")
	f.run("fenmark admin backup -o first.backup; rm -r cluster; mv copy cluster")

	f.restoreBackup("before.backup")
	clustertest.WaitUntil(t, "the controller of the switch first loses its grant", f.isAddedSwitchInhibited)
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
