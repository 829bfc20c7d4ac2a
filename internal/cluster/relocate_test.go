package cluster_test

import (
	"os"
	"testing"

	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/cluster/clustertest"
)

func TestRelocateKeepsTheReplicasNewerManifest(t *testing.T) {
	directory, copyPath := clustertest.Initialize(t, 1, ""), t.TempDir()
	clustertest.Check(t, directory.AddToken("ana", "operator"))
	clustertest.Check(t, directory.Save())
	copied, err := cluster.Open(directory.Path)
	clustertest.Check(t, err)
	clustertest.Check(t, os.CopyFS(copyPath, os.DirFS(directory.Path)))
	copied.Path = copyPath
	clustertest.Check(t, copied.RevokeTokens("ana", false))
	clustertest.Check(t, copied.Save())
	replica := clustertest.Load(t, directory, 0)
	_, err = replica.InstallManifest(copied.Manifest.Marshal())
	clustertest.Check(t, err)

	spec := cluster.Spec{Model: replica.Model, Gateway: replica.Config.Gateway, Replicas: []cluster.ReplicaSpec{{Listen: clustertest.Reserve(t)}}}
	clustertest.Check(t, directory.Relocate(spec))
	if tokens := clustertest.Load(t, directory, 0).Manifest().Tokens; len(tokens) != 1 {
		t.Errorf("the tokens are %v, expected only that of the administrator", tokens)
	}
}
