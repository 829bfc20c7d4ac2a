package server_test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"fenmark.example/fenmark/api/client"
	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/cluster/clustertest"
	"fenmark.example/fenmark/internal/replication/diskstore"
	"fenmark.example/fenmark/internal/server"
)

var check = clustertest.Check

const servicePath = "/fenmark.v1.SupervisorService/"

// startServer runs a cluster of one replica, and returns a client for each role
// name, for "unknown" with an invalid token, and for "none" with no token.
func startServer(t *testing.T) map[string]*client.Client {
	_, clients := startServerWithClients(t)
	return clients
}

func startServerWithClients(t *testing.T) (*server.Server, map[string]*client.Client) {
	directory := clustertest.Initialize(t, 1, "")
	clients := map[string]*client.Client{}
	for role := range cluster.Roles {
		check(t, directory.AddToken(role, role))
		c, err := client.Open(directory.ProfilePath(role))
		check(t, err)
		clients[role] = c
	}
	profile, err := client.LoadProfile(directory.ProfilePath(cluster.AdminName))
	check(t, err)
	for name, token := range map[string]string{"unknown": profile.Token + "x", "none": ""} {
		profile.Token = token
		clients[name], err = client.New(profile)
		check(t, err)
	}
	check(t, directory.Save())
	replica := clustertest.Load(t, directory, 0)
	_, err = replica.InstallManifest(directory.Manifest.Marshal())
	check(t, err)
	store, err := diskstore.Open(replica.DataDirectory(), nil)
	check(t, err)
	s, err := server.New(replica, store, vfs.Default, slog.New(slog.DiscardHandler))
	check(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- s.Run(ctx) }()
	t.Cleanup(func() {
		cancel()
		check(t, errors.Join(<-done, store.Close()))
	})
	clustertest.WaitUntil(t, "the replica is ready", func() bool {
		status, _ := sendRequest(t, clients["none"], "/readyz", "")
		return status == http.StatusOK
	})
	return s, clients
}

// sendRequest POSTs a JSON body, or GETs if body is empty.
func sendRequest(t *testing.T, c *client.Client, path, body string) (int, string) {
	t.Helper()
	method := http.MethodPost
	if body == "" {
		method = http.MethodGet
	}
	request, err := http.NewRequestWithContext(t.Context(), method, c.Replica(0).URL()+path, strings.NewReader(body))
	check(t, err)
	request.Header.Set("Content-Type", "application/json")
	response, err := c.Do(request)
	check(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	check(t, err)
	return response.StatusCode, string(text)
}

func expectResponse(t *testing.T, c *client.Client, path, body string, expectedStatus int, fragment string) {
	t.Helper()
	if status, text := sendRequest(t, c, path, body); status != expectedStatus || !strings.Contains(text, fragment) {
		t.Errorf("%s: response is %d %s, expected %d with %q", path, status, text, expectedStatus, fragment)
	}
}

func TestEveryMethodNeedsATokenAndEveryWriteAnOperator(t *testing.T) {
	clients := startServer(t)
	methods := fenmarkv1.File_fenmark_v1_supervisor_proto.Services().Get(0).Methods()
	for i := range methods.Len() {
		method := methods.Get(i)
		path := servicePath + string(method.Name())
		expectResponse(t, clients["none"], path, "{}", http.StatusUnauthorized, "unauthenticated")
		expectResponse(t, clients["unknown"], path, "{}", http.StatusUnauthorized, "unknown or revoked")
		if method.Input().Fields().ByName("options") != nil {
			expectResponse(t, clients["viewer"], path, "{}", http.StatusForbidden, "permission_denied")
		}
	}
	methods = fenmarkv1.File_fenmark_v1_admin_proto.Services().Get(0).Methods()
	for i := range methods.Len() {
		path := "/fenmark.v1.AdminService/" + string(methods.Get(i).Name())
		expectResponse(t, clients["none"], path, "{}", http.StatusUnauthorized, "unauthenticated")
		expectResponse(t, clients["operator"], path, "{}", http.StatusForbidden, "ROLE_ADMINISTRATOR")
	}
	expectResponse(t, clients["none"], "/metrics", "", http.StatusUnauthorized, "")
	expectResponse(t, clients["operator"], "/debug/pprof/heap", "", http.StatusForbidden, "")
	expectResponse(t, clients["administrator"], "/debug/pprof/heap?debug=1", "", http.StatusOK, "heap profile")
}

func TestBadRequestChangesNothing(t *testing.T) {
	operator := startServer(t)["operator"]
	const path = servicePath + "SetClosingStopped"
	expectResponse(t, operator, path, `{"stopped": true, "options": {"dryrun": true}}`, http.StatusBadRequest, "dryrun")
	expectResponse(t, operator, path, `{"stopped": true}`+strings.Repeat(" ", 4<<20), http.StatusTooManyRequests, "larger than")
	expectResponse(t, operator, path, `{"stopped": true, "options": {"dry_run": true}}`, http.StatusOK, "")
	expectResponse(t, operator, path, "\ufeff{\"options\": {\"dry_run\": true}}\r\n", http.StatusOK, "")
	if status, err := operator.GetStatus(t.Context(), &fenmarkv1.GetStatusRequest{}); err != nil || status.ClosingStopped {
		t.Errorf("GetStatus returned %v, %v; expected closing to be enabled", status, err)
	}
}

func TestRepeatedKeyReturnsTheFirstResponse(t *testing.T) {
	operator := startServer(t)["operator"]
	var versions []uint64
	for _, key := range []string{"a", "a", ""} {
		response, err := operator.SetClosingStopped(t.Context(),
			&fenmarkv1.SetClosingStoppedRequest{Stopped: true, Options: &fenmarkv1.WriteOptions{IdempotencyKey: key}})
		check(t, err)
		versions = append(versions, response.Version)
	}
	if versions[0] != versions[1] || versions[2] <= versions[1] {
		t.Errorf("versions are %v, expected two equal ones and a higher one", versions)
	}
}

func TestAlertsUseExportedMetrics(t *testing.T) {
	viewer := startServer(t)["viewer"]
	alerts, err := os.ReadFile("../../deploy/alerts.yml")
	check(t, err)
	sendRequest(t, viewer, "/debug/pprof/", "") // counts one event
	for _, name := range regexp.MustCompile(`fenmark_\w+`).FindAllString(string(alerts), -1) {
		expectResponse(t, viewer, "/metrics", "", http.StatusOK, "\n"+name)
	}
}

func TestStalledAnonymousConnectionsBlockNoWrite(t *testing.T) {
	const connectionCount = 4200 // More than any limit on connections.
	operator := startServer(t)["operator"]
	address := strings.TrimPrefix(operator.Replica(0).URL(), "https://")
	for index := range connectionCount {
		connection, err := tls.DialWithDialer(&net.Dialer{Timeout: 30 * time.Second}, "tcp", address,
			&tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.X25519}})
		if err != nil {
			t.Fatalf("connection %d: %v", index, err)
		}
		defer connection.Close()
		fmt.Fprint(connection, "POST "+servicePath+"GetStatus HTTP/1.1\r\nHost: replica\r\nContent-Length: 2\r\n\r\n{")
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := operator.SetClosingStopped(ctx, &fenmarkv1.SetClosingStoppedRequest{Stopped: true})
	check(t, err)
}
