package deploy_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http/httptest"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"fenmark.example/fenmark/api/client"
	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/api/fenmark/v1/fenmarkv1connect"
	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/cluster/clustertest"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/util/input"
)

// readyService reports a ready cluster that hears no controller.
type readyService struct {
	fenmarkv1connect.UnimplementedSupervisorServiceHandler
}

func (readyService) GetStatus(context.Context, *fenmarkv1.GetStatusRequest) (*fenmarkv1.GetStatusResponse, error) {
	return &fenmarkv1.GetStatusResponse{Ready: true, Serving: true}, nil
}

// copyClusterAsReady copies the cluster directory to name, with a profile that leads to a readyService.
// `attach` accepts no event before its cluster is ready, which the real one cannot be without a backhaul.
func (d *deployment) copyClusterAsReady(name string) {
	d.run("cp -a cluster " + name)
	path := d.joinPath(name + "/profiles/admin.json")
	profile, err := client.LoadProfile(path)
	check(d.t, err)
	for index := range profile.Replicas {
		replica, err := cluster.LoadReplica(d.joinPath(fmt.Sprintf("%s/replica-%d", name, index)))
		check(d.t, err)
		_, handler := fenmarkv1connect.NewSupervisorServiceHandler(readyService{})
		server := httptest.NewUnstartedServer(handler)
		server.TLS = &tls.Config{Certificates: []tls.Certificate{*replica.Identity()}}
		server.StartTLS()
		d.t.Cleanup(server.Close)
		profile.Replicas[index] = server.Listener.Addr().String()
	}
	check(d.t, cluster.WriteSecret(path, input.EncodeJSON(profile)))
}

// listPlantSwitches returns, in order, the switch of each record of the simulated plant that matches.
func (d *deployment) listPlantSwitches(matches func(trace.Record) bool) (ids []string) {
	data, err := os.ReadFile(d.joinPath("field/trace-local.jsonl"))
	check(d.t, err)
	text := string(data)
	records, err := trace.Read(strings.NewReader(text[:strings.LastIndex(text, "\n")+1]))
	check(d.t, err)
	for _, record := range records {
		if matches(record) {
			ids = append(ids, record.Switch)
		}
	}
	slices.Sort(ids)
	return ids
}

func TestFaultThatNewCabinetsIsolatedWithoutABackhaulIsNotTested(t *testing.T) {
	const startupTime, observationTime = 4 * time.Second, 20 * time.Second
	d, address := newDeployment(t, "cluster"), clustertest.Reserve(t).Field
	d.run("fenmark generate network --feeders 4 --switches 32 --seed 1 -o network.json; fenmark init --network network.json --gateway " + address)
	d.reservePorts(address)
	d.copyClusterAsReady("ready-cluster")
	d.installReplicas(0, 1, 2)
	replicas := d.run("fenmark admin field-addresses")
	startGateway := func(replicas string) *exec.Cmd {
		return d.startProcess("fenmark-gateway", "--listen", address, "--replicas", replicas)
	}
	attachField := func(clusterName string) *exec.Cmd {
		command := d.startProcess("bash", "-c", fmt.Sprintf("FENMARK_CLUSTER=%s exec fenmark attach --dir field --layout packed >%[1]s.log 2>&1", clusterName))
		d.waitForOutput("cat "+clusterName+".log", "ready with")
		return command
	}
	gateway, field := startGateway(replicas), attachField("cluster")
	time.Sleep(time.Second)
	killProcess(gateway)
	killProcess(field) // After SIGKILL, the switches restart with new cabinet ids.
	d.waitForOutput("fenmark status --json | jq '(.controllersHeard // .controllers_heard // 0) == 0'", "true")
	gateway = startGateway(clustertest.Reserve(t).Field) // It joins the peers, and reaches no replica.
	attachField("ready-cluster")
	time.Sleep(startupTime)
	d.run("fenmark inject --dir field fault f1-b5")
	clustertest.WaitUntil(t, "the grants have isolated the fault", func() bool {
		return slices.Equal(d.listPlantSwitches(func(r trace.Record) bool { return r.Cause == trace.CauseGrant }), []string{"f1-s1", "f1-s2", "f1-s6"})
	})

	killProcess(gateway)
	startGateway(replicas)
	time.Sleep(observationTime)
	d.waitForOutput(`fenmark outages --json | jq -c '[.segments[] | .id, .cause]'`, `["f1-b3","faulted"]`)
	if tested := d.listPlantSwitches(func(r trace.Record) bool { return r.Type == trace.TypeLineTestFailed }); len(tested) > 0 {
		t.Errorf("the line tests of %v met the fault, expected none", tested)
	}
}
