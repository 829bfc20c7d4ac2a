//go:build planted

package execute_test

import (
	"testing"

	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/util/planted"
)

func TestPlantedInDoubtAsOpenIsCaught(t *testing.T) {
	defer planted.Activate("")
	planted.Activate(planted.InDoubtAsOpen)
	if err := leadertest.CheckSecondSupply(t); err != nil {
		t.Errorf("another rule refuses the close, and so hides the bug: %v", err)
	}
}
