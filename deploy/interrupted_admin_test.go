package deploy_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"fenmark.example/fenmark/internal/cluster/clustertest"
)

// killAtRename runs a fenmark command, and kills it once it has renamed renameCount files
// into the directories. Every stored file is replaced by a rename. It reports whether the command was killed.
func (d *deployment) killAtRename(arguments string, renameCount int, directories ...string) bool {
	descriptor, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	check(d.t, err)
	events := os.NewFile(uintptr(descriptor), "inotify")
	defer events.Close()
	for _, directory := range directories {
		_, err := unix.InotifyAddWatch(descriptor, d.joinPath(directory), unix.IN_MOVED_TO|unix.IN_DELETE)
		check(d.t, err)
	}
	command := d.startProcess("fenmark", strings.Fields(arguments)...)
	go func() {
		for buffer := make([]byte, 4096); renameCount > 0; {
			byteCount, err := events.Read(buffer)
			if err != nil {
				return
			}
			for offset := 0; offset < byteCount; renameCount-- {
				offset += unix.SizeofInotifyEvent + int((*unix.InotifyEvent)(unsafe.Pointer(&buffer[offset])).Len)
			}
		}
		_ = command.Process.Kill()
	}()
	_ = command.Wait()
	return command.ProcessState.Sys().(syscall.WaitStatus).Signaled()
}

func TestAdminCommandsCompleteWhenRepeatedAfterAKillAtEachStep(t *testing.T) {
	const addAna = "fenmark admin token add ana --role operator; cp cluster/profiles/ana.json ana.json"
	for _, c := range []struct{ prepare, arguments, verify string }{
		{"cp cluster/profiles/admin.json old.json", "admin token add admin --role administrator", "! cmp old.json cluster/profiles/admin.json"},
		{
			"cp cluster/profiles/admin.json old.json; fenmark admin token add admin --role administrator", "admin token revoke admin --keep-newest",
			"(fenmark status --profile old.json 2>&1 || true) | grep revoked",
		},
		{addAna, "admin token revoke ana", "(fenmark status --profile ana.json 2>&1 || true) | grep revoked"},
		{"true", "admin token add ben --role viewer", "fenmark status --profile cluster/profiles/ben.json"},
		{"fenmark admin key add", "admin key retire --force", "test $(fenmark admin key list | wc -l) = 3"},
		{"true", "admin rotate-certificate 1", "jq -e '.replicas[1].certificates | length == 1' machine-0/manifest.json"},
		{"fenmark admin authority add", "admin authority retire", `test "$(grep -c BEGIN machine-0/ca.crt)" = 1`},
	} {
		t.Run(c.arguments, func(t *testing.T) {
			d := startWithoutField(t)
			for renameCount, isKilled := 1, true; isKilled; renameCount++ {
				d.run(c.prepare)
				isKilled = d.killAtRename(c.arguments, renameCount, "cluster", "cluster/profiles")
				d.run("fenmark status")
				d.tryScript("fenmark " + c.arguments) // It fails if nothing is left to do.
				d.run(c.verify)
				d.run("for index in 0 1 2; do cmp cluster/manifest.json machine-$index/manifest.json; done; fenmark admin credentials")
			}
		})
	}
}

func TestReplaceReplicaCompletesWhenRepeatedAfterAKill(t *testing.T) {
	d := startWithoutField(t)
	for renameCount, isKilled := 1, true; isKilled; renameCount++ {
		d.killReplicas(2)
		isKilled = d.killAtRename("admin replace-replica 2", renameCount, "cluster")
		d.tryScript("fenmark admin replace-replica 2") // It fails if the directory is complete.
		d.expect("fenmark admin replace-replica 2", 2, "it is complete", "admin sync")
		d.installReplicas(2)
		d.run("fenmark status --wait replicas")
	}
}

func TestAdministratorKeepsAccessWhenARotationFindsNoMajority(t *testing.T) {
	d := startField(t)
	d.run("cp cluster/profiles/admin.json old.json")
	d.killReplicas(0, 1)
	d.expect("fenmark admin token add admin --role administrator", 3, "admin sync")
	d.expect("fenmark admin token revoke admin --keep-newest", 3, "own token")
	d.run("cmp old.json cluster/profiles/admin.json")
	d.startReplica(0)
	d.waitForOutput("fenmark admin sync", "2 of 3")
	d.run("fenmark admin token revoke admin --keep-newest; fenmark admin credentials")
	d.expect("fenmark status --profile old.json", 2, "revoked")
}

func TestTokenListShowsWhatTheReplicasAccept(t *testing.T) {
	d := startWithoutField(t)
	d.run("fenmark admin token add ana --role operator")
	d.killReplicas(0, 1, 2)
	d.expect("fenmark admin token revoke ana", 3, "admin sync")
	d.expect("fenmark admin token revoke ana", 3, "admin sync")
	d.run("fenmark admin token list", "may accept other tokens", "only 0 of 3")
	for index := range replicaCount {
		d.startReplica(index)
	}
	d.run("fenmark status --wait replicas; fenmark admin token list", "ana", "admin sync")
	d.tryScript("fenmark admin token revoke ana")
	d.expect("fenmark status --profile cluster/profiles/ana.json", 2, "revoked")
}

func TestOlderCopyOfTheClusterDirectoryRevivesNoToken(t *testing.T) {
	d := startWithoutField(t)
	d.run("fenmark admin token add ana --role operator; cp cluster/profiles/ana.json .; cp -r cluster copy; cp -r cluster staged; fenmark admin token revoke ana")
	d.run("fenmark admin token add ben --role viewer --dir copy; fenmark status --profile copy/profiles/ben.json")
	d.expect("fenmark status --profile ana.json", 2, "revoked")

	d.killReplicas(0, 1, 2)
	for range 4 { // The copy's version passes that of the replicas.
		d.expect("fenmark admin token add cy --role viewer --dir staged", 3)
	}
	for index := range replicaCount {
		d.startReplica(index)
	}
	d.run("fenmark status --wait replicas")
	d.expect("fenmark admin sync --dir staged", 3, "--discard-staged")
	d.expect("fenmark admin token add cy --role viewer --dir staged", 3, "--discard-staged")
	d.run("fenmark admin sync --dir staged --discard-staged; fenmark admin token add cy --role viewer --dir staged")
	d.run("fenmark status --profile staged/profiles/cy.json; fenmark status --profile copy/profiles/ben.json")
	d.expect("fenmark status --profile ana.json", 2, "revoked")
}

// postAsAna returns a script that calls a method of one replica with the token of ana.
func postAsAna(replica int, method string) string {
	return fmt.Sprintf(`curl --silent --cacert cluster/ca.crt --header "Authorization: Bearer $(jq -r .token cluster/profiles/ana.json)" --json '{}' \
		"https://$(jq -r '.replicas[%d]' "$FENMARK_PROFILE")/fenmark.v1.%s"`, replica, method)
}

func TestChangeThatReachedOnlyAMinorityIsSuperseded(t *testing.T) {
	d := startField(t)
	d.run("fenmark admin token add ana --role operator; cp -r cluster lost")
	d.killReplicas(0, 1)
	d.expect("fenmark admin token add ben --role viewer --dir lost", 3, "1 of 3")
	d.killReplicas(2)
	d.startReplica(0)
	d.startReplica(1)
	d.waitForOutput("fenmark admin sync", "2 of 3")
	d.run("fenmark admin token revoke ana")
	d.startReplica(2)
	d.waitForOutput(postAsAna(2, "ConsoleService/ListEvents"), "lacks a change that the log names")
	d.run("fenmark admin sync; cmp cluster/manifest.json machine-2/manifest.json", "3 of 3")
}

func TestProvisionDeliversAStagedKeyGeneration(t *testing.T) {
	d := startWithoutField(t)
	d.killReplicas(0, 1, 2)
	d.expect("fenmark admin key add", 3)
	d.run("fenmark admin provision -o keys", "only after `fenmark admin sync`")
	for index := range replicaCount {
		d.startReplica(index)
	}
	d.run("fenmark status --wait replicas; fenmark admin key list", "differs from the replicas'")
	d.run("fenmark admin provision -o keys; cmp cluster/manifest.json machine-0/manifest.json")
}

func TestRestartedReplicaServesNoRevokedTokenBeforeItReachesAPeer(t *testing.T) {
	d := startField(t)
	d.run("fenmark admin token add ana --role administrator")
	d.killReplicas(0)
	d.run("fenmark admin token revoke ana")
	d.killReplicas(1, 2)
	d.startReplica(0)
	d.waitForOutput(postAsAna(0, "SupervisorService/GetStatus"), "serving")
	d.run(postAsAna(0, "ConsoleService/ListEvents"), "unavailable", "manifest")
	d.expect("fenmark admin sync", 3, "1 of 3")
	d.run(postAsAna(0, "SupervisorService/GetStatus") + " | jq -e .code")
}

func TestInterruptedBackupLeavesAWholeBackup(t *testing.T) {
	d := startField(t)
	d.run("mkdir backups; fenmark closing stop --reason earlier; fenmark admin backup -o backups/nightly")
	var directories []string
	for renameCount, isKilled := 1, true; isKilled; renameCount++ {
		d.run("fenmark forecast 0s=1")
		isKilled = d.killAtRename("admin backup -o backups/nightly", renameCount, "backups")
		directories = append(directories, fmt.Sprint("backups-", renameCount))
		d.run("cp -r backups " + directories[len(directories)-1])
	}
	d.run(`test "$(ls backups | xargs)" = "nightly nightly.history"`)
	for _, directory := range directories {
		d.restoreBackup(directory + "/nightly")
		d.run("fenmark history --audit", "earlier")
	}
}

func TestUpStartsAfterItsFirstStartWasKilled(t *testing.T) {
	d := newDeployment(t, "up/cluster")
	d.run("fenmark generate network --feeders 2 --switches 8 -o network.json")
	first := d.startProcess("fenmark", "up", "--network", "network.json", "--dir", "up")
	for deadline := time.Now().Add(clustertest.Timeout); time.Now().Before(deadline); {
		if paths, _ := filepath.Glob(d.joinPath("up/*/manifest.json")); len(paths) > 0 {
			break
		}
	}
	killProcess(first)
	d.startProcess("fenmark", "up", "--network", "network.json", "--dir", "up")
	d.waitForOutput("cat up/console.url", "http")
}
