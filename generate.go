// Package fenmark holds the directives that regenerate the protobuf code.
package fenmark

//go:generate buf generate --template buf.gen.yaml
//go:generate buf generate --template buf.gen.internal.yaml
