version: "2"
linters:
  default: standard
  enable:
    - errorlint
    - misspell
    - unconvert
    - unparam
  exclusions:
    generated: lax
    presets:
      - std-error-handling
run:
  allow-parallel-runners: true
