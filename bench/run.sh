#!/usr/bin/env bash
# Usage: bench/run.sh SCENARIO [OPTION...]
# Builds trafmat and runs `trafmat bench`. The last line holds the rate and the CPU time per packet.
set -euo pipefail
root=$(dirname "$0")/..
make -C "$root" build >&2
exec "$root/build/trafmat" bench "$@"
