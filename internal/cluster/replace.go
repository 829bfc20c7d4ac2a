package cluster

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/util/input"
)

// ReplaceReplica writes a new directory, with no data, for the replica with that
// index, and saves a manifest that no longer accepts the old one's certificate.
// Empty endpoints keep the replica's addresses. It calls deliverManifest after the save,
// and discards the new directory if that fails: see GetRevocationQuorum.
func (d *Directory) ReplaceReplica(index int, endpoints Endpoints, deliverManifest func() error) error {
	if err := d.Manifest.checkReplicaIndex(index); err != nil {
		return input.Errorf(d.Path, "%v", err)
	}
	model, err := grid.Load(d.NetworkPath())
	if err != nil {
		return err
	}
	config, err := d.buildReplacementConfig(index, model)
	if err != nil {
		return err
	}
	if endpoints != (Endpoints{}) {
		for other, member := range d.Manifest.Replicas {
			if other != index && !member.Removed && member.Endpoints.API == endpoints.API {
				return input.Errorf("address", "%s is the address of replica %d", endpoints.API, other)
			}
		}
		d.Manifest.Replicas[index].Endpoints = endpoints
	}
	return d.stageReplicas([]*Config{config}, deliverManifest)
}

// GetRevocationQuorum returns how many other replicas must store the revocation of one before its
// replacement may exist.
// Every majority with the revoked replica then includes one that refuses it. A replacement counts toward the
// next quorum only because its own was reached, so no series of replacements leaves a second majority behind.
func (m *Manifest) GetRevocationQuorum() int { return (m.GetGroup().CountMembers() + 1) / 2 }

// stageReplicas writes the directories of the configured replicas, calls complete to add their data, and
// only then gives them their names. So an interruption leaves no partial directory that could be installed.
func (d *Directory) stageReplicas(configs []*Config, complete func() error) error {
	stagingPath := filepath.Join(d.Path, stagingDirectory)
	if err := os.RemoveAll(stagingPath); err != nil {
		return err
	}
	d.stagingPath = stagingPath
	err := d.createReplicas(configs)
	if err == nil {
		err = complete()
	}
	d.stagingPath = ""
	for _, config := range configs {
		if path := d.ReplicaDirectory(config.Index); err == nil {
			err = RenameDurably(filepath.Join(stagingPath, filepath.Base(path)), path)
		}
	}
	return errors.Join(err, os.RemoveAll(stagingPath))
}

// MoveReplicas gives every replica that is not removed new addresses, for a Restore. name labels errors.
func (m *Manifest) MoveReplicas(name string, endpoints []Endpoints) error {
	indexes := m.ListAdmitted()
	if len(endpoints) != len(indexes) {
		return input.Errorf(name, "the address count is %d, expected %d", len(endpoints), len(indexes))
	}
	for position, index := range indexes {
		m.Replicas[index].Endpoints = endpoints[position]
	}
	return m.checkEndpoints(name)
}

// Restore writes a new directory for every replica that is not removed, with backup as its state. All of them vote.
// The new certificates keep any surviving replica out of the restored cluster, which fences them as after a takeover.
// It calls each of additions once the stores exist, and before the directories get their names.
// With revokesTokens, it replaces all tokens once its checks have passed.
func (d *Directory) Restore(backup *Backup, revokesTokens bool, additions ...func() error) error {
	model, err := grid.Load(d.NetworkPath())
	if err != nil {
		return err
	}
	if hash := hashNetwork(model); hash != backup.NetworkSHA256 {
		return input.Errorf(d.NetworkPath(), "the network has SHA-256 %s, and the backup was taken with %s", hash, backup.NetworkSHA256)
	}
	indexes := d.Manifest.ListAdmitted()
	configs := make([]*Config, len(indexes))
	for position, index := range indexes {
		if configs[position], err = d.buildReplacementConfig(index, model); err != nil {
			return err
		}
	}
	if err := d.checkAuthorityTrusted(); err != nil {
		return err
	}
	if revokesTokens {
		err = d.resetTokens()
	} else {
		err = d.replaceRevokedAdminToken()
	}
	if err != nil {
		return err
	}
	d.Manifest.foundGroup(indexes)
	snapshot, restoredAt := backup.GetSnapshot(), time.Now()
	d.Manifest.Takeover = describeTakeover(d.Manifest.Takeover, backup, restoredAt)
	return d.stageReplicas(configs, func() error {
		err := d.initializeStores(func(store replication.Store) error {
			return replication.InitializeFromSnapshot(store, len(d.Manifest.Replicas), snapshot, restoredAt)
		})
		for _, add := range additions {
			if err == nil {
				err = add()
			}
		}
		return err
	})
}

// buildReplacementConfig derives a replica's config from the cluster directory's.
// It refuses if the replica's directory exists, since that may hold data.
func (d *Directory) buildReplacementConfig(index int, model *grid.Model) (*Config, error) {
	if _, err := os.Lstat(d.ReplicaDirectory(index)); !errors.Is(err, fs.ErrNotExist) {
		return nil, input.Errorf(d.ReplicaDirectory(index), "the directory exists: stop that replica and move its directory away first. "+
			"If an interrupted `replace-replica` wrote it, it is complete: install it, start the replica, and run `fenmark admin sync`")
	}
	config, err := d.loadConfigForModel(model)
	if err != nil {
		return nil, err
	}
	config.Index = index
	return config, nil
}
