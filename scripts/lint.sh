#!/usr/bin/env bash
# Runs every formatter, linter and type checker. Requires a finished build.
set -euo pipefail
cd "$(dirname "$0")/.."
scripts/install-packages.sh scripts/lint-packages.txt
# Debian's npm conflicts with other builds of Node.js, which include their own.
command -v npm >/dev/null || scripts/install-packages.sh <(echo npm)

git ls-files -z '*.cc' '*.h' | xargs -0 clang-format-19 --dry-run --Werror
git ls-files -z '*.sh' .ci/run | xargs -0 shellcheck
git ls-files -z '*.py' | xargs -0 /usr/bin/python3 -m flake8 --max-line-length 100
git ls-files -z '*.py' ':!tests' | xargs -0 -r /usr/bin/python3 -m mypy --enable-incomplete-feature Unpack
(cd web && npm ci --ignore-scripts --no-audit --no-fund && npm run lint)
promtool check rules packaging/alerts.yml
promtool test rules tests/alerts/alerts_test.yml
scripts/tidy.sh
