package server

import (
	"bytes"
	"sync"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// Requests above maxConcurrentDecodeBytes are decoded one at a time, since a message can be 35 times as large as its encoding.
const maxConcurrentDecodeBytes = 16 << 10

var decodeMutex sync.Mutex

func decodeRequest(data []byte, message any, unmarshal func([]byte, proto.Message) error) error {
	if len(data) > maxConcurrentDecodeBytes {
		decodeMutex.Lock()
		defer decodeMutex.Unlock()
	}
	return unmarshal(data, message.(proto.Message))
}

// binaryCodec replaces Connect's protobuf codec, to use decodeRequest.
type binaryCodec struct{}

func (binaryCodec) Name() string { return "proto" }

func (c binaryCodec) Marshal(message any) ([]byte, error) { return c.MarshalAppend(nil, message) }

// MarshalAppend makes Connect take a buffer from its pool. Without it, every answer would add one to the pool.
func (binaryCodec) MarshalAppend(buffer []byte, message any) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(buffer, message.(proto.Message))
}

func (binaryCodec) Unmarshal(data []byte, message any) error {
	return decodeRequest(data, message, proto.Unmarshal)
}

// strictJSON replaces Connect's JSON codec of that name, which ignores unknown
// fields: a misspelled dry_run would make a real write.
type strictJSON string

func (c strictJSON) Name() string { return string(c) }

func (c strictJSON) Marshal(message any) ([]byte, error) { return c.MarshalAppend(nil, message) }

func (strictJSON) MarshalAppend(buffer []byte, message any) ([]byte, error) {
	return protojson.MarshalOptions{EmitDefaultValues: true}.MarshalAppend(buffer, message.(proto.Message))
}

func (strictJSON) Unmarshal(data []byte, message any) error {
	return decodeRequest(bytes.TrimPrefix(data, []byte("\ufeff")), message, protojson.Unmarshal)
}
