package cli

import (
	"crypto/rand"
	"slices"

	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor"
	"fenmark.example/fenmark/internal/supervisor/modelchange"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

const addressSaltBytes = 8

// prepareRestoredModel returns the model of a backup that supervisor.PrepareRestore has prepared. It gives the model's
// controllers the keys that they had at the backup, and every other address a new one, since a controller that was added
// after the backup would otherwise speak for the next switch to get its address. The salts go into backup and the keyring.
func (s *adminSession) prepareRestoredModel(backup *cluster.Backup) (*grid.Model, error) {
	snapshot, err := state.Decode(backup.Data)
	if err != nil {
		return nil, err
	}
	var model *grid.Model
	if snapshot.Model != nil {
		model, err = modelchange.DecodeModel(snapshot.Model)
	} else {
		model, err = grid.Load(s.NetworkPath())
	}
	if err != nil {
		return nil, err
	}
	added := &statepb.AddressSalt{FirstAddress: uint32(model.GetAddressCount()), Salt: make([]byte, addressSaltBytes)}
	rand.Read(added.Salt)
	policy := snapshot.Policy
	policy.AddressSalts = slices.DeleteFunc(policy.AddressSalts, func(salt *statepb.AddressSalt) bool { return salt.FirstAddress >= added.FirstAddress })
	policy.AddressSalts = append(policy.AddressSalts, added)
	var salts []fieldlink.AddressSalt
	for _, salt := range policy.AddressSalts {
		salts = append(salts, fieldlink.AddressSalt{FirstAddress: salt.FirstAddress, Salt: salt.Salt})
	}
	s.Keyring().ReplaceSalts(salts)
	recordUnknownControllers(snapshot, model)
	backup.Data, err = snapshot.MarshalVT()
	return model, err
}

// recordUnknownControllers notes in snapshot that each switch with no reporting controller may have gained one, with a grant, since the backup.
func recordUnknownControllers(snapshot *statepb.Entry, model *grid.Model) {
	supervisor.AddOmittedSwitches(snapshot, model)
	for _, record := range snapshot.Switches {
		if !state.HasReported(record) && record.RemovedController == nil {
			record.RemovedController = &statepb.RemovedController{Address: state.UnknownAddress}
		}
	}
}
