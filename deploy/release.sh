#!/bin/sh
# Builds fenmark-VERSION-linux-ARCH.tar.gz and its checksum, and prints its path.
# Usage: [GOARCH=arm64] deploy/release.sh [OUTPUT_DIRECTORY]   (default: dist)
set -eu

root=$(cd "$(dirname "$0")/.." && pwd)
output_directory=${1:-$root/dist}
name=fenmark-$(git -C "$root" describe --always --dirty --match 'v*')-linux-$(go env GOARCH)
staging=$(mktemp -d)
trap 'rm -rf "$staging"' EXIT

mkdir -p "$output_directory" "$staging/$name/api"
CGO_ENABLED=0 GOOS=linux go build -C "$root" -trimpath -o "$staging/$name/bin/" ./cmd/...
cp -R "$root/README.md" "$root/CHANGELOG.md" "$root/docs" "$root/deploy" "$root/scenarios" "$staging/$name/"
(cd "$root/api" && cp --parents fenmark/v1/*.proto "$staging/$name/api/")
tar -C "$staging" --owner=0 --group=0 --sort=name -czf "$output_directory/$name.tar.gz" "$name"
(cd "$output_directory" && sha256sum "$name.tar.gz" >"$name.tar.gz.sha256")
echo "$output_directory/$name.tar.gz"
