#!/usr/bin/env bash
# One host's part in a run of the port. It is copied into the folder that examples/port/kit writes.
set -euo pipefail

kit=$(dirname "$(realpath "$0")")
export LD_LIBRARY_PATH=$kit/lib
cluster=(--cluster "$kit/cluster.toml")

if (($# < 2)); then
  cat >&2 <<'END'
Usage: host begin NODE DATA START_IN   On the first host. Prints the ticket.
       host join NODE DATA TICKET      On each other host, before the start.
       host replace NODE DATA TICKET   In its place, after the start.
       host run NODE DATA [OPTIONS]    On every host. Runs the node, then writes DATA/NODE.summary.
                                       The node is ended after END_AFTER seconds, if that is set.
       host ask COMMAND [OPTIONS]      Such as "ask status" or "ask stop".
       host merge SUMMARIES [OPTIONS]  Anywhere. Prints the report.
END
  exit 1
fi

node=(--name "$2" --data "${3:-}" "${cluster[@]}")
case $1 in
  begin) "$kit/tagwarden" init --pack "$kit/pack" "${node[@]}" --start-in "$4" | grep -oE '[0-9a-f]{64,}' | tail -1 ;;
  join | replace) "$kit/tagwarden" init --pack "$kit/pack" "${node[@]}" "--$1" "$4" ;;
  run)
    # A node that is killed comes back, as it would under a service manager.
    killed=$((128 + 9)) year=$((365 * 24 * 3600))
    code=$killed
    while left=$((${END_AFTER:-$year} - SECONDS)) && ((code == killed && left > 0)); do
      code=0
      timeout --foreground "$left" "$kit/tagwarden" node "${node[@]}" --measure "${@:4}" || code=$?
      ((code != killed)) || sleep 1
    done
    "$kit/tagwarden" sum-up "$3/$2" --out "$3/$2.summary"
    exit "$code"
    ;;
  ask) exec "$kit/tagwarden" "${@:2}" "${cluster[@]}" ;;
  merge) "$kit/tagwarden" merge --pack "$kit/pack" "${@:2}" ;;
  *) exec "$0" ;;
esac
