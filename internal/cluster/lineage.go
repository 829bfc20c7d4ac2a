package cluster

import (
	"bytes"
	"crypto"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"fenmark.example/fenmark/internal/util/input"
)

// manifestDigestBytes is short, since every manifest lists the digests of all earlier ones, and only the authority makes manifests.
const manifestDigestBytes = 8

// authorityProofMessage is what a caller signs to show that it holds the authority's key.
const authorityProofMessage = "fenmark: read the manifest"

// ErrDiverged reports that the cluster directory's manifest and the one in force have different changes.
var ErrDiverged = errors.New("the cluster directory's manifest does not descend from the one in force")

func (m *Manifest) computeDigest() string {
	digest := sha256.Sum256(m.encodeSignedPart())
	return hex.EncodeToString(digest[:manifestDigestBytes])
}

// IsEqual reports whether other is the same manifest.
func (m *Manifest) IsEqual(other *Manifest) bool { return bytes.Equal(m.Signature, other.Signature) }

// Includes reports whether m is other, or descends from it.
func (m *Manifest) Includes(other *Manifest) bool {
	return m.IsEqual(other) || m.getLineage().includes(other.getLineage())
}

// getLineageStart returns the version below which the ancestors of m are known only by their numbers.
func (m *Manifest) getLineageStart() uint64 {
	if m.Format == firstManifestFormat {
		return m.Version
	}
	return m.LineageStart
}

// Lineage identifies a manifest and its ancestors, and holds no secret.
type Lineage struct {
	Version uint64 `json:"version"`
	Digest  string `json:"digest"`
	// Ancestors and Start are those of the manifest. Start equals Version for one of the first format.
	Ancestors []string `json:"ancestors,omitempty"`
	Start     uint64   `json:"start,omitempty"`
}

func (m *Manifest) getLineage() *Lineage {
	if m == nil {
		return nil
	}
	return &Lineage{Version: m.Version, Digest: m.computeDigest(), Ancestors: m.Ancestors, Start: m.getLineageStart()}
}

func (l *Lineage) hasDigest(digest string) bool {
	return l.Digest == digest || slices.Contains(l.Ancestors, digest)
}

func (l *Lineage) includes(other *Lineage) bool {
	return l.hasDigest(other.Digest) || other.Start == other.Version && other.Version < l.Start
}

// IsOfAnotherCluster reports that l and other are both known, and have no manifest in common.
func (l *Lineage) IsOfAnotherCluster(other *Lineage) bool {
	return l != nil && other != nil && !l.hasDigest(other.Digest) &&
		!slices.ContainsFunc(other.Ancestors, l.hasDigest) &&
		(l.Start == 0 || other.Start == 0)
}

// LacksChangesOf reports that other, which may be nil, is of the same cluster as m, and that m does not descend from it.
func (m *Manifest) LacksChangesOf(other *Lineage) bool {
	own := m.getLineage()
	return other != nil && !own.includes(other) && !own.IsOfAnotherCluster(other)
}

// findManifestInForce returns the newest of candidates that includes the logged manifests and every later change that a majority has stored, or nil.
// held is nil for a replica that did not answer. One that lacks a logged manifest is on an old disk or has a change that failed, so it has no later one.
func findManifestInForce(candidates, held []*Manifest, includesLogged func(*Manifest) bool) (inForce *Manifest) {
	for _, candidate := range candidates {
		if includesLogged(candidate) && (inForce == nil || candidate.Version > inForce.Version) &&
			isMajority(held, func(manifest *Manifest) bool { return candidate.Includes(manifest) || !includesLogged(manifest) }) {
			inForce = candidate
		}
	}
	return inForce
}

func isMajority(held []*Manifest, matches func(*Manifest) bool) bool {
	count := 0
	for _, manifest := range held {
		if manifest != nil && matches(manifest) {
			count++
		}
	}
	return 2*count > len(held)
}

// IsStaged reports that fewer than a majority of held are the directory's manifest.
func (d *Directory) IsStaged(held []*Manifest) bool {
	return !isMajority(d.Manifest.selectMembers(held), d.Manifest.IsEqual)
}

// Reconcile makes the directory's manifest include those that the replicas hold, as far as that is safe.
// held is nil for a replica that did not answer. If the directory has changes that the manifest in force
// lacks, and lacks some of its changes, Reconcile returns ErrDiverged, or with discardsStaged drops the former.
// loggedDigests are those that the replicas' logs name. An adopted manifest may name further replicas, so ask them
// and repeat the call until it leaves the manifest as it is.
func (d *Directory) Reconcile(held []*Manifest, discardsStaged bool, loggedDigests ...string) error {
	if isAdopted, err := d.adoptLaterTakeover(held, discardsStaged); isAdopted || err != nil {
		return err
	}
	includesLogged := func(manifest *Manifest) bool {
		return manifest != nil && !slices.ContainsFunc(loggedDigests, func(digest string) bool { return !manifest.includesDigest(digest) })
	}
	candidates := held
	if !slices.ContainsFunc(held, includesLogged) {
		candidates = []*Manifest{d.Manifest}
	}
	// A learner of this manifest may be a member of a later one, which the replicas that have left never get.
	inForce := findManifestInForce(candidates, d.Manifest.selectMembers(held), includesLogged)
	if inForce == nil {
		for _, manifest := range held {
			if manifest != nil && !d.Manifest.Includes(manifest) && manifest.Includes(d.Manifest) {
				if err := d.AdoptManifest(manifest); err != nil {
					return err
				}
			}
		}
		return nil
	}
	// A higher version number is no proof of descent from a manifest of the first format.
	if !d.Manifest.getLineage().hasDigest(inForce.computeDigest()) {
		if !inForce.Includes(d.Manifest) && !discardsStaged {
			return fmt.Errorf("%w: the directory has version %d, and the replicas version %d", ErrDiverged, d.Manifest.Version, inForce.Version)
		}
		if err := d.AdoptManifest(inForce); err != nil {
			return err
		}
	}
	// Any other manifest has a change that never reached a majority, and so never succeeded.
	for _, manifest := range held {
		if manifest != nil && !d.Manifest.Includes(manifest) {
			if err := d.saveSuccessor(manifest); err != nil {
				return err
			}
		}
	}
	return nil
}

// includeStoredManifest makes the directory's manifest include the one at path, if that file exists.
func (d *Directory) includeStoredManifest(path string) error {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	// The authority that signed an ancestor may have been removed since.
	if ancestor := new(Manifest); json.Unmarshal(data, ancestor) == nil && d.Manifest.Includes(ancestor) {
		return nil
	}
	if stored, err := d.ParseManifest(data); err == nil && stored.Includes(d.Manifest) {
		return d.AdoptManifest(stored)
	}
	return input.Errorf(path, "the manifest is damaged, or has changes that the cluster directory lacks, such as a revocation. "+
		"Use the newest cluster directory; if this is that directory, remove the file and repeat the command")
}

// AdoptManifest stores a signed manifest as the directory's, and updates the profiles.
func (d *Directory) AdoptManifest(manifest *Manifest) error {
	if err := storeManifest(d.Path, manifest); err != nil {
		return err
	}
	if err := d.loadManifest(); err != nil {
		return err
	}
	return d.updateProfiles()
}

// Save signs the manifest as its next version, and stores it.
func (d *Directory) Save() error { return d.saveSuccessor(nil) }

// saveSuccessor is Save for a version that also replaces superseded, unless that is nil.
func (d *Directory) saveSuccessor(superseded *Manifest) error {
	if err := d.signSuccessor(superseded); err != nil {
		return err
	}
	return storeManifest(d.Path, d.Manifest)
}

func (d *Directory) signSuccessor(superseded *Manifest) error {
	if err := d.checkAuthorityTrusted(); err != nil {
		return err
	}
	m := d.Manifest
	m.LineageStart, m.Format = m.getLineageStart(), ManifestFormat
	if d.savedDigest != "" {
		m.Ancestors = append(m.Ancestors, d.savedDigest)
	}
	if superseded != nil {
		m.Version = max(m.Version, superseded.Version)
		m.Ancestors = slices.Concat(m.Ancestors, superseded.Ancestors, []string{superseded.computeDigest()})
		slices.Sort(m.Ancestors)
		m.Ancestors = slices.Compact(m.Ancestors)
	}
	m.Version++
	if err := m.sign(d.authority); err != nil {
		return err
	}
	d.savedDigest = m.computeDigest()
	return nil
}

// ParseManifest decodes a replica's manifest, and checks its signature.
func (d *Directory) ParseManifest(data []byte) (*Manifest, error) {
	authorities, err := loadAuthorities(d.Path)
	if err != nil {
		return nil, err
	}
	return parseManifest("the replica's manifest", data, authorities)
}

// CreateAuthorityProof returns the value for which a replica shows its manifest. The manifest holds the field keys, so a token is not enough.
func (d *Directory) CreateAuthorityProof() ([]byte, error) {
	return crypto.SignMessage(d.authority.PrivateKey.(crypto.Signer), rand.Reader, []byte(authorityProofMessage), crypto.SHA256)
}

// IsAuthorityProof reports whether proof is from CreateAuthorityProof of a trusted authority.
func (r *Replica) IsAuthorityProof(proof []byte) bool {
	return r.authorities.Load().hasSigned([]byte(authorityProofMessage), proof)
}

// ListDigests returns the digest of m, and then those of its ancestors. It returns nil for the first format, whose successors may not list it.
func (m *Manifest) ListDigests() []string {
	if m.Format == firstManifestFormat {
		return nil
	}
	return append([]string{m.computeDigest()}, m.Ancestors...)
}

// includesDigest reports that digest is "", or that of m or an ancestor.
func (m *Manifest) includesDigest(digest string) bool {
	return digest == "" || slices.Contains(m.ListDigests(), digest)
}
