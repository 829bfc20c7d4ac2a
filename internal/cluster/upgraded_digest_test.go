package cluster

import (
	"errors"
	"testing"

	"fenmark.example/fenmark/internal/knownbug"
)

// While a replica is down, `admin sync` waits until the log names the reconciled manifest's digest.
func TestSyncOfAFirstFormatManifestHasADigestToLog(t *testing.T) {
	authority, err := createAuthority()
	if err != nil {
		t.Fatal(err)
	}
	d := createFirstFormatDirectory(t, authority, 1)
	installed := *d.Manifest
	if err := d.Reconcile([]*Manifest{&installed, &installed, nil}, false); err != nil {
		t.Fatal(err)
	}
	knownbug.ExpectFailure(t, "upgraded-manifest-never-secured", func() error {
		if len(d.Manifest.ListDigests()) == 0 {
			return errors.New("the manifest has no digest that a leader can log")
		}
		return nil
	})
}
