#!/usr/bin/env bash
# Usage: scripts/build-releases.sh [VERSION...]
# Builds each earlier release that is missing as build/trafmat-VERSION, for the tests of upgrades.
# A release whose commit is not in this clone is omitted, and its tests skip.
set -euo pipefail
cd "$(dirname "$0")/.."

declare -A commits=(
  [0.1.0]=5f0a15528f7ad7bc9bb8f5c8854f8c9aab6189e0
  [0.2.0]=328751af271d8f1e6a827b1ef5456d2a06dc3534
  [0.3.0]=a80318cb69cb9f841586aaa1277ee3e176c56c95
  [0.4.0]=29ec346b7f6d017a9633f871c7d15ce403525612
)
(($# > 0)) || set -- "${!commits[@]}"
scripts/install-packages.sh scripts/build-packages.txt
scripts/install-packages.sh <(echo libpcap-dev) # For 0.1.0.

build_release() {
  local version=$1 source_directory=$PWD/build/release-$1
  rm -rf "$source_directory"
  mkdir -p "$source_directory"
  git archive "${commits[$version]}" | tar --extract --directory "$source_directory"
  cmake -S "$source_directory" --preset release --log-level=WARNING \
    -DCMAKE_CXX_FLAGS_RELEASE="-O1 -DNDEBUG" \
    -DCMAKE_PROJECT_INCLUDE="$PWD/cmake/precompiled_headers.cmake" >/dev/null
  ninja -C "$source_directory/build" --quiet trafmat
  strip -o "build/trafmat-$version" "$source_directory/build/trafmat"
  rm -rf "$source_directory"
}

for version in "$@"; do
  if [[ -x build/trafmat-$version ]]; then
    continue
  elif git cat-file -e "${commits[$version]}" 2>/dev/null; then
    build_release "$version"
    echo "Built build/trafmat-$version after $SECONDS s" >&2
  else
    echo "Not building $version: this clone lacks commit ${commits[$version]}" >&2
  fi
done
