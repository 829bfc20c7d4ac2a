package cluster_test

import (
	"bytes"
	"errors"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"fenmark.example/fenmark/api/client"
	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/cluster/clustertest"
	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/util/input"
)

var check = clustertest.Check

func expectInputError(t *testing.T, err error, fragments ...string) {
	t.Helper()
	if !errors.As(err, new(*input.Error)) {
		t.Fatalf("error is %v, expected an *input.Error", err)
	}
	for _, fragment := range fragments {
		if !strings.Contains(err.Error(), fragment) {
			t.Errorf("error lacks %q:\n%v", fragment, err)
		}
	}
}

func TestOnlyTheOwnerCanReadSecretsAndTokensAreHashed(t *testing.T) {
	directory := clustertest.Initialize(t, 3, "")
	profilePath := directory.ProfilePath(cluster.AdminName)
	profile, err := client.LoadProfile(profilePath)
	check(t, err)
	check(t, filepath.WalkDir(directory.Path, func(path string, entry fs.DirEntry, err error) error {
		check(t, err)
		if entry.Name() == "data" {
			return fs.SkipDir
		}
		info, err := entry.Info()
		check(t, err)
		if info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s has mode %v", path, info.Mode())
		}
		if data, _ := os.ReadFile(path); path != profilePath && bytes.Contains(data, []byte(profile.Token)) {
			t.Errorf("%s holds the token", path)
		}
		return nil
	}))
	if token, ok := clustertest.Load(t, directory, 2).Manifest().FindToken(profile.Token); !ok || token.Role != "administrator" {
		t.Errorf("token is %+v, expected the administrator's", token)
	}
}

func TestExistingDataIsNeverReplaced(t *testing.T) {
	directory := clustertest.Initialize(t, 1, "")
	_, err := cluster.Initialize(directory.Path, cluster.Spec{})
	expectInputError(t, err, "not empty")
	expectInputError(t, directory.ReplaceReplica(0, cluster.Endpoints{}, nil), "replica-0", "exists")
	replica := clustertest.Load(t, directory, 0)
	backup, err := cluster.ParseBackup("backup", cluster.EncodeBackup(replication.Snapshot{Index: 1, Term: 1}, replica, time.Now(), true))
	check(t, err)
	expectInputError(t, directory.Restore(backup, false), "replica-0", "exists")
}

func TestConfigErrorsAreAllReported(t *testing.T) {
	directory := clustertest.Initialize(t, 3, "")
	path := filepath.Join(directory.ReplicaDirectory(0), "config.json")
	check(t, os.WriteFile(path, []byte(`{"format": "fenmark-replica/2", "index": 3, "gatway": "x", "listen": {"api": "7000"},
		"gateways": {"nowhere": "127.0.0.1:0"}, "settings": {"close_ms": -1, "sense_ms": 5000, "collector_kbit_s": 0.1,
		"command_lifetime_s": 1, "substation_command_lifetime_s": {"absent": 11}}}`), 0o600))
	_, err := cluster.LoadReplica(directory.ReplicaDirectory(0))
	expectInputError(t, err, path, "fenmark-replica/2", "index is 3", "gatway", `listen.api is "7000"`, `"nowhere"`,
		"has no gateway", "close_ms is -1",
		"sense_ms is 5000", "collector_kbit_s is 0.1", "command_lifetime_s is 1", `no substation "absent"`,
		`["absent"] is 11`)

	check(t, os.WriteFile(path, []byte("\ufeff{\"format\": \"fenmark-replica/1\",\r\n// comment\r\n\"index\": 0, \"gateway\": \"127.0.0.1:9\"}"), 0o600))
	if settings := clustertest.Load(t, directory, 0).Config.Settings; !reflect.DeepEqual(settings,
		cluster.DefaultSettings()) {
		t.Errorf("settings are %+v, expected the defaults", settings)
	}
}

func TestReplicaInstallsOnlyNewerSignedManifests(t *testing.T) {
	directory := clustertest.Initialize(t, 1, "")
	replica, first := clustertest.Load(t, directory, 0), directory.Manifest.Marshal()
	check(t, directory.AddToken("ana", "viewer"))
	check(t, directory.Save())
	second := directory.Manifest.Marshal()

	_, err := replica.InstallManifest(bytes.Replace(second, []byte(`"viewer"`), []byte(`"operator"`), 1))
	expectInputError(t, err, "signature")
	_, err = replica.InstallManifest(clustertest.Initialize(t, 1, "").Manifest.Marshal())
	expectInputError(t, err, "signature")
	_, err = replica.InstallManifest([]byte(`{"format": "fenmark-manifest/3"}`))
	expectInputError(t, err, "fenmark-manifest/3")
	for _, expected := range []bool{true, false} {
		if changed, err := replica.InstallManifest(second); changed != expected || err != nil {
			t.Fatalf("InstallManifest returned %v, %v; expected %v, nil", changed, err, expected)
		}
	}
	if _, err := replica.InstallManifest(first); !errors.Is(err, cluster.ErrOldManifest) {
		t.Errorf("error is %v, expected ErrOldManifest", err)
	}
	if version := clustertest.Load(t, directory, 0).Manifest().Version; version != directory.Manifest.Version {
		t.Errorf("stored version is %d, expected %d", version, directory.Manifest.Version)
	}
}

func TestReplicaRefusesAnotherReplicasIdentity(t *testing.T) {
	directory := clustertest.Initialize(t, 3, "")
	identity, err := os.ReadFile(filepath.Join(directory.ReplicaDirectory(1), "identity.pem"))
	check(t, err)
	expectInputError(t, clustertest.Load(t, directory, 0).InstallIdentity(identity), "does not accept")
}

func TestTokenNameCannotLeaveTheProfileDirectory(t *testing.T) {
	expectInputError(t, clustertest.Initialize(t, 1, "").AddToken("../manifest", "viewer"), `"../manifest"`)
}

func TestDamagedBackupIsRefused(t *testing.T) {
	replica := clustertest.Load(t, clustertest.Initialize(t, 1, ""), 0)
	data := cluster.EncodeBackup(replication.Snapshot{Index: 7, Term: 2, Data: []byte("a\nb")}, replica, time.Now(), true)
	if backup, err := cluster.ParseBackup("backup", data); err != nil || backup.Index != 7 || string(backup.Data) != "a\nb" {
		t.Fatalf("ParseBackup returned %+v, %v", backup, err)
	}
	for i := range data {
		_, err := cluster.ParseBackup("backup", data[:i])
		expectInputError(t, err)
		damaged := bytes.Clone(data)
		damaged[i] ^= 1
		_, err = cluster.ParseBackup("backup", damaged)
		expectInputError(t, err)
	}
}

func TestReservedPortRefusesConnectionsUntilBound(t *testing.T) {
	address := clustertest.Reserve(t).API
	for range 2 {
		if _, err := net.Dial("tcp", address); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Fatalf("error is %v, expected ECONNREFUSED", err)
		}
		listener, err := net.Listen("tcp", address)
		check(t, err)
		check(t, listener.Close())
	}
}

func TestReplacementCannotTakeAnotherReplicasAddress(t *testing.T) {
	directory := clustertest.Initialize(t, 3, "")
	check(t, os.RemoveAll(directory.ReplicaDirectory(0)))
	expectInputError(t, directory.ReplaceReplica(0, directory.Manifest.Replicas[1].Endpoints, nil), "replica 1")
	err := directory.ReplaceReplica(0, cluster.Endpoints{}, func() error { return os.ErrDeadlineExceeded })
	if err == nil {
		t.Error("a replacement succeeds although its manifest was not delivered")
	}
	// This needs the failed attempt to have left no directory.
	check(t, directory.ReplaceReplica(0, directory.Manifest.Replicas[0].Endpoints, func() error { return nil }))
}

func TestReplicaRefusesACertificateFromAClockThatIsAhead(t *testing.T) {
	directory, issuedAt := clustertest.Initialize(t, 1, ""), time.Now().AddDate(5, 0, 0)
	replica := clustertest.Load(t, directory, 0)
	var identity []byte
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(issuedAt)) // The fake clock starts in 2000.
		var err error
		identity, err = directory.AddCertificate(0)
		check(t, err)
	})
	check(t, directory.Save())
	_, err := replica.InstallManifest(directory.Manifest.Marshal())
	check(t, err)
	expectInputError(t, replica.InstallIdentity(identity), "correct the clock")
}
