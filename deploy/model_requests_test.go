package deploy_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/cluster/clustertest"
)

// postToLeader returns a script that posts the standard input to a method of the leader, and prints the last response.
// It retries the code unavailable (HTTP 503), as the API requires of a client. curl truncates only a file for a retry.
func postToLeader(method, headerKey string) string {
	return fmt.Sprintf(`{ curl --silent --retry 60 --retry-delay 1 --output response.json --cacert cluster/ca.crt \
		--header "Authorization: Bearer $(jq -r .token "$FENMARK_PROFILE")" --header 'Idempotency-Key: %s' \
		--json @- "$(jq -r '"https://" + .replicas[0]' "$FENMARK_PROFILE")/leader/fenmark.v1.%s" &&
		cat response.json; }`, headerKey, method)
}

// changeRating sends a network whose first feeder has ratingKVA. fields is a jq object that is added to the request.
func (d *deployment) changeRating(ratingKVA int, headerKey, fields string, fragments ...string) string {
	d.t.Helper()
	return d.run(fmt.Sprintf(`jq '.feeders[0].rating_kva = %d | {network: (tojson | @base64)} + %s' network.json | %s`,
		ratingKVA, fields, postToLeader("ModelService/ChangeModel", headerKey)), fragments...)
}

func (d *deployment) expectRating(ratingKVA int) {
	d.t.Helper()
	d.run(fmt.Sprintf(`fenmark admin model export -o next.json; jq -e '.feeders[0].rating_kva == %d' next.json`, ratingKVA))
}

func TestModelChangeTakesEffectOncePerIdempotencyKey(t *testing.T) {
	f := startField(t)
	first := f.changeRating(9000, "first", "{}", "version")
	f.changeRating(9000, "unchanged", "{}", "version")
	f.changeRating(6000, "second", "{}", "version")
	repeat := f.changeRating(9000, "first", "{}", "version")
	const summary = "jq -c '[.version, .baseDigest, .differenceCount]' <<'END'\n%s\nEND"
	if expected, actual := f.run(fmt.Sprintf(summary, first)), f.run(fmt.Sprintf(summary, repeat)); actual != expected {
		t.Errorf("the repeat returned %s, expected %s", actual, expected)
	}
	f.changeRating(9000, "unchanged", "{}", "version")
	f.changeRating(5000, "", `{options: {idempotency_key: "second"}}`, "already used")
	f.expectRating(6000)

	f.run(`echo '{}' | ` + postToLeader("SupervisorService/CancelWrite", "second") + ` | jq -e '.cancelled == false'`)
	f.run(`echo '{}' | ` + postToLeader("SupervisorService/CancelWrite", "barred") + ` | jq -e .cancelled`)
	f.changeRating(4000, "barred", "{}", "was cancelled")
	f.expectRating(6000)
}

func TestFirstFreeAddressIsBoundedByTheNetwork(t *testing.T) {
	f := startField(t)
	f.changeRating(9000, "", "{first_free_address: 16000000}", "invalid_argument", "16000000")
	f.changeRating(9000, "", "{first_free_address: 1000}", "version")
	f.expectRating(9000)
}

func TestGatewayChangeAloneTakesEffect(t *testing.T) {
	f := startField(t)
	apply := `jq '.buses[-1].customers += 1' network.json >next.json; fenmark admin model apply next.json --substation "$(jq -r '.sources[0].substation' network.json)=%s"`
	f.run(fmt.Sprintf(apply, clustertest.Reserve(t).Field), "committed")
	f.run(fmt.Sprintf(apply, strings.Split(f.gatewayList, ",")[0]), "committed")
	f.expectCommandIsObeyed(f.model.Feeders[0].Breaker)
}

func TestUpResumesAfterAModelChangeAddsAController(t *testing.T) {
	f := &field{deployment: newDeployment(t, "up/cluster")}
	f.run("fenmark generate network --feeders 2 --switches 8 -o network.json; cp network.json next.json")
	f.editNetwork(f.joinPath("next.json"))
	for _, command := range []string{"fenmark admin model apply next.json", "fenmark switches --switch added | grep unknown"} {
		utility := f.startProcess("fenmark", "up", "--network", "network.json", "--dir", "up")
		f.waitForOutput("cat up/console.url", "http")
		f.run(command)
		check(t, utility.Process.Signal(os.Interrupt))
		check(t, utility.Wait())
	}
}

func TestUpRefusesTheClusterDirectoryOfADeployment(t *testing.T) {
	d := startWithoutField(t)
	d.expect("cp -r cluster before; timeout 20 fenmark up --network network.json --dir .", 2, "was not created by")
	d.run("diff -r before cluster; fenmark admin credentials")
}

func TestModelChangeRefusalsHaveDetails(t *testing.T) {
	d := startWithoutField(t)
	d.changeRating(-1, "", "{}", "invalid_argument", "fenmark.v1.Refusal")
	d.changeRating(9000, "", `{expected_digest: "0"}`, "failed_precondition", "nextAction")
}

func TestRenamedSwitchObeysCommandsWithItsKey(t *testing.T) {
	f := startField(t)
	oldID := f.model.Switches[f.model.Feeders[0].Breaker].ID
	f.run(fmt.Sprintf(`sed 's/"%s"/"renamed"/g' network.json >next.json`, oldID))
	f.expect("fenmark admin model apply next.json", 3, "--rename "+oldID+"=renamed")
	f.expect("fenmark admin model apply next.json --rename renamed", 2, "expected OLD=NEW")
	f.run("fenmark admin model apply next.json --rename "+oldID+"=renamed", "id: "+oldID+" -> renamed", "committed")
	f.waitForOutput("fenmark switches open renamed", "committed")
	f.waitForOutput("fenmark plans", "renamed open (done)")
}
