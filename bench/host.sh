#!/bin/bash
# One host's part in a benchmark on separate machines. Run it on each, by any means; docs/scale.md has the order.
set -euo pipefail

usage() {
    cat >&2 <<END
usage: HOST=NUMBER ADDRESS=IP $0 COMMAND

On host 0:
  found                          found the cluster, and print a token for nodes and one for gateways
  disks COUNT PREFIX...          create PREFIX1 to PREFIXCOUNT for each prefix, of 50 GB each
  admin ARGUMENT...              run paddock as the cluster's admin
On storage hosts, numbered from 0:
  enrol FIRST LAST               set up this host's nodes FIRST to LAST, with the token on standard input
  start FIRST LAST               start them
  stop FIRST LAST [SIGNAL]       stop them, with TERM unless another is given
  wave SECONDS FIRST LAST [SIGNAL]
                                 stop them, and start them again after so long
  confine SECONDS                leave all this host's nodes only 40% of one core, for so long (as root)
On load hosts, numbered from 0:
  gateway                        set up and start a gateway, with the token on standard input
  load LABEL COUNT [OPTION...]   load the disks load-HOST-1 to load-HOST-COUNT, with options of paddock bench load
On any:
  cpu LABEL SECONDS              record how busy the host is
  clean                          end what this script has started here, and remove its data

Settings: PADDOCK (the program), WORK (for data), LOGS (for logs and results), ZONES (20).
END
    exit 2
}

PADDOCK=${PADDOCK:-paddock} WORK=${WORK:-/dev/shm/paddock-bench} LOGS=${LOGS:-$PWD/logs} ZONES=${ZONES:-20}
# Every process then logs when it installs each epoch.
export PADDOCK_LOG=info,paddock_daemon::control=debug

node_name() { echo "h${HOST}n$1"; }

node_options() {
    local name
    name=$(node_name "$1")
    echo --name "$name" --dir "$WORK/$name" --data "$WORK/$name/data" --socket "$WORK/$name/nbd.sock" \
        --address "$ADDRESS:$((7400 + $1))" --metrics "$ADDRESS:$((7600 + $1))" \
        --zone "z$((HOST % ZONES))" --capacity 256G
}

launch() {
    local role=$1 name=$2
    [[ -e $WORK/$name/pid ]] && return
    "$PADDOCK" "$role" run "$WORK/$name/$role.toml" >>"$LOGS/$name.log" 2>&1 </dev/null &
    echo $! >"$WORK/$name/pid"
}

# Ends the processes in these pid files, and waits until they are gone.
end() {
    local signal=$1 pids pid
    shift
    pids=$(cat "$@" 2>/dev/null) || true
    [[ -z $pids ]] || xargs kill "-$signal" <<<"$pids" || true
    for pid in $pids; do
        while [[ $(cut -d' ' -f3 "/proc/$pid"/task/*/stat 2>/dev/null) =~ [RSD] ]]; do sleep 0.02; done
    done
    rm -f "$@"
}

mark() { echo "$(date -u +%FT%T.%6NZ) $1" >>"$LOGS/marks"; }

admin() { "$PADDOCK" --config "$WORK/h0n1/admin.toml" "$@"; }

found() {
    # shellcheck disable=SC2046
    "$PADDOCK" init $(node_options 1) >/dev/null
    launch node h0n1
    admin token create --role node --expires 1d 2>/dev/null
    admin token create --role gateway --expires 1d 2>/dev/null
}

# One request makes a thousand.
disks() {
    local prefix credential=$WORK/h0n1/admin.pem
    for prefix in "${@:2}"; do seq -f "{\"name\":\"$prefix%.0f\",\"size\":50000297984}" "$1"; done |
        xargs -d '\n' -n 1000 | tr ' ' , | while read -r batch; do
        curl --silent --show-error --fail --cert "$credential" --cacert "$credential" --json "[$batch]" \
            --connect-to "node.paddock:443:$ADDRESS:7401" https://node.paddock/v1/disk-batches >/dev/null
    done
}

enrol() {
    local token number
    read -r token
    for number in $(seq "$1" "$2"); do
        # shellcheck disable=SC2046
        [[ -e $WORK/$(node_name "$number")/node.toml ]] || "$PADDOCK" join node $(node_options "$number") <<<"$token" >/dev/null
    done
}

start() {
    mark start
    for number in $(seq "$1" "$2"); do launch node "h${HOST}n$number"; done
}

stop() {
    local files
    mapfile -t files < <(seq -f "$WORK/h${HOST}n%.0f/pid" "$1" "$2")
    mark "${3:-TERM}"
    end "${3:-TERM}" "${files[@]}"
}

wave() {
    stop "${@:2}"
    sleep "$1"
    start "$2" "$3"
}

# So that the nodes reach their limit well before the network does. A real-time process takes the rest of the core.
confine() {
    local core=$(($(nproc) - 1))
    cat "$WORK"/*/pid | xargs -n 1 taskset --all-tasks --pid --cpu-list "$core" >/dev/null
    chrt --fifo 1 taskset --cpu-list "$core" python3 -c "
from time import monotonic, sleep
start = monotonic()
for period in range($1 * 400):
    while monotonic() < start + period * 0.0025 + 0.0015: pass
    sleep(max(0, start + (period + 1) * 0.0025 - monotonic()))"
}

gateway() {
    "$PADDOCK" join gateway --name "g$HOST" --dir "$WORK/g$HOST" --socket "$WORK/g$HOST/nbd.sock" \
        --metrics "$ADDRESS:7599" >/dev/null
    launch gateway "g$HOST"
}

# Each disk has data in all its 16 slots.
load() {
    local label=$1 uris
    mapfile -t uris < <(seq -f "nbd+unix:///load-$HOST-%.0f?socket=$WORK/g$HOST/nbd.sock" "$2")
    "$PADDOCK" --json bench load "${uris[@]}" --yes --span 64M --piece 64K --skew 0 "${@:3}" >"$LOGS/$label.json"
}

cpu() {
    local before
    before=$(head -1 /proc/stat)
    sleep "$2"
    { echo "$before"; head -1 /proc/stat; } >"$LOGS/$1.cpu"
}

clean() {
    end KILL "$WORK"/*/pid
    rm -rf "$WORK"
}

case ${1:-} in
found | disks | admin | enrol | start | stop | wave | confine | gateway | load | cpu | clean)
    mkdir -p "$WORK" "$LOGS"
    "$@"
    ;;
*) usage ;;
esac
