#!/bin/sh
# One host's part in an audit on separate machines. README.md has the order of the steps.
#
#   host.sh FOLDER found ADDRESS ZONE   the first node; prints a token for nodes, and one for gateways
#   host.sh FOLDER node ADDRESS ZONE    another node; its token on standard input
#   host.sh FOLDER gateway              the gateway; its token on standard input
#   host.sh FOLDER disks                on the first node, once all have joined
#   host.sh FOLDER start                after a power cut
#   host.sh FOLDER load                 on the gateway: records in the background, until `read`
#   host.sh FOLDER read                 on the gateway: ends the load, and reads everything back
#   host.sh FOLDER judge                on the gateway
#   host.sh FOLDER settle               on the first node: waits, and compares all nodes' epochs
#
# FOLDER is on the drive that loses power. $NOTES must not lose any: it takes the log and the record.
set -eu

here=$(dirname "$(realpath "$0")")
paddock=${PADDOCK:-$here/../../target/release/paddock}
notes=${NOTES:-/var/tmp/paddock-audit}
disks="hot-1 fine-1 wide-1 stream-1"
folder=$1 step=$2
export PADDOCK_CONFIG="$folder/admin.toml"
mkdir -p "$notes"

set_up() {
    "$paddock" "$@" --dir "$folder" --socket "$notes/nbd.sock" --no-start >&2
    start
}

start() {
    role=node
    [ -e "$folder/node.toml" ] || role=gateway
    "$paddock" $role run "$folder/$role.toml" </dev/null >>"$notes/log" 2>&1 &
}

record() {
    # shellcheck disable=SC2086
    "$here/audit.py" record "$notes/record" "$notes/nbd.sock" $disks "$@"
}

case $step in
found)
    set_up init --address "$3" --zone "$4" --data "$folder/data" --capacity 4G
    until "$paddock" token create 2>/dev/null; do sleep 0.5; done
    "$paddock" token create --role gateway
    ;;
node) set_up join node --address "$3" --zone "$4" --data "$folder/data" --capacity 4G ;;
gateway) set_up join gateway --name gateway ;;
disks) for disk in $disks; do "$paddock" disk create "$disk" 128M; done ;;
start) start ;;
load)
    touch "$notes/loading"
    record --while "$notes/loading" </dev/null >>"$notes/log" 2>&1 &
    ;;
read)
    rm -f "$notes/loading"
    record --seconds 0
    ;;
judge) "$here/audit.py" check "$notes/record" ;;
settle) "$here/audit.py" settle "$folder" --program "$paddock" ;;
*) echo "no such step: $step" >&2 && exit 2 ;;
esac
! grep -s panicked "$notes/log"
