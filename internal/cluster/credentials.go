package cluster

import (
	"crypto/rand"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"

	"fenmark.example/fenmark/api/client"
	"fenmark.example/fenmark/internal/util/input"
)

// namePattern keeps a token's name usable as a file name.
var namePattern = regexp.MustCompile(`^[\pL\pN][\pL\pN ._@'-]{0,63}$`)

const nameSyntax = "1 to 64 letters, digits, spaces and ._@'- that start with a letter or digit"

// ProfilePath returns the path of the profile that AddToken wrote last for name.
func (d *Directory) ProfilePath(name string) string {
	return filepath.Join(d.Path, "profiles", name+".json")
}

// AddToken adds a token to the manifest, and writes its profile to ProfilePath.
// role is a key of Roles. Call Save afterwards. A further token named AdminName is only staged,
// since the present one must deliver the manifest: see LoadStagedAdminToken.
func (d *Directory) AddToken(name, role string) error {
	if !namePattern.MatchString(name) {
		return input.Errorf("token", "name is %q, expected %s", name, nameSyntax)
	}
	if _, ok := Roles[role]; !ok {
		return input.Errorf("token", "role is %q, expected viewer, operator or administrator", role)
	}
	if name == AdminName && role != "administrator" {
		return input.Errorf("token", "role is %q, and the name %q needs the role administrator", role, name)
	}
	isStaged := name == AdminName && len(d.Manifest.Tokens) > 0
	profile := d.createToken(name, role)
	if isStaged {
		return WriteSecret(filepath.Join(d.Path, stagedAdminFile), []byte(profile.Token))
	}
	return WriteSecret(d.ProfilePath(name), encodeJSON(profile))
}

// LoadStagedAdminToken returns the token that AddToken staged, if the manifest has it, or else "".
func (d *Directory) LoadStagedAdminToken() (string, error) {
	token, err := os.ReadFile(filepath.Join(d.Path, stagedAdminFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	if _, exists := d.Manifest.FindToken(string(token)); !exists {
		return "", nil
	}
	return string(token), nil
}

// ActivateAdminToken writes the staged token to the profile AdminName.
func (d *Directory) ActivateAdminToken(token string) error {
	if err := WriteSecret(d.ProfilePath(AdminName), encodeJSON(d.buildProfile(token))); err != nil {
		return err
	}
	return os.Remove(filepath.Join(d.Path, stagedAdminFile))
}

// RevokeTokens removes the tokens of a name from the manifest, except for the
// newest if keepNewest is set. Call Save afterwards.
func (d *Directory) RevokeTokens(name string, keepNewest bool) error {
	if name == AdminName && !keepNewest {
		return input.Errorf("token", "administration needs a token named %q: add a new one, then revoke with --keep-newest", name)
	}
	var newest Token
	for _, token := range d.Manifest.Tokens {
		if token.Name == name {
			newest = token
		}
	}
	if newest == (Token{}) {
		return input.Errorf("token", "no token has the name %q", name)
	}
	if name == AdminName {
		profile, err := client.LoadProfile(d.ProfilePath(AdminName))
		if err != nil {
			return err
		}
		if hashToken(profile.Token) != newest.SHA256 {
			return input.Errorf("token", "the newest token named %q is not this directory's own token, which would be revoked; add a token of that name first", name)
		}
	}
	d.Manifest.Tokens = slices.DeleteFunc(d.Manifest.Tokens, func(token Token) bool {
		return token.Name == name && (!keepNewest || token != newest)
	})
	return nil
}

// resetTokens replaces all tokens with a new one named AdminName, and saves the manifest.
func (d *Directory) resetTokens() error {
	d.Manifest.Tokens = nil
	if err := d.AddToken(AdminName, "administrator"); err != nil {
		return err
	}
	return d.Save()
}

// replaceRevokedAdminToken gives the profile AdminName a new token if the manifest, which may be a replica's newer one, lacks its own. Call Save afterwards.
func (d *Directory) replaceRevokedAdminToken() error {
	profile, err := client.LoadProfile(d.ProfilePath(AdminName))
	if err != nil {
		return err
	}
	if _, exists := d.Manifest.FindToken(profile.Token); exists {
		return nil
	}
	return WriteSecret(d.ProfilePath(AdminName), encodeJSON(d.createToken(AdminName, "administrator")))
}

// createToken adds a new token to the manifest, and returns its profile.
func (d *Directory) createToken(name, role string) *client.Profile {
	profile := d.buildProfile("fenmark_" + rand.Text())
	d.Manifest.Tokens = append(d.Manifest.Tokens, Token{Name: name, Role: role, SHA256: hashToken(profile.Token)})
	return profile
}

// CheckCertificate returns an error if the manifest does not accept certificate, unless a later manifest introduced it.
// An older copy of the directory could otherwise never read the manifest in force.
func (d *Directory) CheckCertificate(certificate *x509.Certificate) error {
	issuedAfter, err := strconv.ParseUint(certificate.Subject.SerialNumber, 10, 64)
	if _, ok := d.Manifest.FindReplica(certificate); !ok && (err != nil || issuedAfter < d.Manifest.Version) {
		return fmt.Errorf("certificate %s is revoked, or this directory's manifest.json is not the one in force; in that case, replace it with a running replica's", FormatSerial(certificate))
	}
	return nil
}

// buildProfile returns a profile with the manifest's addresses and token.
func (d *Directory) buildProfile(token string) *client.Profile {
	return &client.Profile{
		Format: client.ProfileFormat, Replicas: d.Manifest.ListAPIAddresses(),
		CACertificate: string(d.encodeAuthorities()), Token: token,
	}
}

// ListAPIAddresses returns the address of each replica by index, and "" for a removed one.
func (m *Manifest) ListAPIAddresses() (addresses []string) {
	for _, member := range m.Replicas {
		if member.Removed {
			member.Endpoints.API = ""
		}
		addresses = append(addresses, member.Endpoints.API)
	}
	return addresses
}

// updateProfiles writes the manifest's addresses to the profiles that are still
// in the directory.
func (d *Directory) updateProfiles() error {
	for _, token := range d.Manifest.Tokens {
		profile, err := client.LoadProfile(d.ProfilePath(token.Name))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err != nil {
			return err
		}
		if err := WriteSecret(d.ProfilePath(token.Name), encodeJSON(d.buildProfile(profile.Token))); err != nil {
			return err
		}
	}
	return nil
}

// AddCertificate adds a new certificate of a replica to the manifest, and
// returns it with its key, in PEM. Call Save afterwards.
func (d *Directory) AddCertificate(index int) ([]byte, error) {
	if err := d.Manifest.checkReplicaIndex(index); err != nil {
		return nil, input.Errorf(d.Path, "%v", err)
	}
	member := &d.Manifest.Replicas[index]
	identity, serial, err := issueIdentity(d.authority, index, member.Endpoints.API, d.Manifest.Version)
	if err != nil {
		return nil, err
	}
	member.Certificates = append(member.Certificates, serial)
	return identity, nil
}

// RevokeOlderCertificates keeps only a replica's newest certificate in the manifest,
// and returns its serial number. Call Save afterwards.
func (d *Directory) RevokeOlderCertificates(index int) string {
	member := &d.Manifest.Replicas[index]
	member.Certificates = member.Certificates[len(member.Certificates)-1:]
	return member.Certificates[0]
}

// AddFieldGeneration adds a generation of field keys to the manifest, and
// returns its number. Call Save afterwards.
func (d *Directory) AddFieldGeneration() uint32 {
	return d.Manifest.FieldKeys.AddGeneration(createFieldSecret())
}
