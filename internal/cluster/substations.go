package cluster

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/util/input"
)

// A configuration is checked before the log is read, and network.json is only the first model. So a replica's
// directory also lists the substations of the later ones.

const substationsFile = "substations.json"

type storedSubstations struct {
	IDs []string `json:"ids"`
}

// appendSubstationIDs appends those of the substations of model that ids lacks.
func appendSubstationIDs(ids []string, model *grid.Model) []string {
	isListed := make(map[string]bool, len(ids))
	for _, id := range ids {
		isListed[id] = true
	}
	for _, substation := range model.Substations {
		if !isListed[substation.ID] {
			ids = append(ids, substation.ID)
		}
	}
	return ids
}

// loadSubstationIDs returns nil if the replica directory at path has no list.
func loadSubstationIDs(path string) ([]string, error) {
	path = filepath.Join(path, substationsFile)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var stored storedSubstations
	problems := &input.Error{File: path}
	problems.DecodeJSON(data, &stored)
	return stored.IDs, problems.Err()
}

// RecordSubstations lets the configuration name the substations of model from the next start on.
func (r *Replica) RecordSubstations(model *grid.Model) error {
	r.installMutex.Lock()
	defer r.installMutex.Unlock()
	ids := appendSubstationIDs(slices.Clip(r.substationIDs), model)
	if len(ids) == len(r.substationIDs) {
		return nil
	}
	if err := WriteSecret(filepath.Join(r.Path, substationsFile), encodeJSON(storedSubstations{ids})); err != nil {
		return err
	}
	r.substationIDs = ids
	return nil
}

// ListAbsentSubstations returns, in order, the ids that c has a setting for and model lacks.
func (c *Config) ListAbsentSubstations(model *grid.Model) (ids []string) {
	for id := range c.Gateways {
		ids = append(ids, id)
	}
	for id := range c.Settings.SubstationCommandLifetimeS {
		ids = append(ids, id)
	}
	slices.Sort(ids)
	return slices.DeleteFunc(slices.Compact(ids), func(id string) bool {
		_, exists := model.SubstationByID[id]
		return exists
	})
}
