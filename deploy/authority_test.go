package deploy_test

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// redateAuthority gives the certificate authority of a cluster directory the validity period of one
// created at createdAt, in every file that holds it. Its key stays, so all that it signed remains valid.
func redateAuthority(t *testing.T, directory string, createdAt time.Time) {
	path := filepath.Join(directory, "authority.pem")
	authority, err := tls.LoadX509KeyPair(path, path)
	check(t, err)
	template := *authority.Leaf
	template.NotBefore, template.NotAfter = createdAt.AddDate(0, 0, -2), createdAt.AddDate(20, 0, 0)
	redated, err := x509.CreateCertificate(rand.Reader, &template, &template, template.PublicKey, authority.PrivateKey)
	check(t, err)
	before := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: authority.Leaf.Raw})
	after := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: redated})
	check(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		check(t, err)
		data = bytes.ReplaceAll(data, fmt.Appendf(nil, "%q", before), fmt.Appendf(nil, "%q", after))
		return os.WriteFile(path, bytes.ReplaceAll(data, before, after), 0o600)
	}))
}
