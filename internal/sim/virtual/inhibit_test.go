package virtual

import (
	"fmt"
	"slices"
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// Switch s2 is restricted, every replica dies, and its controller returns on a disk from
// before the restriction. A fault beside it must open it only if the restriction had ended.
func TestOldDiskDoesNotRestoreRevokedGrant(t *testing.T) {
	const seedCount = 6
	model, err := grid.Load("testdata/rollback/network.json")
	if err != nil {
		t.Fatal(err)
	}
	const disable = `{"at_s": 1, "type": "operator", "action": "set_mode", "feeder": "f1", "mode": "disabled"}`
	for name, c := range map[string]struct {
		events         string
		isOpenExpected bool
	}{
		"tag":        {`{"at_s": 1, "type": "operator", "action": "tag_switch", "switches": ["s2"]}`, false},
		"mode":       {disable, false},
		"ended mode": {disable + `, {"at_s": 6, "type": "operator", "action": "set_mode", "feeder": "f1", "mode": "automatic"}`, true},
	} {
		t.Run(name, func(t *testing.T) {
			played, err := scenario.Parse(name, fmt.Appendf(nil, `{"format": "fenmark-scenario/1", "duration_s": 25, "events": [%s,
				{"at_s": 12, "type": "replica_kill", "replicas": [0, 1, 2]},
				{"at_s": 13, "type": "controller_kill", "switches": ["s2"], "disk": "old", "for_s": 1},
				{"at_s": 20, "type": "fault", "bus": "b3"}]}`, c.events), model)
			if err != nil {
				t.Fatal(err)
			}
			for seed := uint64(1); seed <= seedCount; seed++ {
				result, err := Run(t.Context(), model, played, Options{Seed: seed})
				if err != nil {
					t.Fatal(err)
				}
				isOpened := slices.ContainsFunc(result.Records, func(r trace.Record) bool { return r.Type == trace.TypeSwitch && r.Switch == "s2" })
				if isOpened != c.isOpenExpected {
					t.Errorf("seed %d: s2 opened: %t, expected %t", seed, isOpened, c.isOpenExpected)
				}
			}
		})
	}
}
