package client

import (
	"bytes"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"os"
)

// ProfileFormat is the value of Profile.Format.
const ProfileFormat = "fenmark-profile/1"

// Profile is the file that tells a client where a cluster is and who it is there.
type Profile struct {
	Format string `json:"format"`
	// Replicas holds each replica's API address as host:port, by index.
	Replicas []string `json:"replicas"`
	// CACertificate is the cluster's certificate authority, in PEM.
	CACertificate string `json:"ca_certificate"`
	Token         string `json:"token"`
	// CheckCertificate, if set, can reject a replica's certificate after the
	// usual verification, such as one that the caller knows to be revoked.
	CheckCertificate func(*x509.Certificate) error `json:"-"`
}

// LoadProfile reads the profile at path. An unknown field or format is an error.
func LoadProfile(path string) (*Profile, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	decoder := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(data, []byte("\ufeff"))))
	decoder.DisallowUnknownFields()
	profile := new(Profile)
	if err := decoder.Decode(profile); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if profile.Format != ProfileFormat {
		return nil, fmt.Errorf("%s: format is %q, expected %q", path, profile.Format, ProfileFormat)
	}
	return profile, nil
}

// ServerName returns the name in the certificate of the replica with that index.
func ServerName(replica int) string { return fmt.Sprintf("replica-%d.fenmark.internal", replica) }
