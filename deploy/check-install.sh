#!/bin/sh
# Installs the committed tree outside the checkout, from a clone and from that
# clone's release archive, and runs `fenmark demo` from each installation.
set -eu

root=$(cd "$(dirname "$0")/.." && pwd)
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
cd "$scratch"

git clone --quiet "file://$root" clone
GOBIN=$scratch/from-clone/bin go install -C clone ./cmd/...
mkdir from-archive
tar -xzf "$(clone/deploy/release.sh "$scratch/dist")" -C from-archive --strip-components=1
rm -rf clone

for installation in from-clone from-archive; do
	echo "== $installation"
	PATH=$scratch/$installation/bin:$PATH fenmark demo --duration 20s
done
