#!/bin/bash
# Runs one host's part of the `exchange` scenario: its etcd member, node, collectors and analysts.
# Start it on every host with the same arguments except --host. docs/scaling.md has an example.
# shellcheck disable=SC2317  # start_process calls functions by name.
set -euo pipefail

print_usage() {
  cat >&2 <<END
Usage: $0 OPTION... -- --seed N --start-time TIME [TRAFFIC_OPTION...]
  --host NAME               This host, as named in the lists and in \`trafmat init\`
  --site DIRECTORY          A copy of the output of \`trafmat init\`
  --collector-hosts LIST    Feed N is sent by entry N modulo the length of this comma-separated list
  --analyst-host NAME       Runs the 300 analysts
  --output-dir DIRECTORY    Receives logs and .record files
  --stop-time TIME          When the node and etcd stop; at least 15 s after the traffic ends
END
  exit 2
}

declare -A options
while [[ $# -ge 2 && $1 != -- ]]; do
  options[${1#--}]=$2
  shift 2
done
for name in host site collector-hosts analyst-host output-dir stop-time; do
  [[ -v options[$name] ]] || print_usage
done
shift || print_usage

host=${options[host]}
site=$(realpath "${options[site]}")
output_directory=$(realpath -m "${options[output-dir]}")
stop_seconds=$(date +%s --date "${options[stop-time]}")
feed_tokens=("$site"/tokens/feed-*.token)
traffic_options=(--cluster "$site/collector/cluster.json" --token-dir "$site/tokens"
  --feed-count "${#feed_tokens[@]}" "$@")

run_until_stop_time() {
  timeout --foreground $((stop_seconds - $(date +%s))) "$@" || [[ $? == 124 ]]
}

# shellcheck disable=SC1091  # `trafmat init` writes etcd.env.
run_etcd() (
  cd "$1"
  set -a
  . ./etcd.env
  run_until_stop_time etcd
)

list_local_feeds() {
  local hosts feeds=() feed IFS=,
  read -ra hosts <<<"${options[collector-hosts]}"
  for feed in "${!feed_tokens[@]}"; do
    [[ ${hosts[feed % ${#hosts[@]}]} != "$host" ]] || feeds+=("$feed")
  done
  echo "${feeds[*]}"
}

process_ids=()
start_process() {
  "${@:2}" >"$output_directory/$1.log" 2>&1 &
  process_ids+=($!)
}

mkdir -p "$output_directory"
while read -r path; do
  start_process etcd run_etcd "${path%/*}"
done < <(grep -lF "ETCD_ADVERTISE_CLIENT_URLS='https://$host:" "$site"/etcd-*/etcd.env)
while read -r path; do
  start_process "$(basename "${path%/*}")" run_until_stop_time trafmat node --config "$path"
done < <(grep -lE "^rpc_address = .$host:" "$site"/node-*/node.toml)
local_feeds=$(list_local_feeds)
if [[ -n $local_feeds ]]; then
  start_process collectors trafmat simulate --scenario exchange "${traffic_options[@]}" \
    --feeds "$local_feeds" --record "$output_directory/collectors-$host.record"
fi
if [[ $host == "${options[analyst-host]}" ]]; then
  start_process analysts trafmat bench exchange "${traffic_options[@]}" --external-collectors \
    --node-config "$site/node-0/node.toml" --record "$output_directory/analysts.record"
fi

exit_code=0
for process_id in "${process_ids[@]}"; do
  wait "$process_id" || exit_code=$?
done
exit "$exit_code"
