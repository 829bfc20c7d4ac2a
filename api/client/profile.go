package client

import (
	"crypto/x509"
	"fmt"
	"net"
	"os"
	"strings"
	"unicode"

	"fenmark.example/fenmark/internal/util/input"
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
	// AcceptsExpired ignores the validity period of a replica's certificate. It is for
	// a caller whose CheckCertificate knows which certificates are still accepted.
	AcceptsExpired bool `json:"-"`
}

// LoadProfile reads the profile at path. The error lists all of its problems.
func LoadProfile(path string) (*Profile, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	profile, problems := new(Profile), &input.Error{File: path}
	if problems.DecodeJSON(data, profile) {
		profile.Token = strings.TrimSpace(profile.Token)
		profile.check(problems)
	}
	if err := problems.Err(); err != nil {
		return nil, err
	}
	return profile, nil
}

func (p *Profile) check(problems *input.Error) {
	if p.Format != ProfileFormat {
		problems.Addf("format is %q, expected %q", p.Format, ProfileFormat)
	}
	for index, address := range p.Replicas {
		if address == "" { // A takeover has removed that replica.
			continue
		}
		if _, port, err := net.SplitHostPort(address); err != nil || port == "" || strings.ContainsAny(address, "/ ") {
			problems.Addf("replicas[%d] is %q, expected HOST:PORT", index, address)
		}
	}
	if p.Token == "" || strings.ContainsFunc(p.Token, unicode.IsSpace) {
		problems.Addf("token is missing or contains white space")
	}
}

// ServerName returns the name in the certificate of the replica with that index.
func ServerName(replica int) string { return fmt.Sprintf("replica-%d.fenmark.internal", replica) }
