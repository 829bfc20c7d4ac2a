// Package cluster defines the files of a deployment.
//
// A cluster directory stays with the administrator. It holds the certificate
// authority, the current manifest and the clients' profiles. A replica directory
// holds all that one replica needs; Initialize creates them inside the cluster
// directory, from where they are run or moved to their machines.
package cluster

import (
	"cmp"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"

	"golang.org/x/sys/unix"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/replication/diskstore"
	"fenmark.example/fenmark/internal/util/input"
)

// AdminName is the name of the administrator token that Initialize creates.
const AdminName = "admin"

// Spec describes a new cluster.
type Spec struct {
	Model    *grid.Model
	Replicas []ReplicaSpec
	// Gateway and Gateways are as in Config.
	Gateway  string
	Gateways map[string]string
	// Settings defaults to DefaultSettings.
	Settings Settings
	// Keys defaults to a new random keyring.
	Keys *fieldlink.Keyring
	// Sites is empty, or names the site of each replica.
	Sites []string
	// Voter, if not nil, is the index of the replica that only votes.
	Voter *int
}

// ReplicaSpec describes one replica of a new cluster.
type ReplicaSpec struct {
	// Listen holds the addresses that the replica binds and that others dial.
	Listen Endpoints
	// Peers is optional, and as in Config.
	Peers []string
}

// Directory is an open cluster directory. It is not safe for concurrent use.
type Directory struct {
	Path     string
	Manifest *Manifest

	authority *tls.Certificate
	// savedDigest is that of the stored manifest, or "" before the first Save.
	savedDigest string
	// stagingPath, unless empty, holds the replicas' directories while they are written.
	stagingPath string
}

// Initialize creates a cluster in path, which must be absent or empty: the
// credentials, the profile AdminName, and each replica's directory with its
// initial Raft state.
func Initialize(path string, spec Spec) (*Directory, error) {
	if entries, _ := os.ReadDir(path); len(entries) > 0 {
		return nil, input.Errorf(path, "the directory is not empty, and a new cluster would replace its keys and data")
	}
	if err := spec.check(path); err != nil {
		return nil, err
	}
	authority, err := createAuthority()
	if err != nil {
		return nil, err
	}
	d := &Directory{Path: path, Manifest: &Manifest{Format: ManifestFormat, FieldKeys: spec.Keys}}
	if spec.Keys == nil {
		d.Manifest.FieldKeys = fieldlink.NewKeyring(createFieldSecret())
	}
	if err := spec.addMembers(path, d.Manifest); err != nil {
		return nil, err
	}
	if d.authority, err = parseIdentity(authority); err != nil {
		return nil, err
	}
	err = errors.Join(
		WriteSecret(filepath.Join(path, authorityFile), authority),
		WriteSecret(filepath.Join(path, certificateFile), d.encodeAuthorities()),
		d.Manifest.storePepper(path),
		WriteSecret(d.NetworkPath(), spec.Model.Network().Marshal()))
	if err != nil {
		return nil, err
	}
	if err := d.Relocate(spec); err != nil {
		return nil, err
	}
	return d, d.initializeStores(func(store replication.Store) error {
		return replication.Initialize(store, len(spec.Replicas))
	})
}

// Relocate gives a stopped cluster the addresses and settings of spec. It keeps
// the replicas' data, the field keys and the tokens, and rewrites the profiles.
func (d *Directory) Relocate(spec Spec) error {
	if len(spec.Replicas) != len(d.Manifest.Replicas) {
		return input.Errorf(d.Path, "the replica count is %d, expected %d", len(spec.Replicas), len(d.Manifest.Replicas))
	}
	for index := range spec.Replicas { // A copy of the directory may have changed the replicas' manifest.
		if err := d.includeStoredManifest(filepath.Join(d.ReplicaDirectory(index), manifestFile)); err != nil {
			return err
		}
	}
	var configs []*Config
	for index, replica := range spec.Replicas {
		d.Manifest.Replicas[index].Endpoints = replica.Listen
		configs = append(configs, spec.buildConfig(index, replica.Peers))
	}
	if len(d.Manifest.Tokens) == 0 {
		if err := d.AddToken(AdminName, "administrator"); err != nil {
			return err
		}
	}
	if err := WriteSecret(filepath.Join(d.Path, configFile), encodeJSON(spec.buildConfig(0, nil))); err != nil {
		return err
	}
	return d.createReplicas(configs)
}

func (d *Directory) initializeStores(initialize func(replication.Store) error) error {
	for _, index := range d.Manifest.ListAdmitted() {
		store, err := diskstore.Open(d.DataDirectory(index), nil)
		if err != nil {
			return err
		}
		if err := errors.Join(initialize(store), store.Close()); err != nil {
			return fmt.Errorf("%s: %w", d.DataDirectory(index), err)
		}
	}
	return nil
}

// addMembers gives m the replicas of s, with no address or certificate.
func (s *Spec) addMembers(path string, m *Manifest) (err error) {
	m.Replicas = make([]Member, len(s.Replicas))
	if len(s.Sites) > 0 {
		err = m.SetSites(path, s.Sites)
	}
	if s.Voter != nil {
		err = errors.Join(err, m.setVoter(path, *s.Voter))
	}
	return err
}

func (s *Spec) buildConfig(index int, peers []string) *Config {
	config := &Config{Format: ConfigFormat, Index: index, Peers: peers, Gateway: s.Gateway, Gateways: s.Gateways, Settings: s.Settings}
	if reflect.ValueOf(s.Settings).IsZero() {
		config.Settings = DefaultSettings()
	}
	return config
}

func (s *Spec) check(path string) error {
	problems := &input.Error{File: path}
	if len(s.Replicas) == 0 || len(s.Replicas) > replication.MaxReplicas {
		return input.Errorf(path, "the replica count is %d, expected 1 to %d", len(s.Replicas), replication.MaxReplicas)
	}
	s.buildConfig(0, nil).check(problems, s.Model, len(s.Replicas))
	var endpoints []Endpoints
	for _, replica := range s.Replicas {
		endpoints = append(endpoints, replica.Listen)
	}
	checkReplicaEndpoints(problems, endpoints, 0)
	return problems.Err()
}

func checkReplicaEndpoints(problems *input.Error, replicas []Endpoints, removedMask uint32) {
	users := map[string]int{}
	for index, endpoints := range replicas {
		if removedMask&(1<<index) != 0 {
			continue
		}
		endpoints.check(problems, fmt.Sprintf("replica %d", index))
		for _, address := range []string{endpoints.API, endpoints.Peer, endpoints.Field + "/udp"} {
			if other, used := users[address]; used {
				problems.Addf("replicas %d and %d both use the address %q", other, index, address)
			}
			users[address] = index
		}
	}
}

// Open reads the cluster directory at path.
func Open(path string) (*Directory, error) {
	authority, err := loadIdentity(filepath.Join(path, authorityFile))
	if err != nil {
		return nil, err
	}
	d := &Directory{Path: path, authority: authority}
	if err := d.loadManifest(); err != nil {
		return nil, err
	}
	return d, nil
}

func (d *Directory) loadManifest() error {
	authorities, err := loadAuthorities(d.Path)
	if err != nil {
		return err
	}
	manifest, err := loadManifest(filepath.Join(d.Path, manifestFile), authorities)
	if err != nil {
		return err
	}
	if err := manifest.loadPepper(d.Path); err != nil {
		return err
	}
	d.Manifest, d.savedDigest = manifest, manifest.computeDigest()
	if d.checkAuthorityTrusted() != nil && d.loadNextAuthority() != nil { // Another copy of the directory has finished the rotation.
		return d.PromoteAuthority()
	}
	return nil
}

// OpenLocked is like Open, but first waits until no other process holds the
// directory, so that two changes never get the same manifest version.
func OpenLocked(path string) (d *Directory, unlock func(), err error) {
	lock, err := os.Open(path)
	if err != nil {
		return nil, nil, input.Errorf(path, "%v", err)
	}
	if err = unix.Flock(int(lock.Fd()), unix.LOCK_EX); err == nil {
		d, err = Open(path)
	}
	if err != nil {
		return nil, nil, errors.Join(err, lock.Close())
	}
	return d, func() { _ = lock.Close() }, nil
}

// Keyring returns the field keys.
func (d *Directory) Keyring() *fieldlink.Keyring { return d.Manifest.FieldKeys }

// NetworkPath returns the path of the network file.
func (d *Directory) NetworkPath() string { return filepath.Join(d.Path, networkFile) }

// ReplicaDirectory returns the path of a replica's directory.
func (d *Directory) ReplicaDirectory(index int) string {
	return filepath.Join(cmp.Or(d.stagingPath, d.Path), fmt.Sprintf("replica-%d", index))
}

// DataDirectory returns the path of a replica's Raft log and snapshot. A replica
// that finds it absent or empty recovers from the others.
func (d *Directory) DataDirectory(index int) string {
	return filepath.Join(d.ReplicaDirectory(index), dataDirectory)
}

// HistoryPath returns the path of a replica's history database.
func (d *Directory) HistoryPath(index int) string {
	return filepath.Join(d.ReplicaDirectory(index), historyDirectory)
}

// createReplicas gives each configured replica a new certificate in place of
// its earlier ones, saves the manifest, and writes the replica's directory
// except for its data.
func (d *Directory) createReplicas(configs []*Config) error {
	network, err := input.ReadFile(d.NetworkPath())
	if err != nil {
		return err
	}
	latest, err := d.LoadModel()
	if err != nil {
		return err
	}
	substations := encodeJSON(storedSubstations{appendSubstationIDs(nil, latest)})
	identities := make([][]byte, len(configs))
	for i, config := range configs {
		d.Manifest.Replicas[config.Index].Certificates = nil
		if identities[i], err = d.AddCertificate(config.Index); err != nil {
			return err
		}
	}
	if err := d.Save(); err != nil {
		return err
	}
	for i, config := range configs {
		for name, data := range map[string][]byte{
			certificateFile: d.encodeAuthorities(),
			manifestFile:    d.Manifest.Marshal(),
			networkFile:     network,
			substationsFile: substations,
			configFile:      encodeJSON(config),
			identityFile:    identities[i],
		} {
			if err := WriteSecret(filepath.Join(d.ReplicaDirectory(config.Index), name), data); err != nil {
				return err
			}
		}
		if !d.Manifest.Replicas[config.Index].VotesOnly {
			if err := d.Manifest.storePepper(d.ReplicaDirectory(config.Index)); err != nil {
				return err
			}
		}
	}
	return d.updateProfiles()
}

func createFieldSecret() []byte {
	secret := make([]byte, fieldlink.SecretBytes)
	rand.Read(secret)
	return secret
}
