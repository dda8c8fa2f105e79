#!/usr/bin/env bash
# Builds wqkv-VERSION-OS-ARCH.tar.gz and its SHA-256 file. GOOS and GOARCH select the platform.
set -euo pipefail

if [[ $# -lt 1 || $# -gt 2 || ! $1 =~ ^v[0-9]+\.[0-9]+\.[0-9]+(-[0-9A-Za-z.-]+)?$ ]]; then
  echo "usage: $0 VERSION [OUTPUT_DIRECTORY]    (VERSION such as v0.1.0; the default directory is dist)" >&2
  exit 2
fi
version=$1
output_directory=$(realpath -m "${2:-$(dirname "$0")/../dist}")
cd "$(dirname "$0")/.."

name=wqkv-$version-$(go env GOOS)-$(go env GOARCH)
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
root=$staging_directory/$name
mkdir -p "$root/completions" "$output_directory"

export CGO_ENABLED=0
go build -trimpath -ldflags "-s -X bunting.example/wqkv/internal/tools/cli.releaseVersion=$version" -o "$root/wqkv" ./cmd/wqkv
GOOS='' GOARCH='' go build -trimpath -o "$staging_directory/host-wqkv" ./cmd/wqkv
for shell in bash zsh fish; do
  "$staging_directory/host-wqkv" completion $shell >"$root/completions/wqkv.$shell"
done
# The examples and the Go client build from the source, and the docs link to it.
git ls-files -z -- . ':!.*' | xargs -0 cp --parents -t "$root"

# The binary contains these modules, and their licences require a copy.
go list -deps -f '{{with .Module}}{{if not .Main}}{{.Path}} {{.Dir}}{{end}}{{end}}' ./cmd/wqkv | sort -u |
  while read -r module directory; do
    find "$directory" -maxdepth 1 -type f \( -iname 'licen[cs]e*' -o -iname 'notice*' -o -iname 'copying*' \) \
      -exec install -D -m 644 -t "$root/licenses/$module" {} +
  done

tar -C "$staging_directory" --sort=name --owner=0 --group=0 --mtime="@$(git log -1 --format=%ct)" -czf "$output_directory/$name.tar.gz" "$name"
(cd "$output_directory" && sha256sum "$name.tar.gz" >"$name.tar.gz.sha256")
echo "$output_directory/$name.tar.gz"
