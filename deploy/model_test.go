package deploy_test

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/switchio"
)

const modelPage = "model-change.md"

// editNetwork turns a line into the switch "added" and a closed switch into a line,
// and reverses the switches. It returns the removed switch and a bus of the split segment.
func (f *field) editNetwork(path string) (removedID, splitBusID string) {
	model, err := grid.Load(path)
	check(f.t, err)
	network := model.Network()
	index := slices.IndexFunc(model.Switches, func(s grid.Switch) bool { return s.Kind != grid.Breaker && !s.NormallyOpen })
	removed, line := network.Switches[index], network.Lines[len(network.Lines)-1]
	network.Lines[len(network.Lines)-1] = grid.LineRecord{ID: "jumper", From: removed.From, To: removed.To}
	network.Switches[index] = grid.SwitchRecord{ID: "added", From: line.From, To: line.To}
	slices.Reverse(network.Switches)
	slices.Reverse(network.Buses)
	check(f.t, os.WriteFile(path, network.Marshal(), 0o600))
	return removed.ID, line.From
}

func TestModelChanges(t *testing.T) {
	f := startField(t)
	f.run("fenmark admin backup -o before.backup")
	f.runBlock(modelPage, "Apply a change", 0, "8 switches")
	f.run("fenmark admin model apply next.json", "0 differences")
	removedID, splitBusID := f.editNetwork(f.joinPath("next.json"))
	f.expect(`jq '.switches[0].from = "absent"' next.json >bad.json; fenmark admin model diff bad.json`, 2, "bad.json", "absent")
	f.run(`jq '.switches[0] += {interlock: "start", line_test: false}' next.json >start.json
		fenmark admin model diff start.json`, "interlock: default -> start")
	f.expect("fenmark admin model diff next.json --substation absent=$GATEWAY", 2, "absent")

	f.run("fenmark tags place --reason crew --switch " + removedID)
	f.expect("fenmark admin model diff next.json", 3, "would lose its switch")
	f.expect("fenmark admin model apply next.json", 3, "would lose its switch")
	f.run(`fenmark tags release "$(fenmark tags --json | jq -r '.tags[0].id')"`)
	f.run("fenmark tags place --reason survives --bus " + splitBusID)
	f.runBlock(modelPage, "Apply a change", 1, "added", removedID, "is copied", "4 differences")
	f.expect("fenmark admin model apply next.json --expect 0", 3, "review the difference again")
	f.killReplicas(2)
	f.runBlock(modelPage, "Apply a change", 2, "committed")
	f.startReplica(2)
	f.run("fenmark status --wait replicas")
	f.run("fenmark switches --switch added", "unknown")
	f.expect("fenmark switches --switch "+removedID, 2, removedID)
	f.run(`test "$(fenmark tags | grep -c survives)" = 2`)
	f.waitForOutput("fenmark history --json", "work order 4711")

	f.environment = append(f.environment, "SWITCH=added")
	f.runBlock(modelPage, "Add a controller", 0, "8.key")
	f.mutex.Lock()
	f.readings = append(f.readings, switchio.Reading{Cabinet: 1, Event: switchio.Event{Closed: true, Live: [2]bool{true, true}}})
	f.mutex.Unlock()
	f.model.Switches = append(f.model.Switches, grid.Switch{ID: "added"}) // The field's switches are in order of address.
	f.installKeys("new-keys")
	f.run("fenmark status --wait ready", "8/8")
	f.waitForOutput("fenmark admin key list | tr -s ' '", "\n1 8\n")
	for _, address := range []grid.SwitchIndex{8, f.model.Feeders[0].Breaker} {
		f.expectCommandIsObeyed(address)
		f.mutex.Lock()
		if f.readings[address].Event.Closed {
			t.Errorf("the switch at address %d is closed, expected the command to reach it", address)
		}
		f.mutex.Unlock()
	}

	// Every replica is replaced by one that has only the initial network.
	for index := range replicaCount {
		f.killReplicas(index)
		f.run(fmt.Sprint("fenmark admin replace-replica ", index))
		f.installReplicas(index)
		f.run("fenmark status --wait replicas")
	}
	f.run("fenmark admin model diff next.json; fenmark admin backup -o after.backup", "0 differences")
	f.killReplicas(0)
	f.expect("cp next.json machine-0/network.json; timeout 30 fenmark replica --dir machine-0", 2, "network.json: the network has digest")

	f.restoreBackup("after.backup")
	f.run("fenmark admin model diff next.json; fenmark tags", "0 differences", "survives")
	f.restoreBackup("before.backup")
	f.expect("fenmark admin provision added -o new-keys", 2, "added")
	f.run("fenmark admin model apply next.json; fenmark admin provision added -o new-keys", "committed", "9.key")
}

func (f *field) restoreBackup(name string) {
	f.killReplicas(0, 1, 2)
	f.run("fenmark admin restore " + name)
	f.installReplicas(0, 1, 2)
	f.run("fenmark status --wait replicas")
}

func TestConfigurationNamesASubstationOfALaterModel(t *testing.T) {
	f := startField(t)
	f.run(`jq '.sources[0].substation = "renamed"' network.json >next.json`)
	setLifetime := func(id string) {
		f.run(`for path in {machine-0,cluster}/config.json; do
			jq '.settings.substation_command_lifetime_s = {` + id + `: 4}' $path >next; mv next $path; done`)
	}
	setLifetime("renamed")
	f.expect("fenmark-replica --dir machine-0 --check", 2, `no substation "renamed"`)
	f.run("fenmark admin model apply next.json")
	f.waitForOutput("fenmark-replica --dir machine-0 --check", "is valid")
	f.killReplicas(2)
	f.run("fenmark admin replace-replica 2; fenmark-replica --dir cluster/replica-2 --check", "is valid")
	setLifetime("misspelled")
	f.expect("fenmark-replica --dir machine-0 --check", 2, `no substation "misspelled"`)
}
