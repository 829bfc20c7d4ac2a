// Package exitstatus defines the exit statuses of the programs other than fenmark, which has the same.
package exitstatus

import (
	"fmt"
	"os"
	"path/filepath"
)

// The statuses of a program that fails.
const (
	// BadInput is an invalid flag or file, which a restart does not fix.
	BadInput = 2
	Failure  = 3
)

// ExitOnError prints err after the program's name and exits with status, unless err is nil.
func ExitOnError(status int, err error) {
	if err != nil {
		fmt.Fprintf(os.Stderr, "%s: %v\n", filepath.Base(os.Args[0]), err)
		os.Exit(status)
	}
}
