package cluster

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

// The names in a cluster directory and in a replica directory.
const (
	authorityFile     = "authority.pem"
	nextAuthorityFile = "authority-next.pem"
	certificateFile   = "ca.crt"
	manifestFile      = "manifest.json"
	networkFile       = "network.json"
	configFile        = "config.json"
	identityFile      = "identity.pem"
	pepperFile        = "field.key"
	// stagedAdminFile holds the administrator's next token until a majority accepts it.
	stagedAdminFile = "admin-next.token"
	// takeoverAttemptFile names the survivors of a takeover until its outcome is known.
	takeoverAttemptFile = "interrupted-takeover.json"
	// takeoverFile holds the state of a takeover until the store has it.
	takeoverFile     = "takeover.state"
	stagingDirectory = "staging"
	historyDirectory = "history"
	dataDirectory    = "data"
)

// WriteSecret replaces the file at path atomically and durably. Only its owner
// can read the file and any directory created for it.
func WriteSecret(path string, data []byte) error {
	parent := filepath.Dir(path)
	if err := os.MkdirAll(parent, 0o700); err != nil {
		return err
	}
	err := renameio.WriteFile(path, data, 0o600, renameio.WithTempDir(parent), renameio.IgnoreUmask())
	if err != nil {
		return err
	}
	return syncDirectory(parent)
}

// RenameDurably renames a file or directory, and syncs the directory that it is in afterwards.
func RenameDurably(oldPath, newPath string) error {
	if err := os.Rename(oldPath, newPath); err != nil {
		return err
	}
	return syncDirectory(filepath.Dir(newPath))
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func encodeJSON(value any) []byte {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		panic(err)
	}
	return append(data, '\n')
}
