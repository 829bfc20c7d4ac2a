package cluster

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"fenmark.example/fenmark/internal/cluster/issuer"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/util/input"
)

// ErrOldManifest reports a manifest that does not descend from the installed one.
var ErrOldManifest = errors.New("the installed manifest is newer or different")

// Replica is a loaded replica directory. Its authorities, manifest and identity
// can be replaced while other goroutines read them.
type Replica struct {
	Path   string
	Config *Config
	Model  *grid.Model

	installMutex sync.Mutex
	// substationIDs are those of every model that the directory knows.
	substationIDs []string
	// unstored is set while the installed manifest is not on disk.
	unstored    bool
	authorities atomic.Pointer[authoritySet]
	manifest    atomic.Pointer[Manifest]
	identity    atomic.Pointer[tls.Certificate]
	// peerCertificates holds each *x509.Certificate that a peer has presented, by its serial number.
	peerCertificates sync.Map
	agreement        agreementState
}

// LoadReplica reads and checks the replica directory at path.
func LoadReplica(path string) (*Replica, error) {
	authorities, err := loadAuthorities(path)
	if err != nil {
		return nil, err
	}
	r := &Replica{Path: path}
	r.authorities.Store(authorities)
	manifest, err := loadManifest(filepath.Join(path, manifestFile), authorities)
	if err != nil {
		return nil, err
	}
	r.manifest.Store(manifest)
	if r.Model, err = grid.Load(filepath.Join(path, networkFile)); err != nil {
		return nil, err
	}
	if r.substationIDs, err = loadSubstationIDs(path); err != nil {
		return nil, err
	}
	r.substationIDs = appendSubstationIDs(r.substationIDs, r.Model)
	r.Config, err = loadConfig(filepath.Join(path, configFile), r.Model, r.substationIDs, len(manifest.Replicas))
	if err != nil {
		return nil, err
	}
	if err := r.loadPepper(); err != nil {
		return nil, err
	}
	identityPath := filepath.Join(path, identityFile)
	identity, err := loadIdentity(identityPath)
	if err != nil {
		return nil, err
	}
	if err := r.checkIdentity(identity); err != nil {
		return nil, input.Errorf(identityPath, "%v", err)
	}
	r.identity.Store(identity)
	return r, nil
}

// LoadStoppedReplica needs only the network of the replica directory at path, so
// that its data can be saved whatever the state of its credentials and configuration. An unreadable manifest is left nil.
func LoadStoppedReplica(path string) (*Replica, error) {
	model, err := grid.Load(filepath.Join(path, networkFile))
	r := &Replica{Path: path, Model: model}
	if authorities, err := loadAuthorities(path); err == nil {
		if manifest, err := loadManifest(filepath.Join(path, manifestFile), authorities); err == nil {
			r.manifest.Store(manifest)
		}
	}
	return r, err
}

// DataDirectory returns the path of the Raft log and snapshot.
func (r *Replica) DataDirectory() string { return filepath.Join(r.Path, dataDirectory) }

// HistoryPath returns the path of the history database.
func (r *Replica) HistoryPath() string { return filepath.Join(r.Path, historyDirectory) }

// Manifest returns the installed manifest, which the caller must not modify.
func (r *Replica) Manifest() *Manifest { return r.manifest.Load() }

// Roots returns the trusted certificate authorities, which the caller must not modify.
func (r *Replica) Roots() *x509.CertPool { return r.authorities.Load().roots }

// Identity returns the installed TLS certificate and key.
func (r *Replica) Identity() *tls.Certificate { return r.identity.Load() }

// GetListenEndpoints returns the addresses to bind.
func (r *Replica) GetListenEndpoints() Endpoints {
	listen, advertised := r.Config.Listen, r.Manifest().Replicas[r.Config.Index].Endpoints
	return Endpoints{cmp.Or(listen.API, advertised.API), cmp.Or(listen.Peer, advertised.Peer), cmp.Or(listen.Field, advertised.Field)}
}

// ListPeers returns the indexes of the other replicas that are not removed.
func (r *Replica) ListPeers() []int {
	return slices.DeleteFunc(r.Manifest().ListAdmitted(), func(index int) bool { return index == r.Config.Index })
}

// GetPeerAddress returns the address at which to dial the replica with that index.
func (r *Replica) GetPeerAddress(index int) string {
	if index < len(r.Config.Peers) && r.Config.Peers[index] != "" {
		return r.Config.Peers[index]
	}
	return r.Manifest().Replicas[index].Endpoints.Peer
}

// InstallManifest verifies and stores an administrator's manifest, and reports whether it differs from the installed one. It must
// list that one's digest, since a higher version of the first format may come from an older copy of the cluster directory.
func (r *Replica) InstallManifest(data []byte) (changed bool, err error) {
	return r.installManifest(data, func(next, installed *Manifest) bool { return next.getLineage().hasDigest(installed.computeDigest()) })
}

// InstallPeerManifest is InstallManifest for a peer's manifest, which may follow one of the first format by its version alone.
func (r *Replica) InstallPeerManifest(data []byte) (changed bool, err error) {
	return r.installManifest(data, (*Manifest).Includes)
}

func (r *Replica) installManifest(data []byte, includes func(next, installed *Manifest) bool) (changed bool, err error) {
	r.installMutex.Lock()
	defer r.installMutex.Unlock()
	authorities := r.authorities.Load()
	manifest, err := parseManifest("manifest", data, authorities)
	if err == nil && manifest.Authorities != "" {
		authorities, err = parseAuthorities("manifest", []byte(manifest.Authorities))
	}
	if err != nil {
		return false, err
	}
	installed := r.Manifest()
	manifest.FieldKeys.Pepper = installed.FieldKeys.Pepper
	changed = !manifest.IsEqual(installed)
	if !includes(manifest, installed) || manifest.Takeover.GetIndex() < installed.Takeover.GetIndex() {
		return false, fmt.Errorf("%w: received version %d, installed version %d", ErrOldManifest, manifest.Version, installed.Version)
	}
	if !manifest.includesDigest(r.getLoggedDigest()) {
		return false, fmt.Errorf("%w: received version %d lacks a change that the log names; use the newest cluster directory", ErrOldManifest, manifest.Version)
	}
	if changed {
		// A revocation takes effect even if the disk is full.
		r.authorities.Store(authorities)
		r.manifest.Store(manifest)
	}
	if changed || r.unstored {
		err = storeManifest(r.Path, manifest)
		r.unstored = err != nil
	}
	return changed, err
}

// InstallIdentity verifies and stores a certificate and key in PEM.
func (r *Replica) InstallIdentity(data []byte) error {
	r.installMutex.Lock()
	defer r.installMutex.Unlock()
	identity, err := parseIdentity(data)
	if err == nil {
		err = cmp.Or(checkValidityPeriod(identity.Leaf), r.checkIdentity(identity))
	}
	if err != nil {
		return input.Errorf("identity", "%v", err)
	}
	if err := WriteSecret(filepath.Join(r.Path, identityFile), data); err != nil {
		return err
	}
	r.identity.Store(identity)
	return nil
}

func (r *Replica) checkIdentity(identity *tls.Certificate) error {
	if err := issuer.VerifyCertificate(identity.Leaf, r.Roots(), ""); err != nil {
		return err
	}
	if index, ok := r.Manifest().FindReplica(identity.Leaf); !ok || index != r.Config.Index {
		return fmt.Errorf("manifest version %d does not accept certificate %s for replica %d",
			r.Manifest().Version, FormatSerial(identity.Leaf), r.Config.Index)
	}
	return nil
}
