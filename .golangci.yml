version: "2"
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - durationcheck
    - errorlint
    - exhaustive
    - forbidigo
    - gocritic
    - intrange
    - lll
    - misspell
    - nolintlint
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    exhaustive:
      explicit-exhaustive: true
    forbidigo:
      forbid:
        - pattern: ^context\.Cause$
          msg: a caller's cause would classify this request; use async.GetContextError
        - pattern: ^protocol\.ReplicaCount$
          msg: use the chunk's protocol.Layout, or a constant of protocol/volume_quorums.go
  exclusions:
    rules:
      - linters: [forbidigo]
        text: protocol\.ReplicaCount
        path: _test\.go$|^(test|tools)/
      - linters: [forbidigo]
        text: context\.Cause
        path-except: ^(client|internal/(gateway|routing|rpc|s3))/
    presets:
      - std-error-handling
formatters:
  enable:
    - gofmt
    - goimports
  settings:
    goimports:
      local-prefixes:
        - github.com/zalvora/zalstore
run:
  allow-parallel-runners: true
