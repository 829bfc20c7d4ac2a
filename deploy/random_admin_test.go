package deploy_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/cluster/clustertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/supervisor/topology"
)

var (
	firstAdminSeed = flag.Uint64("admin-seed", 1, "first seed of the test with random administrative commands")
	adminSeedCount = flag.Uint64("admin-seeds", 2, "number of seeds of that test")
)

const (
	injectAdminFault = "fenmark inject --dir field fault f1-b5"
	adminStepCount   = 10
	// adminIndexCount is the number of replica indexes. The gateway and the controllers know all from the start.
	adminIndexCount = 5
)

// randomAdministrator follows the documented procedures in a random order, and is interrupted in half of its commands.
type randomAdministrator struct {
	*field
	random *rand.Rand
	// tagReasons belong to the acknowledged tags.
	tagReasons, validNames, revokedNames []string
}

func (a *randomAdministrator) loadManifest() *cluster.Manifest {
	directory, err := cluster.Open(a.clusterPath)
	check(a.t, err)
	return directory.Manifest
}

func (a *randomAdministrator) chooseIndex(indexes []int) int {
	return indexes[a.random.IntN(len(indexes))]
}

// interruptCommand may start a command, and kills it at a random time within its usual duration.
func (a *randomAdministrator) interruptCommand(arguments string) {
	isInterrupted, delay := a.random.IntN(2) == 0,
		time.Duration(20+a.random.IntN(1<<a.random.IntN(10)))*time.Millisecond
	a.t.Log("fenmark", arguments, "; interrupted:", isInterrupted, delay)
	if isInterrupted {
		command := a.startProcess("fenmark", strings.Fields(arguments)...)
		time.Sleep(delay)
		killProcess(command)
	}
}

// repeatScript runs script until it succeeds, or prints one of the messages of a command that has nothing left to do.
func (a *randomAdministrator) repeatScript(script string, doneMessages ...string) {
	a.t.Helper()
	output, status := "", 0
	defer func() {
		if a.t.Failed() {
			a.t.Logf("%s\nthe last exit status was %d:\n%s", script, status, output)
		}
	}()
	clustertest.WaitUntil(a.t, "`"+script+"` succeeds", func() bool {
		output, status = a.tryScript(script)
		return status == 0 ||
			slices.ContainsFunc(doneMessages, func(m string) bool { return strings.Contains(output, m) })
	})
}

func (a *randomAdministrator) completeCommand(arguments string, doneMessages ...string) {
	a.t.Helper()
	a.interruptCommand(arguments)
	a.repeatScript("fenmark "+arguments, doneMessages...)
}

func (a *randomAdministrator) addToken() {
	name := fmt.Sprint("user-", len(a.validNames)+len(a.revokedNames))
	a.completeCommand("admin token add " + name + " --role operator")
	a.run(fmt.Sprintf("jq -r .token cluster/profiles/%s.json >%[1]s.token", name))
	a.validNames = append(a.validNames, name)
}

func (a *randomAdministrator) revokeToken() {
	name := a.validNames[0]
	a.completeCommand("admin token revoke "+name, "no token")
	a.validNames, a.revokedNames = a.validNames[1:], append(a.revokedNames, name)
	a.addToken()
}

// installNewDirectory follows a command that may have written the directory before its interruption.
func (a *randomAdministrator) installNewDirectory(arguments string, index int) {
	a.completeCommand(arguments, "the directory exists", "then run `fenmark admin sync`")
	a.installReplicas(index)
	a.repeatScript("fenmark admin sync")
}

func (a *randomAdministrator) addReplica() {
	if removed := replication.ListIndexes(a.loadManifest().GetRemovedMask()); len(removed) > 0 {
		index := a.chooseIndex(removed)
		a.killReplicas(index)
		a.installNewDirectory(fmt.Sprint("admin add-replica ", index), index)
	}
}

func (a *randomAdministrator) replaceReplica() {
	if manifest := a.loadManifest(); manifest.GetGroup().CountMembers() > 1 {
		index := a.chooseIndex(manifest.ListAdmitted())
		a.killReplicas(index)
		a.installNewDirectory(fmt.Sprint("admin replace-replica ", index), index)
	}
}

// setGroup leaves the removed replicas running.
func (a *randomAdministrator) setGroup() {
	manifest := a.loadManifest()
	group := slices.DeleteFunc(manifest.ListAdmitted(), func(int) bool { return a.random.IntN(4) == 0 })
	if len(group) >= 3 || len(group) > 0 && replication.BuildMask(group...)&manifest.GetVoteOnlyMask() == 0 {
		a.completeCommand("admin set-group " + strings.Trim(fmt.Sprint(group), "[]"))
	}
}

func (a *randomAdministrator) rotateCertificate() {
	a.completeCommand(fmt.Sprint("admin rotate-certificate ", a.chooseIndex(a.loadManifest().ListAdmitted())))
}

func (a *randomAdministrator) rotateAuthority() {
	a.completeCommand("admin authority add")
	a.completeCommand("admin authority retire", "has one authority")
}

func (a *randomAdministrator) restartReplicas() {
	indexes := slices.DeleteFunc(a.loadManifest().ListAdmitted(), func(int) bool { return a.random.IntN(2) == 0 })
	a.t.Log("restart", indexes)
	a.killReplicas(indexes...)
	for _, index := range indexes {
		a.startReplica(index)
	}
}

// takeOver loses a majority for good. Every survivor has all acknowledged writes, since each step ends with a wait.
func (a *randomAdministrator) takeOver() {
	manifest := a.loadManifest()
	members := replication.ListIndexes(manifest.GetGroup().Voters)
	a.random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	lost := members[:(len(members)+1)/2]
	survivors := replication.BuildMask(manifest.ListAdmitted()...) &^ replication.BuildMask(lost...)
	if survivors&^manifest.GetVoteOnlyMask() == 0 {
		return
	}
	a.t.Log("lose", lost)
	a.killReplicas(lost...)
	a.interruptCommand("admin takeover")
	a.repeatScript(fmt.Sprintf(`fenmark admin sync || true
		test "$(jq '.takeover.index // 0' cluster/manifest.json)" != %d && fenmark status --wait leader --timeout 10s ||
			fenmark admin takeover`, manifest.Takeover.GetIndex()))
	a.resumeClosing()
}

func (a *randomAdministrator) restoreBackup() {
	a.completeCommand("admin backup -o fenmark.backup")
	for index := range adminIndexCount {
		a.killReplicas(index)
	}
	a.interruptCommand("admin restore fenmark.backup")
	a.run("rm -rf cluster/replica-?; fenmark admin restore fenmark.backup")
	a.installReplicas(a.loadManifest().ListAdmitted()...)
	a.resumeClosing()
}

func (a *randomAdministrator) resumeClosing() {
	a.repeatScript("fenmark status --wait ready")
	a.completeCommand("admin finish-takeover")
	a.repeatScript("fenmark closing resume")
}

func (a *randomAdministrator) acknowledgeTag() {
	reason, id := fmt.Sprintf("crew-%d.", len(a.tagReasons)), a.model.Switches[a.model.Feeders[1].Breaker].ID
	a.repeatScript(fmt.Sprintf("fenmark tags place --switch %s --reason %s --idempotency-key %[2]s", id, reason))
	a.tagReasons = append(a.tagReasons, reason)
}

// checkTokens tries each token with the administrator's present addresses and authority.
func (a *randomAdministrator) checkTokens() {
	const script = `jq --arg token "$(cat %s.token)" '.token = $token' cluster/profiles/admin.json >user.json
		fenmark tags --profile user.json`
	for _, name := range a.revokedNames {
		a.expect(fmt.Sprintf(script, name), 2, "revoked")
	}
	for _, name := range a.validNames {
		a.run(fmt.Sprintf(script, name), a.tagReasons...)
	}
}

func startRandomAdministrator(t *testing.T, seed uint64) *randomAdministrator {
	gateway, flags := clustertest.Reserve(t).Field, "--site a,b,c"
	if seed%2 == 1 {
		flags += " --voter 2"
	}
	a := &randomAdministrator{
		field:  &field{deployment: startDeploymentWithFlags(t, gateway, flags), gatewayList: gateway},
		random: rand.New(rand.NewPCG(seed, 0)),
	}
	directory, err := cluster.Open(a.clusterPath)
	check(t, err)
	a.model, err = directory.LoadModel()
	check(t, err)
	a.reserveAddresses(3, 4)
	a.run(`fenmark admin add-replica 3 --site d --address "$ADDRESS_3"
		fenmark admin add-replica 4 --site e --address "$ADDRESS_4"`)
	a.startGateways()
	a.installReplicas(3, 4)
	a.startProcess("bash", "-c", "exec fenmark attach --dir field --layout packed >attach.log 2>&1")
	a.waitForOutput("cat attach.log", "ready with")
	a.addToken()
	return a
}

// listUnsuppliedSegments returns the ids of the segments that the positions in the plant's trace join to no source.
func (a *randomAdministrator) listUnsuppliedSegments() (ids []string) {
	isClosed := map[grid.SwitchIndex]bool{}
	for index := range a.model.Switches {
		isClosed[grid.SwitchIndex(index)] = !a.model.Switches[index].NormallyOpen
	}
	a.listPlantSwitches(func(record trace.Record) bool {
		if record.Type == trace.TypeSwitch {
			isClosed[a.model.SwitchByID[record.Switch]] = record.Position == trace.Closed
		}
		return false
	})
	walker := topology.NewWalker(a.model)
	for segment := range grid.SegmentIndex(len(a.model.Segments)) {
		if a.model.Segments[segment].Source == grid.None &&
			!walker.WalkClosed(func(sw grid.SwitchIndex) bool { return isClosed[sw] }, segment).IsSupplied() {
			ids = append(ids, a.model.SegmentID(segment))
		}
	}
	return ids
}

// waitForRestoration returns the listed outages once they are only the fault, and the plant has supplied all else.
func (a *randomAdministrator) waitForRestoration() string {
	// A controller may have shown lost entries only after the last resume.
	a.waitForOutput(`fenmark closing resume; fenmark outages --json | jq -c '[.segments[].cause]'`, `["faulted"]`)
	a.repeatScript(`fenmark outages --json >outages.json && jq -e '[.segments[].cause] == ["faulted"]' outages.json`)
	listedIDs := strings.Fields(a.run(`jq -r '.segments[].id' outages.json`))
	clustertest.WaitUntil(a.t, fmt.Sprint("the plant lacks supply only at ", listedIDs), func() bool {
		return slices.Equal(a.listUnsuppliedSegments(), listedIDs)
	})
	return strings.TrimSpace(a.run(`jq -c '[.segments[] | [.id, .kw, .customers]]' outages.json`))
}

// playPlainFailover returns waitForRestoration for the same fault and tag, with only a kill of the leader.
func playPlainFailover(t *testing.T) string {
	a := startRandomAdministrator(t, 0)
	a.acknowledgeTag()
	output := a.run(`fenmark status --wait ready --timeout 60s --json | jq '[.. | .leader? | numbers] | max // 0'`)
	leader, err := strconv.Atoi(strings.TrimSpace(output))
	check(t, err)
	a.run(injectAdminFault)
	a.killReplicas(leader)
	return a.waitForRestoration()
}

func TestRandomInterruptedProceduresLoseNothing(t *testing.T) {
	t.Parallel()
	// The subtests run in parallel. One that fails or is not selected has no result.
	expected, restorations := "", make([]string, *adminSeedCount)
	t.Cleanup(func() {
		for index, restoration := range restorations {
			if restoration != "" && restoration != expected {
				t.Errorf("seed %d has the result %s, expected that of the subtest plain-failover: %s",
					*firstAdminSeed+uint64(index), restoration, expected)
			}
		}
	})
	t.Run("plain-failover", func(t *testing.T) { expected = playPlainFailover(t) })
	for seed := *firstAdminSeed; seed < *firstAdminSeed+*adminSeedCount; seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			a := startRandomAdministrator(t, seed)
			procedures := []func(){
				a.revokeToken, a.addReplica, a.addReplica, a.replaceReplica, a.setGroup, a.setGroup,
				a.rotateCertificate, a.rotateAuthority, a.restartReplicas, a.takeOver, a.restoreBackup,
			}
			faultStep := a.random.IntN(adminStepCount)
			for step := range adminStepCount {
				a.acknowledgeTag()
				a.repeatScript("fenmark status --wait replicas")
				if step == faultStep {
					a.run(injectAdminFault)
				}
				procedures[a.random.IntN(len(procedures))]()
				a.repeatScript("fenmark status --wait replicas")
			}
			a.revokeToken()
			a.repeatScript("fenmark status --wait ready")
			a.checkTokens()
			restorations[seed-*firstAdminSeed] = a.waitForRestoration()
			a.run("fenmark history --audit --limit 10000", a.tagReasons...)
			if log, _ := os.ReadFile(a.joinPath("attach.log")); strings.Contains(string(log), "panic") {
				t.Errorf("attach has failed:\n%s", log)
			}
		})
	}
}
