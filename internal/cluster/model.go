package cluster

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/util/input"
)

const (
	modelFile   = "model.json"
	modelFormat = "fenmark-model/1"
)

// storedModel is the cluster directory's copy of the model in force, from which keys
// are provisioned. network.json stays as it was at init, since the log begins with it.
type storedModel struct {
	Format       string       `json:"format" input:"required"`
	AddressCount int          `json:"address_count" input:"required"`
	Addresses    []uint32     `json:"addresses"`
	Network      grid.Network `json:"network" input:"required"`
}

// LoadModel returns the model last saved by SaveModel, or else the initial one.
func (d *Directory) LoadModel() (*grid.Model, error) {
	path := filepath.Join(d.Path, modelFile)
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return grid.Load(d.NetworkPath())
	}
	data, err := input.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var stored storedModel
	if problems := (&input.Error{File: path}); !problems.DecodeJSON(data, &stored) || problems.Err() != nil {
		return nil, problems
	}
	if stored.Format != modelFormat {
		return nil, input.Errorf(path, "format is %q, expected %q", stored.Format, modelFormat)
	}
	model, err := stored.Network.Build()
	if err == nil {
		err = model.SetAddresses(stored.Addresses, stored.AddressCount)
	}
	if err != nil {
		return nil, input.Errorf(path, "%v", err)
	}
	return model, nil
}

// SaveModel stores the model in force. The stored address count never falls, not
// even after a restore, since a key may have been issued for any address below it.
func (d *Directory) SaveModel(model *grid.Model) error {
	earlier, err := d.LoadModel()
	if err != nil {
		return err
	}
	return WriteSecret(filepath.Join(d.Path, modelFile), input.EncodeJSON(&storedModel{
		modelFormat, max(model.GetAddressCount(), earlier.GetAddressCount()), model.ListAddresses(), *model.Network(),
	}))
}
