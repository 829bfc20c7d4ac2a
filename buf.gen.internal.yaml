# Field, log and disk formats. Their generated code needs no reflection, which
# keeps device processes small and decoding fast.
version: v2
inputs:
  - directory: internal
plugins:
  - local: [go, tool, protoc-gen-go-lite]
    out: internal
    opt: [paths=source_relative, features=marshal+unmarshal+size+clone]
