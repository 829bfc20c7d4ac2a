package cluster

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"path/filepath"
	"slices"

	"fenmark.example/fenmark/internal/util/input"
)

// authoritySet holds the trusted certificate authorities: one, or two during a rotation.
//
// A rotation has three steps, each in its own manifest version: AddAuthority,
// PromoteAuthority with new certificates for all replicas, and RetireAuthority.
// Every replica must store one step before the next begins. ca.crt is written
// before the manifest that changes it, so after a crash it verifies either version.
type authoritySet struct {
	certificates []*x509.Certificate
	roots        *x509.CertPool
}

// parseAuthorities decodes the certificates of a PEM document. name labels errors.
func parseAuthorities(name string, data []byte) (*authoritySet, error) {
	set := &authoritySet{roots: x509.NewCertPool()}
	for block, rest := pem.Decode(data); block != nil; block, rest = pem.Decode(rest) {
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, input.Errorf(name, "%v", err)
		}
		set.certificates = append(set.certificates, certificate)
		set.roots.AddCert(certificate)
	}
	if len(set.certificates) == 0 {
		return nil, input.Errorf(name, "the file holds no PEM certificate")
	}
	return set, nil
}

// loadAuthorities reads the ca.crt of a cluster directory or a replica directory.
func loadAuthorities(directory string) (*authoritySet, error) {
	path := filepath.Join(directory, certificateFile)
	data, err := input.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return parseAuthorities(path, data)
}

func (s *authoritySet) hasSigned(message, signature []byte) bool {
	return slices.ContainsFunc(s.certificates, func(authority *x509.Certificate) bool {
		return authority.CheckSignature(x509.ECDSAWithSHA256, message, signature) == nil
	})
}

// encodeAuthorities returns the contents of ca.crt.
func (d *Directory) encodeAuthorities() []byte {
	if d.Manifest.Authorities != "" {
		return []byte(d.Manifest.Authorities)
	}
	return encodeCertificate(d.authority.Leaf.Raw)
}

// IsRotatingAuthority reports whether the manifest trusts two authorities.
func (d *Directory) IsRotatingAuthority() bool {
	set, err := parseAuthorities(manifestFile, d.encodeAuthorities())
	return err == nil && len(set.certificates) > 1
}

// AddAuthority creates the next authority, and saves a manifest and profiles that
// trust both. During a rotation it only writes the profiles again, unless the next authority's key is lost.
func (d *Directory) AddAuthority() error {
	if d.IsRotatingAuthority() && !d.isNextAuthorityLost() {
		return d.updateProfiles()
	}
	identity, err := createAuthority()
	if err != nil {
		return err
	}
	next, err := parseIdentity(identity)
	if err != nil {
		return err
	}
	if err := WriteSecret(filepath.Join(d.Path, nextAuthorityFile), identity); err != nil {
		return err
	}
	return d.saveAuthorities(d.authority.Leaf, next.Leaf)
}

// isNextAuthorityLost reports that the directory lacks the key of the next authority, which has not been promoted elsewhere.
func (d *Directory) isNextAuthorityLost() bool {
	set, err := parseAuthorities(manifestFile, d.encodeAuthorities())
	own := authoritySet{certificates: []*x509.Certificate{d.authority.Leaf}}
	return d.loadNextAuthority() == nil && err == nil && d.authority.Leaf.Equal(set.certificates[0]) && own.hasSigned(d.Manifest.encodeSignedPart(), d.Manifest.Signature)
}

// PromoteAuthority makes the next authority issue all further certificates and
// sign the manifest. It requires IsRotatingAuthority, and can be repeated.
func (d *Directory) PromoteAuthority() error {
	if d.isNewestAuthority(d.authority) {
		return nil
	}
	next := d.loadNextAuthority()
	if next == nil {
		return input.Errorf(d.Path, "neither %s nor %s is the newest authority of the manifest; use the newest cluster directory, or repeat `fenmark admin authority add`", nextAuthorityFile, authorityFile)
	}
	d.authority = next
	return RenameDurably(filepath.Join(d.Path, nextAuthorityFile), filepath.Join(d.Path, authorityFile))
}

// loadNextAuthority returns nil if the directory lacks the manifest's next authority, which a copy of it may have replaced.
func (d *Directory) loadNextAuthority() *tls.Certificate {
	if next, err := loadIdentity(filepath.Join(d.Path, nextAuthorityFile)); err == nil && d.isNewestAuthority(next) {
		return next
	}
	return nil
}

func (d *Directory) isNewestAuthority(authority *tls.Certificate) bool {
	return bytes.HasSuffix(d.encodeAuthorities(), encodeCertificate(authority.Leaf.Raw))
}

// checkAuthorityTrusted returns an error if the replicas would refuse what the directory signs.
func (d *Directory) checkAuthorityTrusted() error {
	if !bytes.Contains(d.encodeAuthorities(), encodeCertificate(d.authority.Leaf.Raw)) {
		return input.Errorf(filepath.Join(d.Path, authorityFile), "manifest version %d has retired this authority; use the newest cluster directory", d.Manifest.Version)
	}
	return nil
}

// RetireAuthority saves a manifest and profiles that trust only the promoted authority.
func (d *Directory) RetireAuthority() error { return d.saveAuthorities(d.authority.Leaf) }

func (d *Directory) saveAuthorities(certificates ...*x509.Certificate) error {
	d.Manifest.Authorities = ""
	for _, certificate := range certificates {
		d.Manifest.Authorities += string(encodeCertificate(certificate.Raw))
	}
	if err := d.Save(); err != nil {
		return err
	}
	return d.updateProfiles()
}
