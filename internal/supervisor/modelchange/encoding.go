package modelchange

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/util/input"
)

func encodeModel(model *grid.Model) (*statepb.Model, error) {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err := writer.Write(model.Network().Marshal())
	if err := errors.Join(err, writer.Close()); err != nil {
		return nil, err
	}
	return &statepb.Model{
		Network: compressed.Bytes(), Digest: model.GetDigest(),
		Addresses: model.ListAddresses(), AddressCount: uint32(model.GetAddressCount()),
	}, nil
}

// DecodeModel returns the model that the log holds in record.
func DecodeModel(record *statepb.Model) (*grid.Model, error) {
	reader, err := gzip.NewReader(bytes.NewReader(record.Network))
	var data []byte
	if err == nil {
		data, err = io.ReadAll(io.LimitReader(reader, input.MaxFileBytes))
	}
	if err != nil {
		return nil, fmt.Errorf("decompress the logged network: %w", err)
	}
	model, err := grid.Parse("the logged network", data)
	if err != nil {
		return nil, err
	}
	return model, model.SetAddresses(record.Addresses, int(record.AddressCount))
}

// FormatDigest returns a model's digest as the API shows it.
func FormatDigest(digest uint64) string { return fmt.Sprintf("%016x", digest) }

// GetDigest returns the model's digest. It is quick once the model is in force.
func (v Version) GetDigest() uint64 {
	if v.Record != nil {
		return v.Record.Digest
	}
	return v.Model.GetDigest()
}
