#!/usr/bin/env bash
# Checks the guarantees of docs/reference/guarantees.md under faults. Requires a finished build.
set -euo pipefail
PYTHONPATH="$(realpath "$(dirname "$0")/../tests")${PYTHONPATH:+:$PYTHONPATH}"
export PYTHONPATH
exec "${PYTHON:-/usr/bin/python3}" -m promises "$@"
