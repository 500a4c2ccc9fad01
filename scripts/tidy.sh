#!/usr/bin/env bash
# Usage: scripts/tidy.sh [FILE...]
# Runs clang-tidy on the given .cc files, or on all of them. Requires a finished build.
set -euo pipefail
cd "$(dirname "$0")/.."
(($# > 0)) || set -- src tests bench web/*.cc
# The fuzzers are not in the compilation database, so they borrow the flags of any similar file.
find "$@" -name '*.cc' -print0 |
  xargs -0 -n 1 -P "$(nproc)" nice clang-tidy-19 -p build --quiet --extra-arg=-fno-caret-diagnostics \
    --extra-arg="-I$PWD/tests"
