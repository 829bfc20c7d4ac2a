package client_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"fenmark.example/fenmark/api/client"
	"fenmark.example/fenmark/internal/cluster/clustertest"
)

const profileText = `{"format": "fenmark-profile/1", "replicas": ["127.0.0.1:7420"], "token": "secret"}`

func loadProfileText(t *testing.T, text string) (*client.Profile, error) {
	path := filepath.Join(t.TempDir(), "profile.json")
	clustertest.Check(t, os.WriteFile(path, []byte(text), 0o600))
	return client.LoadProfile(path)
}

func TestProfileIsReadAsUsersSaveIt(t *testing.T) {
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(profileText)
	clustertest.Check(t, err)
	for _, text := range []string{utf16, "\ufeff// mine\r\n" + profileText, strings.Replace(profileText, "secret", ` secret\r\n`, 1)} {
		if profile, err := loadProfileText(t, text); err != nil || profile.Token != "secret" {
			t.Errorf("%q gives %+v and error %v, expected the token", text, profile, err)
		}
	}
}

func TestProfileErrorListsEveryProblem(t *testing.T) {
	_, err := loadProfileText(t, strings.NewReplacer("127.", "https://127.", "token", "tokn").Replace(profileText))
	for _, fragment := range []string{"profile.json", "replicas[0]", `"tokn"`, "token is missing"} {
		if err == nil || !strings.Contains(err.Error(), fragment) {
			t.Errorf("error is %v, expected it to contain %q", err, fragment)
		}
	}
}
