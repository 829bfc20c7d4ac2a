package server

import (
	"testing"

	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/supervisor"
)

// Real processes start from the cluster's defaults, and the simulation from the supervisor's.
func TestDefaultSettingsAgree(t *testing.T) {
	if actual, expected := convertSettings(cluster.DefaultSettings()), supervisor.DefaultSettings(); actual != expected {
		t.Errorf("converted defaults = %+v, expected %+v", actual, expected)
	}
}
