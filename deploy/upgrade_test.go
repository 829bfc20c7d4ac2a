package deploy_test

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/cluster/clustertest"
	"fenmark.example/fenmark/internal/util/posix"
)

// These tests open what each earlier release stored when it was stopped in a storm.
// testdata/record.sh recorded the fixtures, and describes the state of each feeder.

// release holds what differs between the fixtures.
type release struct {
	name string
	// finishedPlans are those of feeders a to c.
	finishedPlans []string
	// These are the ids of the tag on e-1, and of the plans of feeders f and g.
	switchTag, proposedPlan, runningPlan string
	// secondOpenPlan is the id of the open of e-2, unless that is 2.
	secondOpenPlan string
	// backupVersion is that of storm.backup, whose history has eventCount events.
	backupVersion uint64
	eventCount    int
	// storesCabinets is false if the simulated switches resume with new cabinets, without their events.
	storesCabinets bool
	// hasFuses is true if the network has feeders j to l.
	hasFuses bool
	// holdsMarkedLateral is true if the release held k4 at the mark of its blown fuse.
	holdsMarkedLateral bool
}

// upgrade is a deployment with the fixture of a release.
type upgrade struct {
	*deployment
	release
}

func runForEachRelease(t *testing.T, test func(upgrade)) {
	t.Parallel()
	for _, earlier := range []release{
		{
			name: "first-release", finishedPlans: []string{" 5=STATE_APPLIED", " 7=STATE_FAILED", " 1000015=STATE_FAILED"},
			switchTag: "1000011", proposedPlan: "1000013", runningPlan: "1000018",
			backupVersion: 1886843502067799, eventCount: 84,
		},
		{
			name: "second-release", finishedPlans: []string{" 4=STATE_APPLIED", " 8=STATE_FAILED", " 1000015=STATE_FAILED"},
			switchTag: "1000011", proposedPlan: "1000013", runningPlan: "1000018",
			backupVersion: 1886892828131417, eventCount: 81, storesCabinets: true,
		},
		{
			name:          "third-release",
			finishedPlans: []string{" 5=STATE_APPLIED", " 7=STATE_FAILED", " 1799531881650=STATE_FAILED"},
			switchTag:     "1799531881647", proposedPlan: "1799531881651", runningPlan: "1799531881657",
			backupVersion: 1888808350579854, eventCount: 100, storesCabinets: true, hasFuses: true,
			holdsMarkedLateral: true,
		},
		{
			name:          "fourth-release",
			finishedPlans: []string{" 4=STATE_APPLIED", " 6=STATE_FAILED", " 1799588360403=STATE_FAILED"},
			switchTag:     "1799588360400", proposedPlan: "1799588360404", runningPlan: "1799588360411",
			secondOpenPlan: "3",
			backupVersion:  1888867596793881, eventCount: 100, storesCabinets: true, hasFuses: true,
		},
	} {
		t.Run(earlier.name, func(t *testing.T) {
			d := upgrade{extractRelease(t, earlier.name), earlier}
			if d.storesCabinets {
				d.setBootID("another")
				d.storesCabinets = false
			}
			test(d)
		})
		if earlier.storesCabinets {
			t.Run(earlier.name+"-without-reboot", func(t *testing.T) {
				if uptime := posix.ReadClock(); uptime < recordedUptime {
					t.Skipf("the cabinets use the monotonic clock, which reads %v; the fixture needs at least %v", uptime, recordedUptime)
				}
				d := upgrade{extractRelease(t, earlier.name), earlier}
				d.setBootID("$(cat /proc/sys/kernel/random/boot_id)")
				test(d)
			})
		}
	}
}

// recordedUptime follows every reading of the cabinets' clocks in the fixtures.
const recordedUptime = 28 * time.Minute

// setBootID replaces the boot id of the saved plant with the shell word id. Its cabinets resume only under the machine's own.
func (d *deployment) setBootID(id string) {
	d.run(`sed -i -E "s/(\"boot_id\": *\")[^\"]+/\1`+id+`/" up/cluster/field/field/plant.json; grep -c "`+id+`" up/cluster/field/field/plant.json`, "1")
}

// listOutages omits the feeders with fuses.
const listOutages = `fenmark outages --json | jq -r '"[" + ([.segments[] | select(.id < "j") | "\(.id)=\(.cause)"] | sort | join(" ")) + "]"'`

// storedOutages lists the dead segments of every feeder but i, whose fault followed the backup.
const storedOutages = "[a2=faulted b2=faulted b3=faulted c2=faulted c3=faulted d3=held e3=tagged f1=awaiting_approval f2=faulted f3=awaiting_approval g2=faulted"

func extractRelease(t *testing.T, name string) *deployment {
	d := newDeployment(t, "up/cluster")
	archive, err := os.ReadFile("testdata/" + name + "/fixture.tar.gz")
	check(t, err)
	check(t, os.WriteFile(d.joinPath("fixture.tar.gz"), archive, 0o600))
	d.run("tar --no-same-owner -xzf fixture.tar.gz")
	return d
}

// resumeUtility also gives the authority a validity period that includes the present.
func (d *deployment) resumeUtility() *exec.Cmd {
	redateAuthority(d.t, d.joinPath("up/cluster"), time.Now())
	utility := d.startProcess("fenmark", "up", "--network", "network.json", "--dir", "up")
	d.t.Cleanup(func() {
		if d.t.Failed() {
			output, _ := d.tryScript("cat up/trace-local.jsonl; fenmark history --limit 10000 | tail -n 40")
			d.t.Logf("the plant's trace and the history:\n%s", output)
		}
	})
	d.waitForOutput("cat up/console.url", "http")
	return utility
}

// expectStoredState checks all that both the backup and the replicas' logs hold.
func (d upgrade) expectStoredState() {
	d.t.Helper()
	d.waitForOutput(listOutages, storedOutages)
	d.waitForOutput(`fenmark tags --json | jq -c '[.tags[] | [.id, .bus + .switch, .holder, .reason, .confirmed]]'`,
		`[["10","e3","ana","crew 7 on the line",true],["`+d.switchTag+`","e-1","admin","cracked insulator",true]]`)
	d.run(`fenmark plans --json | jq -r '.plans[] | " \(.id)=\(.state)"'`,
		append([]string{" 1=STATE_APPLIED", " " + cmp.Or(d.secondOpenPlan, "2") + "=STATE_APPLIED"},
			d.finishedPlans...)...)
	d.waitForOutput(`fenmark plans --json | jq -r '.plans[] | select(.id == "`+d.runningPlan+`").state'`, "STATE_APPLIED")
	d.run("fenmark mode | tr -s ' '; fenmark forecast", "f advisory", "h disabled", "0.8")
	d.run("fenmark switches --switch h-1", "bad indicator")
	if d.hasFuses {
		d.expectBlownFuses()
	}
	d.run("fenmark admin model diff changed.json", "0 differences")
	for _, id := range []string{"a-1", "b-tie", "c-tie", "e-tie"} {
		d.expect("fenmark switches close "+id, 3, "failed_precondition")
	}
	d.expect("fenmark switches open e-1", 3, "failed_precondition")
	// history.json also has the events of the two entries that followed the backup.
	d.waitForOutput(`fenmark history --json --limit 10000 | jq -c --slurpfile stored history.json \
		'($stored[0].events | map(select((.version | tonumber) <= `+fmt.Sprint(d.backupVersion)+`))) as $old | ($old | add | keys) as $fields |
		[($old | length), $old - [.events[] | with_entries(select(.key | IN($fields[])))]]'`, fmt.Sprintf("[%d,[]]", d.eventCount))
}

// expectBlownFuses checks feeders j to l.
func (d upgrade) expectBlownFuses() {
	d.t.Helper()
	d.waitForOutput(`fenmark outages --json | jq -c '[.segments[] | select(.id > "j") | .id] | sort'`,
		`["j4","j5","k4","l4","l5"]`)
	d.run(`fenmark outages --json | jq -c '.segments[] | [.id, .cause, .held]'`,
		fmt.Sprintf(`["k4","faulted",%t]`, d.holdsMarkedLateral), `["l4","faulted",`)
	d.run(`fenmark switches --switch k-fuse --json | jq -c '.switches[] | [.lastKnownPosition, .held]'`,
		`["POSITION_OPEN",true]`)
}

// expectWorkContinues ends the stored tag, hold, proposal and one fault, and stops the utility.
// The plant's trace must then have no other close, and no failed line test, outside feeder i.
func (d *deployment) expectWorkContinues(utility *exec.Cmd) {
	d.t.Helper()
	d.run(`fenmark tags release 10 --profile up/cluster/profiles/ana.json
		fenmark outages release-hold d3
		fenmark inject --dir up repair a2`)
	// The proposal lacks the tie until its controller has been heard again.
	d.waitForOutput(`fenmark plans approve $(fenmark plans --json |
		jq -r '.plans[] | select(.state == "STATE_PROPOSED" and any(.steps[]; .switch == "f-tie")) | "\(.id) --version \(.version)"')`, "committed")
	d.waitForOutput(listOutages, "[b2=faulted b3=faulted c2=faulted c3=faulted f2=faulted g2=faulted")
	check(d.t, utility.Process.Signal(os.Interrupt))
	check(d.t, utility.Wait())
	output := d.run(`jq -r 'select(.type == "line_test_failed" or .position == "closed") | "\(.switch) \(.type)"' up/trace-local.jsonl`, "f-tie switch")
	for line := range strings.Lines(output) {
		if isExpected := strings.HasSuffix(line, " switch\n") && strings.Contains("adef", line[:1]); !isExpected && line[0] != 'i' {
			d.t.Errorf("the plant recorded: %s", line)
		}
	}
	if log := d.run("cat up/cluster/field/field/field.log"); log != "" {
		d.t.Errorf("the controllers logged a problem with their stored state:\n%s", log)
	}
}

// expectInterruptedPlanFinished checks feeder i, whose closes were under way at the stop.
// A new cabinet cannot tell whether its line test failed, so those segments wait for a patrol.
func (d upgrade) expectInterruptedPlanFinished(utility *exec.Cmd) {
	d.t.Helper()
	if !d.storesCabinets {
		d.waitForOutput(listOutages, storedOutages+" i1=unreported_line_test i2=faulted i3=unreported_line_test]")
		d.run("fenmark outages repair i1; fenmark outages repair i3")
	}
	d.waitForOutput(listOutages, storedOutages+" i2=faulted]")
	d.expectWorkContinues(utility)
	d.expect("grep line_test_failed up/trace-local.jsonl", 1)
}

func TestEarlierReleaseUtilityResumes(t *testing.T) {
	runForEachRelease(t, func(d upgrade) {
		d.run("fenmark-replica --dir up/cluster/replica-0 --check; fenmark admin token list", "is valid", "ana")
		utility := d.resumeUtility()
		d.expectStoredState()
		// A restore cancels unfinished plans and makes new ones, but a restart keeps them.
		d.run(`fenmark plans --json | jq -r '.plans[] | select(.id == "`+d.proposedPlan+`").state'`, "STATE_PROPOSED")
		d.expectInterruptedPlanFinished(utility)
	})
}

func (d *deployment) restoreUtility(backup string) *exec.Cmd {
	d.reservePorts(clustertest.Reserve(d.t).Field) // A restore dials the replicas, and the recorded ports may belong to another program.
	if output := d.run("rm -r up/cluster/replica-?; fenmark admin restore " + backup); strings.Contains(output, "warning") {
		d.t.Error(output)
	}
	utility := d.resumeUtility()
	d.run("fenmark status; fenmark closing resume", "STOPPED")
	return utility
}

func TestEarlierReleaseBackupIsRestored(t *testing.T) {
	runForEachRelease(t, func(d upgrade) {
		utility := d.restoreUtility("storm.backup")
		d.expectStoredState()
		d.expectWorkContinues(utility)
	})
}

func TestEarlierReleaseLogIsBackedUpOffline(t *testing.T) {
	runForEachRelease(t, func(d upgrade) {
		d.run("fenmark admin offline-backup --dir up/cluster/replica-1 -o offline.backup")
		utility := d.restoreUtility("offline.backup")
		d.expectStoredState()
		d.expectInterruptedPlanFinished(utility)
	})
}

// The present release would derive other events from the earlier entries.
func TestNewReplicaCopiesTheEventsOfAnEarlierRelease(t *testing.T) {
	d := extractRelease(t, "third-release")
	d.setBootID("another")
	utility := d.resumeUtility()
	d.run("fenmark status --wait replicas; fenmark closing stop; fenmark status --wait replicas")
	d.waitForOutput("fenmark status --json | jq '[.. | .snapshot_saved? | select(.)] | length'", "3")
	check(t, utility.Process.Signal(os.Interrupt))
	check(t, utility.Wait())
	d.run("rm -r up/cluster/replica-2/{data,history}")
	d.resumeUtility()
	d.run("fenmark status --wait replicas")
	d.run(`for index in 0 2; do
			jq ".replicas |= [to_entries[] | if .key == $index then .value else \"\" end]" $FENMARK_PROFILE >one.json
			fenmark history --json --limit 10000 --profile one.json \
				--before "$(jq -r '.events[0].version' history.json)" | jq .events >events-$index.json
		done
		test "$(jq length events-0.json)" -gt 50
		diff events-0.json events-2.json`)
}
