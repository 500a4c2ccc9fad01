#!/usr/bin/env bash
# Usage: scripts/install-packages.sh LIST_FILE
# Installs the Debian packages in LIST_FILE that are missing.
set -euo pipefail

mapfile -t missing < <(
  dpkg-query --show --showformat='${db:Status-Status} ${Package}\n' |
    sed -n 's/^installed //p' | grep --invert-match --line-regexp --fixed-strings --file=- "$1"
)
((${#missing[@]} > 0)) || exit 0

echo "Installing: ${missing[*]}" >&2
as_root=(env DEBIAN_FRONTEND=noninteractive)
((EUID == 0)) || as_root=(sudo "${as_root[@]}")
"${as_root[@]}" apt-get update -qq
"${as_root[@]}" apt-get install -y -qq --no-install-recommends "${missing[@]}" >&2
