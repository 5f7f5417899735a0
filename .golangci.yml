version: "2"
linters:
  default: standard
  enable: [bodyclose, copyloopvar, errorlint, gocritic, misspell, nilerr, nolintlint, unconvert, unparam, usestdlibvars]
  settings:
    misspell:
      ignore-rules: [ect] # ECN-capable transport
  exclusions:
    presets: [std-error-handling]
formatters:
  enable: [gofmt]
