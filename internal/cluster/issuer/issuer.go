// Package issuer verifies who issued a replica's certificate, whatever the time.
//
// It is for the holders of the manifest, which lists the accepted certificates. For
// them a validity period adds no protection, and would let a missed renewal or a
// wrong wall clock stop restoration and lock the administrator out.
package issuer

import (
	"crypto/tls"
	"crypto/x509"
	"time"
)

// VerifyCertificate checks that one of roots issued certificate, and for serverName unless that is empty.
func VerifyCertificate(certificate *x509.Certificate, roots *x509.CertPool, serverName string) error {
	_, err := certificate.Verify(x509.VerifyOptions{Roots: roots, DNSName: serverName, CurrentTime: certificate.NotBefore})
	return err
}

// IgnoreValidityPeriod makes config require a certificate from the other end, and verify
// it with VerifyCertificate, for its RootCAs and ServerName. It returns config.
func IgnoreValidityPeriod(config *tls.Config) *tls.Config {
	return verifyAtTime(config, func(certificate *x509.Certificate) time.Time { return certificate.NotBefore })
}

// IgnoreValidityStart is IgnoreValidityPeriod for a client without the manifest, which must refuse an expired
// certificate. One whose period has not begun shows only that the issuer's clock was ahead, or that this one is behind.
func IgnoreValidityStart(config *tls.Config) *tls.Config {
	return verifyAtTime(config, func(certificate *x509.Certificate) time.Time {
		if now := time.Now(); now.After(certificate.NotBefore) {
			return now
		}
		return certificate.NotBefore
	})
}

func verifyAtTime(config *tls.Config, chooseTime func(*x509.Certificate) time.Time) *tls.Config {
	roots, serverName, verifyFurther := config.RootCAs, config.ServerName, config.VerifyConnection
	config.InsecureSkipVerify, config.ClientAuth = true, tls.RequireAnyClientCert
	config.VerifyConnection = func(state tls.ConnectionState) error {
		certificate := state.PeerCertificates[0]
		options := x509.VerifyOptions{Roots: roots, DNSName: serverName, CurrentTime: chooseTime(certificate)}
		if _, err := certificate.Verify(options); err != nil {
			return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
		}
		if verifyFurther == nil {
			return nil
		}
		return verifyFurther(state)
	}
	return config
}
