package deploy_test

import (
	"fmt"
	"net"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/cluster/clustertest"
	"fenmark.example/fenmark/internal/fieldlink"
)

const page = "deployment.md"

// startWithoutField starts a cluster whose gateway is a reserved port that nothing reads.
func startWithoutField(t *testing.T) *deployment {
	return startDeployment(t, clustertest.Reserve(t).Field)
}

func TestOperatorCommands(t *testing.T) {
	f := startField(t)
	f.runBlock("api.md", "Commands and methods", 0, "would be accepted", "POSITION_CLOSED")
	f.runBlock("api.md", "JSON", 0, `"serving"`)
	f.run("fenmark status", "automatic", "8/8")
	f.run("fenmark mode supply-only; fenmark status --wait leader", "supply-only")
	f.run("fenmark mode automatic; fenmark forecast 0s=0.8 90m=0.9; fenmark outages", "SEGMENT")
	f.expect("fenmark forecast soon=1", 2, "soon=1")
	breaker := f.model.Switches[f.model.Feeders[0].Breaker].ID
	f.run("fenmark switches mark " + breaker + " indicator-bad")
	f.run("fenmark switches", "bad indicator")
	for _, command := range []string{
		"switches --feeder", "switches close", "tags place --bus", "mode advisory --substation",
		"outages repair", "outages probe", "outages release-hold", "outages return-to-normal",
	} {
		f.expect("fenmark "+command+" absent", 2, "absent")
	}
	for _, command := range []string{"plans approve --version 1", "plans reject", "plans abort", "tags release"} {
		f.expect("fenmark "+command+" 123456", 2, "123456")
	}

	f.run(`fenmark tags place --switch ` + breaker + ` --reason $'<b>=1\n\e[2J'`)
	f.run("fenmark tags", "admin", `"<b>=1\n\x1b[2J"`)
	f.expect("fenmark switches open "+breaker, 3, "failed_precondition")
	f.run(`fenmark tags release "$(fenmark tags --json | jq -r '.tags[0].id')"`)
	f.expectCommandIsObeyed(f.model.Feeders[0].Breaker)

	f.killReplicas(0, 1)
	f.expect("fenmark closing stop --timeout 1s", 3, "may or may not")
	f.waitForOutput("fenmark status", "no reachable replica leads a majority")
}

func TestTokensRotateWhileAReplicaIsDown(t *testing.T) {
	d := startField(t)
	d.runBlock(page, "Tokens", 0, "ana")
	d.run("cp cluster/profiles/ana.json old.json; cp cluster/profiles/admin.json old-admin.json")
	d.killReplicas(2)
	d.runBlock(page, "Tokens", 1, "2 of 3")
	d.run("fenmark admin token add admin --role administrator; fenmark admin token revoke admin --keep-newest")
	d.startReplica(2)
	d.run("fenmark status --wait replicas --profile cluster/profiles/ana.json")
	d.run("fenmark closing stop --profile cluster/profiles/ana.json")
	for _, profile := range []string{"old.json", "old-admin.json"} {
		d.expect("fenmark status --profile "+profile, 2, "revoked")
	}
	d.runBlock(page, "Tokens", 2, "3 of 3")
	d.expect("fenmark closing resume --profile cluster/profiles/ana.json", 2, "revoked")

	d.run("fenmark admin token add bo --role viewer; fenmark tags --profile cluster/profiles/bo.json")
	d.expect("fenmark closing resume --profile cluster/profiles/bo.json", 2, "permission_denied")
	d.expect("fenmark admin token revoke admin", 2, "--keep-newest")
	d.killReplicas(0, 1)
	d.expect("fenmark admin token revoke bo", 3, "1 of 3", "admin sync")
	d.startReplica(0)
	d.waitForOutput("fenmark admin sync", "2 of 3")
	d.expect("fenmark tags --profile cluster/profiles/bo.json", 2, "revoked")
}

func TestCertificatesRotateWhileAReplicaIsDown(t *testing.T) {
	d := startField(t)
	d.run("cp machine-0/identity.pem old.pem")
	d.killReplicas(2)
	d.runBlock(page, "Replica certificates", 0, "4 of 4", "no answer")
	d.run("fenmark admin rotate-certificate 1")
	// The two new certificates must carry a commit.
	const stop = "fenmark closing stop --idempotency-key stop"
	d.waitForOutput(stop+" --timeout 3s", "committed at version")
	d.run("fenmark status", "STOPPED")
	d.expect("fenmark admin rotate-certificate 2", 3, "stays valid")
	d.startReplica(2)
	d.run("fenmark status --wait replicas; " + stop + "; fenmark admin rotate-certificate 2; fenmark closing resume")
	d.killReplicas(0)
	d.run("fenmark replica --dir machine-0 --check")
	d.expect("cp old.pem machine-0/identity.pem; fenmark-replica --dir machine-0", 2, "does not accept")
}

// reissueCertificatesAt gives the stopped replicas an authority and certificates that were issued at another time.
func (d *deployment) reissueCertificatesAt(issuedAt time.Time) {
	if issuedAt.Before(time.Now()) {
		redateAuthority(d.t, d.joinPath("cluster"), issuedAt)
	}
	synctest.Test(d.t, func(t *testing.T) {
		time.Sleep(time.Until(issuedAt)) // The fake clock starts in 2000.
		directory, err := cluster.Open(d.joinPath("cluster"))
		check(t, err)
		for index := range replicaCount {
			check(t, directory.WriteCredentials(index, d.joinPath(fmt.Sprint("machine-", index))))
		}
	})
}

func TestExpiredCertificatesStopNoCommitAndAreRenewed(t *testing.T) {
	f := startField(t)
	f.killReplicas(0, 1, 2)
	for _, command := range []string{"credentials", "key list", "renew-certificates"} {
		f.expect("fenmark admin "+command, 3, "only 0 of 3 replicas answer")
	}
	f.reissueCertificatesAt(time.Now().AddDate(-3, 0, 0))
	f.startReplica(0)
	f.startProcess("bash", "-c", "exec fenmark replica --dir machine-1 2>log")
	f.run(`jq '.buses[-1].customers += 1' network.json >next.json; fenmark admin model apply next.json`, "committed")
	f.expect("fenmark closing stop --timeout 1s", 3)
	for index := range 2 {
		f.waitForOutput("cat log", fmt.Sprintf("certificate of replica %d expired", index))
	}
	f.expect("fenmark admin renew-certificates", 3, "replica 0 has certificate", "replica 1 has certificate", "fenmark: replica 2")
	f.run("fenmark closing stop; fenmark admin backup -o fenmark.backup")

	f.expect("fenmark admin rotate-certificate 2 --offline machine-0", 2, "expected replica-2")
	f.run("fenmark admin rotate-certificate 2 --offline machine-2; cmp machine-0/manifest.json machine-2/manifest.json")
	f.startReplica(2)
	f.run("fenmark status --wait replicas")
	if output := f.run("fenmark admin renew-certificates"); strings.Count(output, "is valid until") != replicaCount {
		t.Errorf("expected no certificate to be due:\n%s", output)
	}
}

func TestAuthorityRotatesWithoutARestart(t *testing.T) {
	d := startField(t)
	d.expect("fenmark admin authority retire", 2, "authority add")
	d.run("cp cluster/profiles/admin.json one.json; cp -r cluster old-cluster")
	d.killReplicas(2)
	d.runBlock(page, "Certificate authority", 0, "2 of 3")
	d.run("cp cluster/profiles/admin.json both.json")
	d.expect("fenmark admin authority retire", 3, "stays trusted")
	d.startReplica(2)
	d.run("fenmark status --wait replicas --profile one.json")
	d.runBlock(page, "Certificate authority", 1, "is retired", "every client again")
	d.run("fenmark closing stop --profile both.json")
	for index := range replicaCount {
		d.run(fmt.Sprintf(`cmp cluster/ca.crt machine-%d/ca.crt
			curl --silent --fail --retry 20 --retry-delay 1 --cacert cluster/ca.crt --header "Authorization: Bearer $(jq -r .token both.json)" --json '{}' \
				"https://$(jq -r '.replicas[%[1]d]' both.json)/leader/fenmark.v1.SupervisorService/ListTags"`, index))
	}
	d.expect("fenmark status --profile one.json", 3, "unknown authority")
	d.expect("cp cluster/manifest.json new.json; cp old-cluster/manifest.json machine-0; fenmark replica --dir machine-0 --check", 2, "signature is invalid")
	d.run("cp new.json machine-0/manifest.json")

	d.killReplicas(0, 1, 2)
	for index := range replicaCount {
		d.startReplica(index)
	}
	d.run("fenmark status --wait replicas")
	d.killReplicas(2)
	d.run("fenmark admin replace-replica 2")
	d.installReplicas(2)
	d.run("fenmark status --wait replicas", "STOPPED")
}

func TestFieldKeysRotate(t *testing.T) {
	f := startField(t)
	f.runBlock(page, "Rotate field keys", 0)
	f.expect("fenmark admin key retire", 3, "8 controllers")
	f.installKeys("keys")
	f.waitForOutput("fenmark admin key list | tr -s ' '", "\n2 8\n")
	f.runBlock(page, "Rotate field keys", 1)
	f.run("fenmark status --wait ready")
	f.expectCommandIsObeyed(f.model.Feeders[0].Breaker)
}

func TestRevokedControllerIsReplaced(t *testing.T) {
	f := startField(t)
	index := f.model.Feeders[0].Breaker
	id := f.model.Switches[index].ID
	f.environment = append(f.environment, "SWITCH="+id)
	f.runBlock(page, "Revoke a controller", 0, id)
	f.waitForOutput("fenmark status --json", "datagrams_dropped_unknown_key")
	f.waitForOutput("fenmark switches --switch "+id, "unknown")
	killProcess(f.controllers[int(index)])
	f.run(fmt.Sprintf("rm -r controller-%d", index))
	f.installKeys("new-keys")
	f.run("fenmark status --wait ready")
	f.expectCommandIsObeyed(index)
}

func TestCommandIsObeyedDuringAFlood(t *testing.T) {
	f := startField(t)
	directory, err := cluster.Open(f.joinPath("cluster"))
	check(t, err)
	flooder, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	check(t, err)
	defer flooder.Close()
	// Controller 1 floods with its own key, and forges the datagrams of controller 0.
	key := directory.Keyring().ControllerKey(fieldlink.ControllerAddress(1))
	for replica, member := range directory.Manifest.Replicas {
		datagrams := [][]byte{make([]byte, 2*fieldlink.MaxDatagramBytes)}
		for sender := range 2 {
			endpoint, err := fieldlink.NewControllerEndpoint(fieldlink.ControllerAddress(sender), key)
			check(t, err)
			datagrams = append(datagrams, endpoint.SealReport(fieldlink.ReplicaAddress(replica), &fieldlink.Report{}).Data)
		}
		go func() {
			for ; t.Context().Err() == nil; time.Sleep(time.Millisecond) {
				for _, data := range datagrams {
					_, _ = flooder.WriteToUDPAddrPort(data, netip.MustParseAddrPort(member.Endpoints.Field))
				}
			}
		}()
	}
	for _, reason := range []string{"forged", "oversized", "rate_limited"} {
		f.waitForOutput("fenmark status --json", "datagrams_dropped_"+reason)
	}
	f.expectCommandIsObeyed(0)
}

func TestEveryReplicaIsReplacedInTurn(t *testing.T) {
	f := startField(t)
	f.placeTag("survives")
	f.killReplicas(2)
	f.run("mv machine-2 stolen")
	f.runBlock(page, "Replace a replica", 0)
	f.installReplicas(2)
	f.run("fenmark status --wait replicas")
	for index := range 2 {
		f.killReplicas(index)
		f.run(fmt.Sprint("fenmark admin replace-replica ", index))
		f.installReplicas(index)
		f.run("fenmark status --wait replicas")
	}
	f.run("fenmark tags", "survives")

	// The old machine returns at its old address, and must not form a majority.
	f.killReplicas(1, 2)
	f.startProcess("fenmark", "replica", "--dir", "stolen")
	f.waitForOutput("fenmark status --json", "peer_connections_refused")
	f.expect("fenmark closing stop --timeout 1s", 3)
	f.expect("fenmark admin sync", 3, "is revoked")
}

func TestRestoreStopsClosingAndAdvancesEpochs(t *testing.T) {
	f := startField(t)
	f.placeTag("before-backup")
	f.runBlock(page, "Back up and restore", 0)
	f.placeTag("after-backup")
	feeder := f.model.Feeders[1]
	f.expectCommandIsObeyed(feeder.Breaker)
	f.expect("fenmark admin restore fenmark.backup", 2, "still runs")
	f.killReplicas(0, 1, 2)
	f.expect("head -c -1 fenmark.backup >cut; fenmark admin restore cut", 2, "checksum")

	f.runBlock(page, "Back up and restore", 1, "LOST")
	f.installReplicas(0, 1, 2)
	f.run("fenmark status --wait ready", "STOPPED")
	if output := f.runBlock(page, "Back up and restore", 2, "before-backup"); strings.Contains(output, "after-backup") {
		t.Errorf("a tag from after the backup exists:\n%s", output)
	}
	if output := f.run("fenmark history --audit", "before-backup"); strings.Contains(output, "after-backup") {
		t.Errorf("the audit log has a write from after the backup:\n%s", output)
	}
	f.waitForOutput("fenmark switches --json --switch "+f.model.Switches[feeder.Breaker].ID+" | jq -r '.switches[0].position'", "POSITION_OPEN")
	f.run(`test "$(fenmark tags --json | jq -r .version)" -gt $((1 << 32))`)
	f.run(`fenmark tags release "$(fenmark tags --json | jq -r '.tags[0].id')"`)
	f.expectCommandIsObeyed(f.model.Feeders[0].Breaker)
}

func TestOfflineBackupChangesNothingAndKeepsTheSurvivorsTags(t *testing.T) {
	f := startField(t)
	f.killReplicas(2) // Every further commit is then on replica 0.
	f.placeTag("before-loss")
	f.waitForOutput(`fenmark history --audit --profile <(jq '.replicas = .replicas[:1]' "$FENMARK_PROFILE")`, "before-loss")
	f.expect("fenmark admin offline-backup --dir machine-0 -o fenmark.backup", 3, "must be stopped")
	f.killReplicas(0, 1)
	const listFiles = `find machine-0 machine-1 -printf '%p %s %T@\n' | sort`
	f.run("truncate -s 10 machine-1/data/log/*.sst; rm machine-0/identity.pem; " + listFiles + " >before")
	f.expect("fenmark admin offline-backup --dir machine-1 -o fenmark.backup", 2, "machine-1")
	f.run("fenmark admin offline-backup --dir machine-0 -o fenmark.backup", "last entry at 2")
	f.run(listFiles + " | diff before -")
	f.run("fenmark admin restore fenmark.backup", "LOST")
	f.installReplicas(0, 1, 2)
	f.run("fenmark status --wait ready", "STOPPED")
	f.run("fenmark tags", "before-loss")
	f.run("fenmark history --audit", "before-loss")
}
