package cluster

import (
	"crypto/tls"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"fenmark.example/fenmark/api/client"
	"fenmark.example/fenmark/internal/input"
)

const (
	// RenewalPeriod is how long before its expiry a certificate is renewed.
	RenewalPeriod = certificateLifetime / 2
	// ExpiryWarningPeriod is how long before its expiry a certificate raises an alarm.
	ExpiryWarningPeriod = 90 * day
)

// RecordPeerCertificate notes the expiry of a verified peer's certificate. It is a
// tls.Config.VerifyConnection that always returns nil.
func (r *Replica) RecordPeerCertificate(state tls.ConnectionState) error {
	r.peerExpiries.Store(FormatSerial(state.PeerCertificates[0]), state.PeerCertificates[0].NotAfter)
	return nil
}

// GetCertificateExpiry returns when the certificate of the replica with that index
// expires. isKnown is false for a peer that has not presented an accepted one.
func (r *Replica) GetCertificateExpiry(index int) (expiry time.Time, isKnown bool) {
	if index == r.Config.Index {
		return r.Identity().Leaf.NotAfter, true
	}
	for _, serial := range r.Manifest().Replicas[index].Certificates {
		if recorded, exists := r.peerExpiries.Load(serial); exists {
			expiry, isKnown = recorded.(time.Time), true
		}
	}
	return expiry, isKnown
}

// CheckAuthorityExpiry returns an error if the authority cannot issue a certificate that outlasts RenewalPeriod.
func (d *Directory) CheckAuthorityExpiry() error {
	if expiry := d.authority.Leaf.NotAfter; time.Until(expiry) < RenewalPeriod {
		return fmt.Errorf("the certificate authority is valid only until %s: rotate it, starting with `fenmark admin authority add`", expiry.Format(time.DateOnly))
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
