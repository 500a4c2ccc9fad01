#!/usr/bin/env bash
# Starts a local cluster, streams simulated traffic into it, prints the answers and removes it.
set -euo pipefail
trafmat=$(dirname "$0")/../build/trafmat
directory=$(mktemp --directory)
cluster=$directory/cluster.json

"$trafmat" up --data-dir "$directory" --nodes 3 --feeds 4 --base-port 0 >/dev/null &
supervisor_pid=$!
trap 'kill $supervisor_pid 2>/dev/null || true; wait; rm -rf "$directory"' EXIT

echo "Starting 3 nodes..."
until [[ -f $cluster ]]; do
  kill -0 $supervisor_pid
  sleep 0.1
done

echo "Streaming 4 feeds: a scanner, a flood and ordinary traffic..."
"$trafmat" simulate --cluster "$cluster" --profile scan,flood,backbone --rate 2M --duration 5s

echo
"$trafmat" query --cluster "$cluster" --level 21 --index 0 --top 5
