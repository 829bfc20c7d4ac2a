version: "2"
run:
  build-tags: [planted]
linters:
  default: standard
  enable: [errorlint, misspell, unconvert, unparam, copyloopvar, nilerr]
  exclusions:
    presets: [std-error-handling]
formatters:
  enable: [gofmt]
