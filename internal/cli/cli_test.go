package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestIntegersAreDecimal(t *testing.T) {
	generateNetwork := func(seed, feederCount string) (output string, status int) {
		var text strings.Builder
		path := filepath.Join(t.TempDir(), "network.json")
		arguments := []string{"generate", "network", "--seed", seed, "--feeders", feederCount, "--output", path}
		status = Run(t.Context(), arguments, &Console{Out: &text, Err: &text})
		if network, err := os.ReadFile(path); err == nil {
			return string(network), status
		}
		return text.String(), status
	}
	expected, status := generateNetwork("10", "10")
	if status != exitSuccess {
		t.Fatalf("the status is %d: %s", status, expected)
	}
	for _, values := range [][2]string{{"010", "10"}, {"10", "010"}} {
		if actual, _ := generateNetwork(values[0], values[1]); actual != expected {
			t.Errorf("--seed %s --feeders %s gives another network than 10 for both", values[0], values[1])
		}
	}
	if output, status := generateNetwork("0x10", "10"); status != exitBadInput || !strings.Contains(output, "decimal") {
		t.Errorf("a hexadecimal seed gives status %d, expected %d and a message on decimals", status, exitBadInput)
	}
}

func TestDiscardOfMeasuredLoadNeedsForecastSteps(t *testing.T) {
	var text strings.Builder
	arguments := []string{"forecast", "--discard-measured", "--profile", filepath.Join(t.TempDir(), "absent.json")}
	status := Run(t.Context(), arguments, &Console{Out: &text, Err: &text})
	if status != exitBadInput || !strings.Contains(text.String(), "--discard-measured needs the steps") {
		t.Errorf("the status is %d, expected %d and a request for steps: %s", status, exitBadInput, &text)
	}
}
