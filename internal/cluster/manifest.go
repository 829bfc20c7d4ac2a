package cluster

import (
	"bytes"
	"cmp"
	"crypto"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/util/input"
)

const (
	// ManifestFormat is the value of Manifest.Format.
	ManifestFormat = "fenmark-manifest/2"
	// firstManifestFormat has no Ancestors.
	firstManifestFormat = "fenmark-manifest/1"
)

// Roles maps the role names of tokens to the API's roles.
var Roles = map[string]fenmarkv1.Role{
	"viewer":        fenmarkv1.Role_ROLE_VIEWER,
	"operator":      fenmarkv1.Role_ROLE_OPERATOR,
	"administrator": fenmarkv1.Role_ROLE_ADMINISTRATOR,
}

// Manifest says who belongs to the cluster: its replicas, API tokens and field
// keys. The certificate authority signs it, and a replica takes only a
// descendant of the one that it holds. It is kept outside the Raft log because replicas
// need it to form a majority, and so that a restore revives no revoked credential.
type Manifest struct {
	Format    string             `json:"format"`
	Version   uint64             `json:"version"`
	Replicas  []Member           `json:"replicas"`
	Tokens    []Token            `json:"tokens"`
	FieldKeys *fieldlink.Keyring `json:"field_keys"`
	// Authorities replaces ca.crt. It is empty until the authority is first rotated.
	Authorities string `json:"authorities,omitempty"`
	// Ancestors has the digests of the manifests that this one replaces, back to the version
	// LineageStart, which is the last of firstManifestFormat, or 0.
	Ancestors    []string `json:"ancestors,omitempty"`
	LineageStart uint64   `json:"lineage_start,omitempty"`
	// PepperSHA256 identifies the file that completes FieldKeys in a cluster with a replica that only votes.
	PepperSHA256 string `json:"pepper_sha256,omitempty"`
	// Takeover is the latest one, or nil. Every later manifest keeps it.
	Takeover *Takeover `json:"takeover,omitempty"`
	// Founders has the indexes of the replicas that voted when the log began. It is nil until the group first changes.
	Founders []int `json:"founders,omitempty"`
	// NextGroup, unless it is nil, has the indexes of the replicas that are to vote.
	NextGroup []int `json:"next_group,omitempty"`
	// Signature covers the compact JSON encoding of the other fields.
	Signature []byte `json:"signature,omitempty"`
}

// Member is one replica in a Manifest.
type Member struct {
	Endpoints Endpoints `json:"endpoints"`
	// Certificates lists the accepted serial numbers: two during a rotation.
	Certificates []string `json:"certificates"`
	// Site is set for every member, or for none.
	Site string `json:"site,omitempty"`
	// VotesOnly means that the replica never leads, and can derive no field key.
	VotesOnly bool `json:"votes_only,omitempty"`
	// Learner means that the replica gets the log, and that no finished change of the group has given it a vote.
	Learner bool `json:"learner,omitempty"`
	// Removed means that the replica has left the group. It keeps its index, and has no certificate.
	Removed bool `json:"removed,omitempty"`
}

// Token is the public part of an API token. Tokens that share a name are one
// caller, which is how a token is rotated without interruption.
type Token struct {
	Name   string `json:"name"`
	Role   string `json:"role"`
	SHA256 string `json:"sha256"`
}

func hashToken(secret string) string {
	hash := sha256.Sum256([]byte(secret))
	return hex.EncodeToString(hash[:])
}

// FindToken returns the token whose secret is given.
func (m *Manifest) FindToken(secret string) (Token, bool) {
	hash := []byte(hashToken(secret))
	for _, token := range m.Tokens {
		if subtle.ConstantTimeCompare([]byte(token.SHA256), hash) == 1 {
			return token, true
		}
	}
	return Token{}, false
}

// FindReplica returns the index of the replica for which certificate is
// accepted. The caller has verified the certificate's chain.
func (m *Manifest) FindReplica(certificate *x509.Certificate) (int, bool) {
	serial := FormatSerial(certificate)
	index := slices.IndexFunc(m.Replicas, func(member Member) bool { return slices.Contains(member.Certificates, serial) })
	return index, index >= 0
}

// JoinFieldAddresses returns the replicas' field addresses in order, with commas between them. Each is listed once.
func (m *Manifest) JoinFieldAddresses() string {
	var addresses []string
	for _, member := range m.Replicas {
		address := member.Endpoints.Field
		isReused := func(other Member) bool { return !other.Removed && other.Endpoints.Field == address }
		if member.Removed && (slices.Contains(addresses, address) || slices.ContainsFunc(m.Replicas, isReused)) {
			address = fieldlink.VacantIndex
		}
		addresses = append(addresses, address)
	}
	return strings.Join(addresses, ",")
}

// Marshal returns the contents of manifest.json.
func (m *Manifest) Marshal() []byte { return encodeJSON(m) }

func (m *Manifest) encodeSignedPart() []byte {
	unsigned := *m
	unsigned.Signature = nil
	data, _ := json.Marshal(&unsigned) // every field is encodable
	return data
}

func (m *Manifest) sign(authority *tls.Certificate) (err error) {
	m.Signature, err = crypto.SignMessage(authority.PrivateKey.(crypto.Signer), rand.Reader, m.encodeSignedPart(), crypto.SHA256)
	return err
}

// parseManifest decodes a manifest and checks that one of authorities signed it.
// name labels errors.
func parseManifest(name string, data []byte, authorities *authoritySet) (*Manifest, error) {
	m := new(Manifest)
	if err := json.NewDecoder(bytes.NewReader(data)).Decode(m); err != nil {
		return nil, input.Errorf(name, "%v", err)
	}
	if m.Format != ManifestFormat && m.Format != firstManifestFormat {
		return nil, input.Errorf(name, "format is %q, expected %q", m.Format, ManifestFormat)
	}
	if !authorities.hasSigned(m.encodeSignedPart(), m.Signature) {
		return nil, input.Errorf(name, "the signature is invalid: the manifest was edited, or belongs to another cluster")
	}
	if err := cmp.Or(m.FieldKeys, &fieldlink.Keyring{}).Validate(); err != nil {
		return nil, input.Errorf(name, "field_keys: %v", err)
	}
	return m, nil
}

func loadManifest(path string, authorities *authoritySet) (*Manifest, error) {
	data, err := input.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return parseManifest(path, data, authorities)
}

// storeManifest writes a manifest, and the authorities that it names, to a cluster directory or a replica directory.
func storeManifest(directory string, manifest *Manifest) error {
	if manifest.Authorities != "" {
		if err := WriteSecret(filepath.Join(directory, certificateFile), []byte(manifest.Authorities)); err != nil {
			return err
		}
	}
	return WriteSecret(filepath.Join(directory, manifestFile), manifest.Marshal())
}

func (m *Manifest) checkReplicaIndex(index int) error {
	if index < 0 || index >= len(m.Replicas) {
		return fmt.Errorf("replica index is %d, expected 0 to %d", index, len(m.Replicas)-1)
	}
	if m.Replicas[index].Removed {
		return fmt.Errorf("replica %d was removed; `fenmark admin add-replica` adds it again", index)
	}
	return nil
}
