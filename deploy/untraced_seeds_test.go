package deploy_test

import (
	"errors"
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/knownbug"
)

// TestUntracedSeeds plays the seeds of journal/untraced-seeds.md, each with the kind of its failure.
func TestUntracedSeeds(t *testing.T) {
	t.Parallel()
	for seed, kind := range map[string]string{
		"600018359": "wrong_estimate",
		"600059135": "wrong_estimate",
		"600094875": "wrong_estimate",
		"600139276": "wrong_estimate",
		"600142865": "wrong_estimate",
		"600172796": "wrong_estimate",
		"600183254": "wrong_estimate",
	} {
		t.Run(seed, func(t *testing.T) {
			knownbug.ExpectFailure(t, "untraced-seeds", func() error {
				output, _ := newDeployment(t, "up/cluster").tryScript("fenmark fuzz --seeds 1 --shrink 0 --seed " + seed)
				if strings.Contains(output, "1 x "+kind) {
					return errors.New(output)
				}
				return nil
			})
		})
	}
}
