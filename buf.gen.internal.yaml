# Field, log and disk formats. Their generated code needs no reflection, which
# keeps device processes small and decoding fast.
version: v2
inputs:
  - directory: internal
plugins:
  - local: [go, tool, protoc-gen-go-lite]
    out: internal
    opt: [paths=source_relative, features=marshal+unmarshal+size+clone]
    exclude_types: [fenmark.relay.v1]
  # A relay is decoded without copies of its statuses.
  - local: [go, tool, protoc-gen-go-lite]
    out: internal
    opt: [paths=source_relative, features=marshal+unmarshal_unsafe+size]
    types: [fenmark.relay.v1]
