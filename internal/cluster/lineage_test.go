package cluster

import (
	"errors"
	"os"
	"testing"

	"fenmark.example/fenmark/internal/fieldlink"
)

// createFirstFormatDirectory returns a directory whose manifest has firstManifestFormat and that version.
func createFirstFormatDirectory(t *testing.T, authority []byte, version uint64) *Directory {
	identity, err := parseIdentity(authority)
	if err != nil {
		t.Fatal(err)
	}
	d := &Directory{Path: t.TempDir(), authority: identity, Manifest: &Manifest{
		Format: firstManifestFormat, Version: version, FieldKeys: fieldlink.NewKeyring(createFieldSecret()),
	}}
	err = errors.Join(d.Manifest.sign(identity), storeManifest(d.Path, d.Manifest), WriteSecret(d.Path+"/"+certificateFile, d.encodeAuthorities()), d.loadManifest())
	if err != nil {
		t.Fatal(err)
	}
	return d
}

func TestManifestsOfTheFirstFormatAreOrderedOnlyUpToTheUpgrade(t *testing.T) {
	authority, err := createAuthority()
	if err != nil {
		t.Fatal(err)
	}
	current, stale := createFirstFormatDirectory(t, authority, 5), createFirstFormatDirectory(t, authority, 3)
	version5, version3 := *current.Manifest, *stale.Manifest
	if err := errors.Join(current.Save(), stale.Save(), stale.Save(), stale.Save(), stale.Save()); err != nil {
		t.Fatal(err)
	}
	version9 := createFirstFormatDirectory(t, authority, 9).Manifest
	for _, c := range []struct {
		name            string
		next, installed *Manifest
		expected        bool
	}{
		{"a higher version before the upgrade", &version5, &version3, true},
		{"a lower version before the upgrade", &version3, &version5, false},
		{"the first change after the upgrade", current.Manifest, &version5, true},
		{"the same, at a replica that had missed changes", current.Manifest, &version3, true},
		{"repeated changes of an older copy", stale.Manifest, &version5, false},
		{"the same, after a change", stale.Manifest, current.Manifest, false},
		{"a higher version of the first format, after a change", version9, current.Manifest, false},
	} {
		if actual := c.next.Includes(c.installed); actual != c.expected {
			t.Errorf("%s: Includes is %v, expected %v", c.name, actual, c.expected)
		}
	}
}

// A higher version of the first format may come from an older copy, with a token that the replicas have revoked.
func TestStagedChangeOfTheFirstFormatIsNotDelivered(t *testing.T) {
	authority, err := createAuthority()
	if err != nil {
		t.Fatal(err)
	}
	inForce, staged := createFirstFormatDirectory(t, authority, 5).Manifest, createFirstFormatDirectory(t, authority, 6)
	held := []*Manifest{inForce, inForce, nil}
	if err := staged.Reconcile(held, false); !errors.Is(err, ErrDiverged) {
		t.Errorf("the error is %v, expected %v", err, ErrDiverged)
	}
	held[1], held[2] = staged.Manifest, staged.Manifest
	if err := staged.Reconcile(held, false); err != nil {
		t.Errorf("with the change at a majority: %v", err)
	}
}

// createDirectoryCopies returns two directories with one authority and manifest.
func createDirectoryCopies(t *testing.T) (first, second *Directory) {
	authority, err := createAuthority()
	if err != nil {
		t.Fatal(err)
	}
	first, second = createFirstFormatDirectory(t, authority, 1), createFirstFormatDirectory(t, authority, 1)
	if err := errors.Join(first.Save(), second.AdoptManifest(first.Manifest),
		WriteSecret(second.Path+"/"+authorityFile, authority)); err != nil {
		t.Fatal(err)
	}
	return first, second
}

func TestLoggedManifestOutranksAMajorityThatLacksIt(t *testing.T) {
	current, older := createDirectoryCopies(t)
	older.createToken("revoked", "operator")
	if err := errors.Join(current.Save(), older.Save()); err != nil {
		t.Fatal(err)
	}
	logged, diverged := *current.Manifest, *older.Manifest
	held := []*Manifest{&logged, &diverged, &diverged}
	if err := older.Reconcile(held, false, logged.computeDigest()); !errors.Is(err, ErrDiverged) {
		t.Errorf("the older copy's error is %v, expected %v", err, ErrDiverged)
	}
	for _, d := range []*Directory{current, older} {
		if err := d.Reconcile(held, d == older, logged.computeDigest()); err != nil || len(d.Manifest.Tokens) > 0 || !d.Manifest.Includes(&diverged) {
			t.Errorf("the error is %v and the tokens are %v, expected a successor of all three with no token", err, d.Manifest.Tokens)
		}
	}
}

func TestCopyWithoutTheNextAuthorityReplacesIt(t *testing.T) {
	lost, safe := createDirectoryCopies(t)
	if err := errors.Join(lost.AddAuthority(), safe.AdoptManifest(lost.Manifest), safe.AddAuthority(),
		safe.PromoteAuthority()); err != nil {
		t.Error(err)
	}
}

func TestReplacedNextAuthorityIsNotPromoted(t *testing.T) {
	first, second := createDirectoryCopies(t)
	if err := errors.Join(second.AddAuthority(), first.AdoptManifest(second.Manifest), first.AddAuthority(),
		second.AdoptManifest(first.Manifest)); err != nil {
		t.Fatal(err)
	}
	if second.PromoteAuthority() == nil {
		t.Error("an authority that the manifest does not trust was promoted")
	}
	reopened, err := Open(second.Path)
	if err != nil || !reopened.authority.Leaf.Equal(first.authority.Leaf) {
		t.Fatalf("the error is %v, expected none and the trusted authority", err)
	}
	if err := errors.Join(reopened.AddAuthority(), reopened.PromoteAuthority(), reopened.RetireAuthority()); err != nil {
		t.Error(err)
	}
}

func TestCopySignsWithNoRetiredAuthority(t *testing.T) {
	current, older := createDirectoryCopies(t)
	if err := errors.Join(current.AddAuthority(), current.PromoteAuthority(), current.RetireAuthority(),
		older.AdoptManifest(current.Manifest)); err != nil {
		t.Fatal(err)
	}
	if older.Save() == nil {
		t.Fatal("a copy from before the rotation signed the manifest")
	}
	// A copy from during the rotation has the key in force as its next one.
	if err := errors.Join(os.Link(current.Path+"/"+authorityFile, older.Path+"/"+nextAuthorityFile), older.loadManifest(), older.Save(), older.loadManifest()); err != nil {
		t.Error(err)
	}
}

// createReplica returns replica 0, with the manifest of d.
func createReplica(t *testing.T, d *Directory) *Replica {
	authorities, err := loadAuthorities(d.Path)
	if err != nil {
		t.Fatal(err)
	}
	r := &Replica{Path: t.TempDir(), Config: &Config{}}
	r.authorities.Store(authorities)
	r.manifest.Store(new(*d.Manifest))
	return r
}

func TestReplicaTakesAHigherVersionOfTheFirstFormatOnlyFromAPeer(t *testing.T) {
	authority, err := createAuthority()
	if err != nil {
		t.Fatal(err)
	}
	r, data := createReplica(t, createFirstFormatDirectory(t, authority, 3)), createFirstFormatDirectory(t, authority, 4).Manifest.Marshal()
	if _, err := r.InstallManifest(data); !errors.Is(err, ErrOldManifest) {
		t.Errorf("the error is %v, expected %v", err, ErrOldManifest)
	}
	if isChanged, err := r.InstallPeerManifest(data); !isChanged || err != nil {
		t.Errorf("the peer's manifest was not installed: %v", err)
	}
}

func TestFailedChangeInABareMajorityBlocksNothing(t *testing.T) {
	current, failed := createDirectoryCopies(t)
	current.Manifest.Replicas, failed.Manifest.Replicas = make([]Member, 3), make([]Member, 3)
	failed.createToken("ana", "operator")
	if err := errors.Join(current.Save(), failed.Save()); err != nil {
		t.Fatal(err)
	}
	intact, diverged := createReplica(t, current), createReplica(t, failed)
	for r, peer := range map[*Replica]*Replica{intact: diverged, diverged: intact} {
		r.ObservePeerManifest(2, peer.Manifest().Marshal())
		r.ObserveLoggedManifest(current.savedDigest, true)
		_, agreement := r.GetAgreement()
		if err := r.CheckManifestInForce(); (err != nil) != (r == diverged) || (agreement.PeersAhead != 0) != (r == diverged) || agreement.IsOnMajority {
			t.Errorf("diverged %t: the error is %v, and the agreement %+v", r == diverged, err, agreement)
		}
	}
	err := current.Reconcile([]*Manifest{diverged.Manifest(), nil, intact.Manifest()}, false, current.savedDigest)
	if err != nil || len(current.Manifest.Tokens) > 0 || !current.Manifest.Includes(failed.Manifest) {
		t.Errorf("the error is %v and the tokens are %v, expected a successor of both with no token", err, current.Manifest.Tokens)
	}
}
