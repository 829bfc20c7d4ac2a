# The operator API, for Connect. Run `go generate .` to regenerate all schemas.
version: v2
inputs:
  - directory: api
plugins:
  - local: [go, tool, protoc-gen-go]
    out: api
    opt: paths=source_relative
  - local: [go, tool, protoc-gen-connect-go]
    out: api
    opt: [paths=source_relative, simple]
