package stories

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

type object = map[string]any

// story is one file under testdata/stories.
type story struct {
	Intent  string `json:"intent"`
	Network string `json:"network"`
	// Overrides holds fields of the network by list name and element id; "*" selects every element.
	Overrides map[string]map[string]object `json:"overrides"`
	// Scenario is a scenario file without format and duration_s.
	Scenario object    `json:"scenario"`
	Expect   []outcome `json:"expect"`
	// LoggedDead, if set, lists the segments that the supervisor has as dead at the end, like outcome.Dead.
	LoggedDead *string `json:"logged_dead"`
	// MaxFaultsEnergized bounds the commanded closes that energize a fault.
	MaxFaultsEnergized int `json:"max_faults_energized"`
	// Counters names counters that must be above 0, to prove that the story reaches its path.
	Counters []string `json:"counters"`
	// MinSeedCount raises the number of seeds, for a story in which a later seed reaches a race.
	MinSeedCount uint64 `json:"min_seed_count"`

	model  *grid.Model
	played *scenario.Scenario
}

func loadStory(path string) (*story, error) {
	told := &story{}
	if err := readJSON(path, told); err != nil {
		return nil, err
	}
	if told.Intent == "" || len(told.Expect) == 0 || told.Scenario == nil {
		return nil, errors.New("a story needs intent, scenario and expect")
	}
	var network object
	if err := readJSON(filepath.Join("testdata/networks", told.Network+".json"), &network); err != nil {
		return nil, err
	}
	for listName, overrides := range told.Overrides {
		elements, _ := network[listName].([]any)
		if err := applyOverrides(elements, overrides); err != nil {
			return nil, fmt.Errorf("overrides.%s: %w", listName, err)
		}
	}
	var err error
	if told.model, err = grid.Parse(told.Network, []byte(formatJSON(network))); err != nil {
		return nil, err
	}
	told.Scenario["format"], told.Scenario["duration_s"] = scenario.Format, told.Expect[len(told.Expect)-1].AtS
	told.played, err = scenario.Parse(path, []byte(formatJSON(told.Scenario)), told.model)
	return told, err
}

func applyOverrides(elements []any, overrides map[string]object) error {
	for _, id := range slices.Sorted(maps.Keys(overrides)) {
		matchCount := 0
		for _, element := range elements {
			if fields, ok := element.(object); ok && (id == "*" || fields["id"] == id) {
				maps.Copy(fields, overrides[id])
				matchCount++
			}
		}
		if matchCount == 0 {
			return fmt.Errorf("no element has the id %q", id)
		}
	}
	return nil
}

func readJSON(path string, value any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
