package soak

import (
	"os/exec"
	"path/filepath"
	"testing"
)

// TestShortSoak runs the command as a user would. Seed 1 draws kills, pauses and a lost disk within the duration.
func TestShortSoak(t *testing.T) {
	binaryDirectory, outputDirectory := t.TempDir(), t.TempDir()
	if output, err := exec.Command("go", "build", "-o", binaryDirectory, "../../../cmd/...").CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	for _, arguments := range [][]string{
		{"soak", "--duration", "30s", "--feeders", "100", "--seed", "1", "--out", outputDirectory},
		{"audit", outputDirectory},
	} {
		output, err := exec.CommandContext(t.Context(), filepath.Join(binaryDirectory, "fenmark"), arguments...).CombinedOutput()
		if err != nil {
			t.Fatalf("fenmark %v: %v\n%s", arguments, err, output)
		}
		t.Logf("%s", output)
	}
}
