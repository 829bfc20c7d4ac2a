package cluster

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"strconv"
	"time"

	"fenmark.example/fenmark/api/client"
	"fenmark.example/fenmark/internal/util/input"
)

const (
	day                 = 24 * time.Hour
	authorityLifetime   = 20 * 365 * day
	certificateLifetime = 2 * 365 * day
	// expiryStagger shortens the lifetime for each replica index, so that certificates issued together expire apart.
	expiryStagger = 14 * day
	// clockAllowance backdates certificates for machines whose clocks are behind.
	clockAllowance = day
)

// createIdentity returns a new certificate and its private key, in PEM. With a
// nil issuer the certificate signs itself.
func createIdentity(template *x509.Certificate, lifetime time.Duration, issuer *tls.Certificate) ([]byte, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-clockAllowance), time.Now().Add(lifetime)
	if template.IsCA { // It must be able to issue valid certificates after a correction of the clock.
		template.NotBefore = time.Unix(0, 0)
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return nil, err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	return append(encodeCertificate(certificate), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})...), nil
}

func encodeCertificate(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}

func createAuthority() ([]byte, error) {
	return createIdentity(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "Fenmark cluster " + rand.Text()[:8]},
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
	}, authorityLifetime, nil)
}

// issueIdentity also names the host of apiAddress, which curl and browsers check.
// The serial number of its subject is manifestVersion, that of the last manifest which cannot list it.
func issueIdentity(authority *tls.Certificate, replica int, apiAddress string, manifestVersion uint64) (identity []byte, serial string, err error) {
	host, _, err := net.SplitHostPort(apiAddress)
	if err != nil {
		return nil, "", err
	}
	if now := time.Now(); now.After(authority.Leaf.NotAfter) {
		return nil, "", fmt.Errorf("the certificate authority expired on %s, and this machine's date is %s: correct "+
			"the clock, or rotate the authority",
			authority.Leaf.NotAfter.Format(time.DateOnly), now.Format(time.DateOnly))
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: client.ServerName(replica), SerialNumber: strconv.FormatUint(manifestVersion, 10)},
		DNSNames:    []string{client.ServerName(replica)},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	if ip := net.ParseIP(host); ip != nil {
		template.IPAddresses = []net.IP{ip}
	} else {
		template.DNSNames = append(template.DNSNames, host)
	}
	lifetime := min(certificateLifetime-time.Duration(replica)*expiryStagger, time.Until(authority.Leaf.NotAfter))
	if identity, err = createIdentity(template, lifetime, authority); err != nil {
		return nil, "", err
	}
	parsed, err := parseIdentity(identity)
	if err != nil {
		return nil, "", err
	}
	return identity, FormatSerial(parsed.Leaf), nil
}

// parseIdentity parses a certificate and its private key from one PEM document.
func parseIdentity(identity []byte) (*tls.Certificate, error) {
	certificate, err := tls.X509KeyPair(identity, identity)
	if err != nil {
		return nil, err
	}
	return &certificate, nil
}

func loadIdentity(path string) (*tls.Certificate, error) {
	certificate, err := tls.LoadX509KeyPair(path, path)
	if err != nil {
		return nil, input.Errorf(path, "%v", err)
	}
	return &certificate, nil
}

// FormatSerial returns the serial number of certificate as a manifest lists it.
func FormatSerial(certificate *x509.Certificate) string { return certificate.SerialNumber.Text(16) }
