#!/bin/bash
# Has the program of commit d397aac3 write the clusters that the tests upgrade. It needs root, for a loop device.
# Releases 0.2.0, 0.3.0 and 0.4.0 write the clusters `format-2`, `format-3` and `format-4`.
# Never replace an archive by one from a later program.
# Usage: make.sh PADDOCK EMPTY_FOLDER [CLUSTERS]
set -euo pipefail
paddock=$1 parent=$2 archives=$(realpath "$(dirname "$0")")
RANDOM=1

dev() { "$paddock" dev "$1" --dir "$dir" "${@:2}"; }
uri() { echo "nbd+unix:///$1?socket=$dir/${2:-g1}/nbd.sock"; }
# Runs the commands that follow the export, or else those of the standard input.
io() { if (($# > 1)); then printf '%s\n' "${@:2}"; else cat; fi | qemu-io -f raw "$(uri "$1")" > "$dir/log"; ! grep failed "$dir/log"; }
# Every block of the disk differs from all others, and compresses well. Those after `last_block` are holes.
import() {
    seq -f "$1 %-4091g" "${last_block:-$2}" | cut -c -4095 > "$dir/image"
    truncate --size $(($2 * 4096)) "$dir/image"
    "$paddock" disk import "$dir/image" "$1"
}
# Writes about one in $3 of the disk's first $2 blocks.
scatter() { for ((n = 0; n < $2; n++)); do ((RANDOM % $3)) || echo "write -P $((RANDOM % 256)) $((n * 4))k 4k"; done | io "$1"; }
# A guest that writes, and then stays connected until the cluster has stopped.
guest() {
    stdbuf -oL qemu-io -f raw -c "write -P $3 0 4k" -c 'sleep 600000' "$(uri "$1" "$2")" > "$dir/log" &
    until grep -qs wrote "$dir/log"; do sleep 0.1; done
    rm "$dir/log"
}
checksums() {
    for export; do
        rm -f "$dir/image" && "$paddock" disk export "$export" "$dir/image" > /dev/null
        echo "$export $(sha256sum < "$dir/image" | cut -d ' ' -f 1)"
    done >> "$dir/checksums"
}

# One of everything that a user can store.
varied() {
    dev up --nodes 4 --zones 4 --gateways 2 --grace 17m --hold 9m --detach
    "$paddock" node weight n2 250
    import base 2560
    "$paddock" disk snapshot base first
    io base 'write -P 1 4k 12k' 'write -z 1M 64k' 'discard 4M 4M'
    "$paddock" disk snapshot base removed
    io base 'write -P 2 8k 4k' 'write -P 3 9M 512k'
    "$paddock" disk snapshot base second
    "$paddock" disk remove base@removed --yes
    "$paddock" disk clone base@first clone
    "$paddock" disk create wide 40M
    "$paddock" disk grow wide 80M
    "$paddock" disk limit wide --operations 5000
    "$paddock" disk attach wide --to g1
    "$paddock" recovery cap 300M
    "$paddock" credential revoke gateway g2 --yes

    # The first guest loses the disk to the second, and its host is let back in.
    "$paddock" disk create vm 4M
    guest vm/displaced n1 20
    "$paddock" disk take-over vm --yes
    "$paddock" gateway readmit n1
    guest vm/running g1 21
    "$paddock" wait
    io clone 'write -P 4 0 4k' 'write -P 5 5M 8k'
    io wide 'write -P 6 36M 4k' 'write -P 7 70M 16k' 'write -P 8 0 4M'
    "$paddock" disk export base@second "$dir/second.diff" --since first
    "$paddock" wait

    # A node that is killed has data in its log and in a shadow. It also misses the last write.
    io wide 'write -P 9 0 1M' 'write -P 10 36M 4k'
    dev kill n2
    io base 'write -P 11 0 8k'
    checksums base base@first base@second clone wide
}

# Stores that are 80% full, with holes all over. The first is on a block device, of which the archive has an image.
full() {
    dev up --nodes 3 --capacity 128M --detach
    dev stop n1
    rm "$dir"/n1/data/store*
    truncate -s 480M "$dir/n1/device.img"
    device=$(losetup --find --show "$dir/n1/device.img")
    exec 3< "$device" && losetup --detach "$device"
    ln -s "$device" "$dir/n1/device"
    sed -i "s/^capacity = .*/capacity = $((1 << 30))/; /^data = /a device = \"$dir/n1/device\"" "$dir/n1/node.toml"
    dev start n1
    "$paddock" wait
    import disk 16384
    "$paddock" disk snapshot disk first
    scatter disk 16384 2
    "$paddock" disk snapshot disk second
    scatter disk 16384 10
    io disk 'discard 8M 1M' 'write -z 20M 64k'
    "$paddock" wait
    # Overwrites are still in the log when the nodes are killed.
    scatter disk 1024 1
    scatter disk 1024 3
    checksums disk disk@first disk@second
    "$paddock" node list
    dev kill n1 n2 n3
    rm "$dir/n1/device"
}

# Jobs cannot end, because a node has been dead for a while, and the others are full.
stuck() {
    dev up --nodes 3 --capacity 28M --detach
    for disk in coalescing unclean; do import $disk 2560; done
    "$paddock" disk snapshot coalescing first
    "$paddock" disk snapshot unclean first
    "$paddock" disk clone unclean@first flattening
    "$paddock" wait
    # A write reaches n3 alone, and its gateway dies.
    stdbuf -oL qemu-io -f raw -c 'write -P 1 0 4k' -c 'sleep 1000' -c 'write -P 2 0 4k' "$(uri unclean)" > "$dir/log" &
    until grep -qs wrote "$dir/log"; do sleep 0.1; done
    dev pause n1 n2
    sleep 1.5
    dev kill g1 n1 n2 n3
    kill $! 2> /dev/null || true
    dev start n1 n2 g1
    sleep 20
    io unclean 'read -P 1 0 4k' 'sleep 5000'
    io coalescing 'write -P 3 4k 1M' 'discard 4M 4M'
    "$paddock" disk snapshot coalescing second
    io coalescing 'write -P 4 8k 5M'
    "$paddock" disk create left-out 4M
    io left-out 'write -P 6 0 64k'
    "$paddock" disk snapshot left-out first
    io flattening 'write -P 5 0 8k'
    checksums coalescing coalescing@first unclean unclean@first flattening left-out@first
    timeout 3 "$paddock" disk snapshot unclean pending || true
    timeout 3 "$paddock" disk flatten flattening || true
    "$paddock" node list
    "$paddock" disk remove coalescing@second --yes
}

# A gateway in another PID namespace dies under a guest and a snapshot's reader, and the guest's hold expires.
unseen() {
    dev up --nodes 3 --hold 1s --detach
    import vm 16
    "$paddock" disk snapshot vm first
    dev stop g1
    unshare --pid --fork --kill-child --mount-proc "$paddock" gateway run "$dir/g1/gateway.toml" &
    gateway=$!
    sleep 2
    qemu-io -r -f raw -c 'sleep 600000' "$(uri vm@first)" &
    guest vm g1 1
    sleep 1
    kill -KILL $gateway
    until "$paddock" disk info vm | grep expired; do sleep 1; done
}

format-2() { found; store_format_2; finish; }
format-3() { found; lose_entries; store_format_2; store_format_3; finish; }
# Encrypted stores do not compress, so this cluster gets little data.
format-4() { local last_block=16; found; store_format_2; store_format_3; store_format_4; finish; }
found() { dev up --nodes 3 --drives 2 --gateways 2 --capacity 64M --grace 17m --hold 9m --detach; }

# One of everything that release 0.2.0 stores.
store_format_2() {
    "$paddock" token create --role admin --project shop | "$paddock" join admin --name shop --dir "$dir/shop"
    import base 1280
    "$paddock" disk snapshot base first
    io base 'write -P 1 4k 12k' 'write -z 1M 64k' 'discard 4M 1M'
    "$paddock" disk clone base@first clone
    "$paddock" disk create narrow 40M --label project=shop
    "$paddock" disk rename narrow wide
    "$paddock" disk grow wide 100G
    "$paddock" disk limit wide --operations 5000
    "$paddock" disk attach wide --to g1
    "$paddock" disk snapshot base clone wide second
    "$paddock" disk remove wide@second --yes
    "$paddock" project quota shop 1T
    "$paddock" recovery cap 300M
    "$paddock" credential revoke gateway g2 --yes
    "$paddock" disk export base@first - > "$dir/first.full"
    "$paddock" disk export base@second "$dir/second.diff" --since first
    "$paddock" disk clone base@second removed
    "$paddock" trash keep 30d
    "$paddock" disk remove removed --yes
    "$paddock" disk create vm 4M
    guest vm/displaced n1 20
    "$paddock" disk take-over vm --yes
    "$paddock" attachment create vm --host g1 --label platform
}

# A forced quorum gives up a written disk, so that drives are set aside and the gateways have another history.
lose_entries() {
    "$paddock" wait
    for node in n1 n2 n3; do cp "$dir/$node/data/events" "$parent/$node"; done
    import given-up 16
    "$paddock" wait
    dev power-off n1 n2 n3
    for node in n1 n2 n3; do mv "$parent/$node" "$dir/$node/data/events" && rm "$dir/$node/data/events.new"; done
    dev start n1 n2 n3
    until "$paddock" status | grep AWAITING_FORCE_QUORUM; do sleep 1; done
    "$paddock" force-quorum --yes
    until "$paddock" status | grep OTHER_HISTORY; do sleep 1; done
    sleep 5
    dev kill g1 g2
    dev start g1 g2
    until "$paddock" wait --timeout 5s; do "$paddock" accept-loss --yes || true; done
}

# What else commands and guests can add in format 3. The test has the bytes of the events that need rare faults.
store_format_3() {
    "$paddock" --config "$dir/shop/admin.toml" disk create private 4M
    "$paddock" --config "$dir/shop/admin.toml" disk snapshot private own
    "$paddock" project trust g1 --project shop
    fio --name jobs --ioengine nbd --uri "$(uri private)" --rw write --size 64k --buffer_pattern 0x1e
    "$paddock" credential revoke node stolen --force --yes

    # A removed snapshot leaves a bound for its clone.
    import origin 16
    "$paddock" disk snapshot origin first
    "$paddock" disk clone origin@first bounded
    io origin 'write -P 31 0 4k'
    "$paddock" disk snapshot origin second
    for snapshot in first second; do "$paddock" disk remove origin@$snapshot --yes; done

    for disk in lost purged excused; do "$paddock" disk create $disk 4M; done
    guest "lost~$("$paddock" attachment create lost --host g1 --json | jq --raw-output .token)" g1 32
    guest purged/displaced n2 33
    guest excused/displaced n3 34
    for disk in lost purged excused; do "$paddock" disk take-over $disk --yes; done
    "$paddock" disk remove purged --purge --yes
    "$paddock" gateway readmit n2
    "$paddock" gateway readmit n3 --force
    checksums private bounded
}

# What format 4 adds: encrypted drives, pools, and the source of a mirror with its store.
store_format_4() {
    dev add --nodes 3 --pool slow
    "$paddock" wait
    "$paddock" project quota shop 2T --pool slow
    "$paddock" disk clone base@first across --pool slow
    io across 'write -P 40 8k 4k'
    "$paddock" drive encrypt n3/2 --wait

    import mirrored 16
    "$paddock" disk label mirrored mirror=dr vm=web
    mkdir "$dir/store"
    "$paddock" mirror enable dr --label mirror=dr --group-by vm --lag 1h --store "$dir/store"
    "$paddock" mirror run --once
    io mirrored 'write -P 41 4k 4k'
    "$paddock" mirror run --once
    checksums across mirrored
}

# The file `answers` has what the program's commands showed in the end.
finish() {
    # A later node's event log begins with the whole state, and the others' have the events that led to it.
    dev add --nodes 1
    "$paddock" wait
    "$paddock" node weight n2 250
    "$paddock" wait
    io clone 'write -P 4 0 4k' 'write -P 5 4M 8k'
    io wide 'write -P 6 36M 4k' 'write -P 7 70G 16k'
    "$paddock" disk label clone role=web
    checksums base base@first base@second clone clone@second
    for question in {disk,trash,attachment,project,node,drive,credential}\ list 'credential revoked' 'recovery show' audit; do
        "$paddock" $question --json | jq --compact-output --arg question "$question" '[$question, del(.. |
            .generation?, .unclean?, .seconds_left?, .rejoin_epoch?, .session?, .voter?, .path?, .used_bytes?)]'
    done > "$dir/answers"
    # Its stores have a log to replay.
    dev kill n2
}

for cluster in ${3:-varied full stuck unseen}; do
    dir=$parent/$cluster
    export PADDOCK_CONFIG=$dir/admin.toml
    trap 'dev down' EXIT
    $cluster
    dev down
    trap - EXIT
    jobs -p | xargs -r kill 2> /dev/null || true

    # Only the dates of the certificates change, so that the tests pass in any year.
    for file in "$dir"/{admin,*/*}.pem; do
        serial=$(openssl x509 -in "$file" -noout -serial | cut -d = -f 2)
        sed '/BEGIN CERTIFICATE/,$d' "$file" > "$dir/image"
        openssl x509 -in "$file" -x509toreq -key "$file" -copy_extensions copy | faketime 1970-01-02 \
            openssl x509 -req -copy_extensions copy -CA "$dir/authority.pem" -set_serial "0x$serial" -days 365000 >> "$dir/image"
        openssl x509 -in "$dir/authority.pem" >> "$dir/image"
        cat "$dir/image" > "$file"
    done
    sed --in-place "s|$dir|@DIR@|g; s|$paddock|paddock|" "$dir"/{cluster.json,*.toml,*/*.toml}
    tar --create --xz --sparse --file "$archives/$cluster.tar.xz" --directory "$dir" --owner 0 --group 0 \
        --exclude image --exclude '*log' --exclude '*.sock' --exclude '*notes-*' .
done
