package launch

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// failureFileName keeps a host's first failure of the run itself across a power cut.
const failureFileName = "failure.txt"

func saveFailure(stateDirectory string, failure error) error {
	path := filepath.Join(stateDirectory, failureFileName)
	return errors.Join(os.MkdirAll(stateDirectory, 0o700), os.WriteFile(path, []byte(failure.Error()), 0o600), syncPath(path), syncPath(stateDirectory))
}

// loadFailure returns the saved failure, the error of reading it, or nil if there is none.
func loadFailure(stateDirectory string) error {
	text, err := os.ReadFile(filepath.Join(stateDirectory, failureFileName))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	}
	return fmt.Errorf("before this host rejoined: %s", text)
}
