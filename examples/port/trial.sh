#!/usr/bin/env bash
# A whole run of the port, with one command on every host. It is copied into the folder that examples/port/kit writes.
set -euo pipefail

if (($# < 4)); then
  cat >&2 <<'END'
Usage: trial NODE DATA START_IN SECONDS [OPTIONS OF tagwarden node]

Run it on every host within START_IN seconds. DATA is a new folder, with the same name on each.
The hosts fetch the ticket and the summaries from each other by plain HTTP, on port 7380.
The first host of the cluster file prints the report, and leaves it in DATA/report.json.
END
  exit 1
fi

kit=$(dirname "$(realpath "$0")")
me=$1 data=$2 start_in=$3 seconds=$4
port=7380
warm_up=2
fetches_at_once=32
patience=120
run=$(basename "$data")
served=$data/served/$run

# A line for each: its name, and where it serves its files.
nodes=$(python3 -c '
import sys, tomllib
for node in tomllib.load(sys.stdin.buffer)["node"]:
    print(node["name"], node["host"])' <"$kit/cluster.toml")
read -r first first_host <<<"$nodes"
own_host=$(awk -v me="$me" '$1 == me { print $2 }' <<<"$nodes")

fetch() {
  curl --silent --no-progress-meter --fail --noproxy '*' --retry-all-errors --retry-delay 1 --retry "$patience" \
    --retry-max-time "$patience" --connect-timeout 10 --parallel --parallel-max "$fetches_at_once" "$@"
}

mkdir "$data"
mkdir -p "$served"
python3 -m http.server --directory "$data/served" --bind "${own_host:?is not in the cluster file}" "$port" &>"$data/served.log" &
trap 'kill $!' EXIT

if [[ $me == "$first" ]]; then
  "$kit/host" begin "$me" "$data" "${start_in}s" >"$data/ticket"
  mv "$data/ticket" "$served"
else
  "$kit/host" join "$me" "$data" "$(fetch "http://$first_host:$port/$run/ticket")" >/dev/null
fi
"$kit/host" run "$me" "$data" --stop-at "$((warm_up + seconds + 1))s" "${@:5}" &>"$data/$me.log" ||
  { tail -3 "$data/$me.log" >&2 && exit 1; }
mv "$data/$me.summary" "$served"

if [[ $me != "$first" ]]; then
  for ((waited = 0; waited < 2 * patience; ++waited)); do
    grep -q "$me.summary HTTP/1.1\" 200" "$data/served.log" && sleep 2 && exit
    sleep 1
  done
  echo "trial: $first has not fetched $served/$me.summary" >&2
  exit 1
fi

# The report names any node whose summary is missing.
awk -v at=":$port/$run/" '{ print "url = http://" $2 at $1 ".summary" }' <<<"$nodes" |
  fetch --create-dirs --output-dir "$data/summaries" --remote-name-all --config - || true
"$kit/host" merge "$data"/summaries/*.summary --from "${warm_up}s" --until "$((warm_up + seconds))s" --report "$data/report.json"
