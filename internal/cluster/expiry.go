package cluster

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"fenmark.example/fenmark/api/client"
	"fenmark.example/fenmark/internal/util/input"
)

const (
	// RenewalPeriod is how long before its expiry a certificate is renewed.
	RenewalPeriod = certificateLifetime / 2
	// ExpiryWarningPeriod is how long before its expiry a certificate raises an alarm.
	ExpiryWarningPeriod = 90 * day
)

// RecordPeerCertificate notes a verified peer's certificate. It is a
// tls.Config.VerifyConnection that always returns nil.
func (r *Replica) RecordPeerCertificate(state tls.ConnectionState) error {
	r.peerCertificates.Store(FormatSerial(state.PeerCertificates[0]), state.PeerCertificates[0])
	return nil
}

// GetCertificate returns the certificate of the replica with that index,
// or nil for a peer that has not presented an accepted one.
func (r *Replica) GetCertificate(index int) (certificate *x509.Certificate) {
	if index == r.Config.Index {
		return r.Identity().Leaf
	}
	for _, serial := range r.Manifest().Replicas[index].Certificates {
		if recorded, exists := r.peerCertificates.Load(serial); exists {
			certificate = recorded.(*x509.Certificate)
		}
	}
	return certificate
}

// IsRenewalDue reports that a certificate with this validity period expires within RenewalPeriod, or is not valid yet.
func IsRenewalDue(start, expiry time.Time) bool {
	return time.Until(expiry) <= RenewalPeriod || time.Until(start) > 0
}

// checkValidityPeriod refuses a new certificate that browsers with this machine's clock would refuse.
func checkValidityPeriod(certificate *x509.Certificate) error {
	if now := time.Now(); now.Before(certificate.NotBefore) || now.After(certificate.NotAfter) {
		return fmt.Errorf("the certificate is valid from %s to %s, and the replica's date is %s: correct "+
			"the clock that is wrong",
			certificate.NotBefore.Format(time.DateOnly), certificate.NotAfter.Format(time.DateOnly),
			now.Format(time.DateOnly))
	}
	return nil
}

// CheckAuthorityValidity returns an error if the authority cannot issue a certificate that outlasts RenewalPeriod.
func (d *Directory) CheckAuthorityValidity() error {
	if authority := d.authority.Leaf; IsRenewalDue(authority.NotBefore, authority.NotAfter) {
		return fmt.Errorf("the certificate authority is valid only from %s until %s: if this machine's clock is "+
			"right, rotate it, starting with `fenmark admin authority add`", authority.NotBefore.Format(time.DateOnly),
			authority.NotAfter.Format(time.DateOnly))
	}
	return nil
}

// WriteCredentials gives a stopped replica a new certificate in place of its earlier
// ones, saves the manifest, and writes the replica's credential files to outputDirectory.
func (d *Directory) WriteCredentials(index int, outputDirectory string) error {
	identityPath := filepath.Join(outputDirectory, identityFile)
	if existing, err := loadIdentity(identityPath); err == nil && existing.Leaf.Subject.CommonName != client.ServerName(index) {
		return input.Errorf(identityPath, "the certificate is for %s, expected %s", existing.Leaf.Subject.CommonName, client.ServerName(index))
	}
	if err := d.includeStoredManifest(filepath.Join(outputDirectory, manifestFile)); err != nil {
		return err
	}
	identity, err := d.AddCertificate(index)
	if err != nil {
		return err
	}
	// This comes first, so that an unwritable outputDirectory revokes nothing.
	if err := WriteSecret(filepath.Join(outputDirectory, certificateFile), d.encodeAuthorities()); err != nil {
		return err
	}
	d.RevokeOlderCertificates(index)
	if err := d.Save(); err != nil {
		return err
	}
	return errors.Join(WriteSecret(filepath.Join(outputDirectory, manifestFile), d.Manifest.Marshal()), WriteSecret(identityPath, identity))
}
