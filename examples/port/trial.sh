#!/usr/bin/env bash
# A whole run of the port, with one command on every host. It is copied into the folder that examples/port/kit writes.
set -euo pipefail

is_bare=false
[[ ${1:-} != --bare ]] || { is_bare=true && shift; }
if (($# < 4)); then
  cat >&2 <<'END'
Usage: trial NAME DATA START_IN SECONDS [OPTIONS OF tagwarden node]
       trial --bare NAME DATA START_IN SECONDS    The bare probe, in place of the port.

Run it on every host within START_IN seconds. NAME is a node's, or one of --vehicles-on.
DATA is a new folder, with the same name on each.
The hosts fetch the ticket and the summaries from each other by plain HTTP, on port 7380.
Each waits PATIENCE seconds, or 120, for the ticket, for the stop and for another's summary.
The first host of the cluster file prints the report, and leaves it in DATA/report.json.
DATA/short-report.json is the same with its long lists cut.
It fails if a host's clock is over MAX_SKEW_MS, or 5, from the first host's.
END
  exit 1
fi

kit=$(dirname "$(realpath "$0")")
me=$1 data=$(realpath "$2") start_in=$3
warm_up=2 seconds=$4
last_second=$((warm_up + seconds))
shift 4
port=7380
fetches_at_once=64
patience=${PATIENCE:-120}
run=$(basename "$data")
served=$data/served/$run
node_failure=0
export PYTHONPATH=$kit

# A line for each host: its name, its address, and the file that it ends with.
hosts=$(python3 -c '
import os, sys, tomllib
for node in tomllib.load(sys.stdin.buffer)["node"]:
    print(node["name"], node["host"], node["name"] + ".summary")
for host in os.listdir(sys.argv[1]):
    print(host, host, host + ".decisions")' "$kit/vehicles" <"$kit/cluster.toml")
read -r first first_address _ <<<"$hosts"
read -r _ address result <<<"$(awk -v me="$me" '$1 == me' <<<"$hosts")"
[[ -n $address ]] || { echo "trial: the kit has no host \"$me\"" >&2 && exit 1; }

fetch_within() {
  curl --silent --no-progress-meter --fail --noproxy '*' --retry-all-errors --retry-delay 1 --retry "$1" \
    --retry-max-time "$1" --connect-timeout 10 --speed-time 20 --parallel --parallel-immediate \
    --parallel-max "$fetches_at_once" "${@:2}"
}

run_node() {
  if [[ $me == "$first" ]]; then
    "$kit/host" begin "$me" "$data" "${start_in}s" >"$data/ticket"
    mv "$data/ticket" "$served"
    "$kit/host" ask tail --durable statements --timeout 1d >"$data/statements" &
  else
    ticket=$(fetch_within "$patience" "http://$first_address:$port/$run/ticket")
    # Its shards wait for it, even if it has missed the start.
    "$kit/host" join "$me" "$data" "$ticket" || "$kit/host" replace "$me" "$data" "$ticket"
  fi
  # The figures are wanted even if the stop never completes, or this node fails.
  END_AFTER=$((start_in + last_second + patience)) \
    "$kit/host" run "$me" "$data" --stop-at "$((last_second + 1))s" "$@" || node_failure=$?
}

run_vehicles() {
  cp -r "$kit/vehicles/$me" "$data/aboard"
  cd "$data/aboard"
  {
    cat orders
    # Their figures are wanted even if the first host never ends.
    fetch_within "$((start_in + last_second + patience))" --head --output /dev/null \
      "http://$first_address:$port/$run/$first.summary" || true
  } | LD_LIBRARY_PATH=$kit/lib "$kit/port_vehicles" >"$data/$result"
}

run_probe() {
  [[ $me != "$first" ]] || { echo $((EPOCHSECONDS + start_in)) >"$data/ticket" && mv "$data/ticket" "$served"; }
  ticket=$(fetch_within "$patience" "http://$first_address:$port/$run/ticket")
  LD_LIBRARY_PATH=$kit/lib "$kit/port_probe" "$kit/probe.json" "$address" "$data" "$ticket" "$seconds" >"$data/$result"
}

await_fetch() {
  for ((waited = 0; waited < start_in + 2 * patience; ++waited)); do
    grep -q "$result HTTP/1.1\" 200" "$data/served.log" && sleep 2 && return
    sleep 1
  done
  echo "trial: $first has not fetched $served/$result" >&2
  return 1
}

report() {
  # What a host without a file did counts as missed.
  awk -v at=":$port/$run/" '{ print "url = http://" $2 at $1 ".clock\nurl = http://" $2 at $3 }' <<<"$hosts" |
    fetch_within "$patience" --create-dirs --output-dir "$data/summaries" --remote-name-all \
      --remove-on-error --config - || true
  local failure=0
  if $is_bare; then
    python3 -B -m harrowgate.probe "$data"
    python3 -B -m harrowgate.clocks report "$data"
    return
  fi
  "$kit/host" merge "$data"/summaries/*.summary --until "${last_second}s" --report "$data/report.json" ||
    failure=$?
  [[ -z $(ls "$kit/vehicles") ]] || python3 -B -m harrowgate.fleet_hosts "$kit" "$data" || failure=$?
  python3 -B -m harrowgate.clocks report "$data" || failure=$?
  python3 -B -m harrowgate.short_report <"$data/report.json" >"$data/short-report.json"
  return "$failure"
}

# shellcheck disable=SC2317  # The trap calls it.
finish() {
  (($? == 0)) || tail -3 "$data/$me.log" >&3
  jobs -pr | xargs -r kill
}

mkdir "$data"
mkdir -p "$served"
# All hosts call for the ticket at once, and by default only five calls may wait.
python3 -c 'import runpy, socketserver
socketserver.TCPServer.request_queue_size = 4096
runpy.run_module("http.server", run_name="__main__")' \
  --directory "$data/served" --bind "$address" "$port" &>"$data/served.log" &
exec 3>&2
trap finish EXIT
if [[ $me == "$first" ]]; then python3 -B -m harrowgate.clocks serve "$address" & fi
{
  python3 -B -m harrowgate.clocks compare "$first_address" "$patience" >"$data/$me.clock"
  mv "$data/$me.clock" "$served"
  if $is_bare; then run_probe; elif [[ -d $kit/vehicles/$me ]]; then run_vehicles; else run_node "$@"; fi
} &>"$data/$me.log"
mv "$data/$result" "$served"
if [[ $me == "$first" ]]; then report; else await_fetch; fi
exit "$node_failure"
