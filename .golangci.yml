version: "2"

run:
  allow-parallel-runners: true

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - intrange
    - misspell
    - nolintlint
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    # Imports point one way. Each rule lists the groups under internal/ that a group's non-test code may import.
    depguard:
      rules:
        base:
          list-mode: lax
          files: ["**/internal/base/**", "!$test"]
          deny: &internal
            - pkg: github.com/zamora-pay/zanzibar/internal/
              desc: imports point one way, as docs/architecture.md shows
          allow:
            - github.com/zamora-pay/zanzibar/internal/base
        protocol:
          list-mode: lax
          files: ["**/internal/protocol/**", "!$test"]
          deny: *internal
          allow:
            - github.com/zamora-pay/zanzibar/internal/base
            - github.com/zamora-pay/zanzibar/internal/protocol
        state:
          list-mode: lax
          files: ["**/internal/state/**", "!$test"]
          deny: *internal
          allow:
            - github.com/zamora-pay/zanzibar/internal/base
            - github.com/zamora-pay/zanzibar/internal/protocol
            - github.com/zamora-pay/zanzibar/internal/state
        producer:
          list-mode: lax
          files: ["**/internal/producer/**", "!$test"]
          deny: *internal
          allow:
            - github.com/zamora-pay/zanzibar/internal/base
            - github.com/zamora-pay/zanzibar/internal/protocol
            - github.com/zamora-pay/zanzibar/internal/state
            - github.com/zamora-pay/zanzibar/internal/producer
        gateway:
          list-mode: lax
          files: ["**/internal/gateway/**", "!$test"]
          deny: *internal
          allow:
            - github.com/zamora-pay/zanzibar/internal/base
            - github.com/zamora-pay/zanzibar/internal/protocol
            - github.com/zamora-pay/zanzibar/internal/state
            - github.com/zamora-pay/zanzibar/internal/gateway
        broker:
          list-mode: lax
          files: ["**/internal/broker/**", "!$test"]
          deny: *internal
          allow:
            - github.com/zamora-pay/zanzibar/internal/base
            - github.com/zamora-pay/zanzibar/internal/protocol
            - github.com/zamora-pay/zanzibar/internal/state
            - github.com/zamora-pay/zanzibar/internal/broker
        storage:
          list-mode: lax
          files: ["**/internal/storage/**", "!$test"]
          deny: *internal
          allow:
            - github.com/zamora-pay/zanzibar/internal/base
            - github.com/zamora-pay/zanzibar/internal/protocol
            - github.com/zamora-pay/zanzibar/internal/state
            - github.com/zamora-pay/zanzibar/internal/storage
        network:
          list-mode: lax
          files: ["**/internal/network/**", "!$test"]
          deny: *internal
          allow:
            - github.com/zamora-pay/zanzibar/internal/base
            - github.com/zamora-pay/zanzibar/internal/protocol
            - github.com/zamora-pay/zanzibar/internal/state
            - github.com/zamora-pay/zanzibar/internal/network
        api:
          list-mode: lax
          files: ["**/internal/api/**", "!$test"]
          deny: *internal
          allow:
            - github.com/zamora-pay/zanzibar/internal/base
            - github.com/zamora-pay/zanzibar/internal/protocol
            - github.com/zamora-pay/zanzibar/internal/state
            - github.com/zamora-pay/zanzibar/internal/network
            - github.com/zamora-pay/zanzibar/internal/api
        node:
          list-mode: lax
          files: ["**/internal/node/**", "!$test"]
          deny: *internal
          allow:
            - github.com/zamora-pay/zanzibar/internal/base
            - github.com/zamora-pay/zanzibar/internal/protocol
            - github.com/zamora-pay/zanzibar/internal/state
            - github.com/zamora-pay/zanzibar/internal/producer
            - github.com/zamora-pay/zanzibar/internal/gateway
            - github.com/zamora-pay/zanzibar/internal/broker
            - github.com/zamora-pay/zanzibar/internal/storage
            - github.com/zamora-pay/zanzibar/internal/network
            - github.com/zamora-pay/zanzibar/internal/api
            - github.com/zamora-pay/zanzibar/internal/node
        tools:
          list-mode: lax
          files: ["**/internal/tools/**", "!$test"]
          deny: *internal
          allow:
            - github.com/zamora-pay/zanzibar/internal/base
            - github.com/zamora-pay/zanzibar/internal/protocol
            - github.com/zamora-pay/zanzibar/internal/state
            - github.com/zamora-pay/zanzibar/internal/producer
            - github.com/zamora-pay/zanzibar/internal/gateway
            - github.com/zamora-pay/zanzibar/internal/broker
            - github.com/zamora-pay/zanzibar/internal/storage
            - github.com/zamora-pay/zanzibar/internal/network
            - github.com/zamora-pay/zanzibar/internal/api
            - github.com/zamora-pay/zanzibar/internal/node
            - github.com/zamora-pay/zanzibar/internal/tools
        state-machines:
          list-mode: lax
          files: ["**/internal/{producer,gateway,broker}/**", "!$test"]
          deny:
            - { pkg: context, desc: a state machine waits for nothing }
            - { pkg: net, desc: a state machine has no socket }
            - { pkg: os, desc: a state machine has no file }
  exclusions:
    presets:
      - std-error-handling
    paths:
      - node_modules

formatters:
  enable:
    - gofmt
    - goimports
  settings:
    goimports:
      local-prefixes:
        - github.com/zamora-pay/zanzibar
  exclusions:
    paths:
      - node_modules

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
