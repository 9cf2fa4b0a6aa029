#!/bin/bash
# Has the program of commit d397aac3 write the cluster that the tests upgrade.
# Usage: make.sh OLD_PADDOCK EMPTY_FOLDER ARCHIVE
set -euo pipefail
paddock=$1 dir=$2 archive=$3
export PADDOCK_CONFIG=$dir/admin.toml
trap '"$paddock" dev down --dir "$dir"' EXIT

# Every block of the image differs from all others, and compresses well.
image() { seq -f "$1 %-4091g" "$2" | cut -c -4095 > "$dir/image"; }
io() {
    local disk=$1 commands=(); shift
    for command; do commands+=(-c "$command"); done
    qemu-io -f raw "${commands[@]}" "nbd+unix:///$disk?socket=$dir/g1/nbd.sock" > /dev/null
}

"$paddock" dev up --dir "$dir" --nodes 4 --zones 4 --gateways 2 --detach
"$paddock" node weight n2 250
image base 2560 && "$paddock" disk import "$dir/image" base
"$paddock" disk snapshot base first
io base 'write -P 1 4k 12k' 'write -z 1M 64k' 'discard 4M 4M'
"$paddock" disk snapshot base removed
io base 'write -P 2 8k 4k' 'write -P 3 9M 512k'
"$paddock" disk snapshot base second
"$paddock" disk remove base@removed --yes
"$paddock" disk clone base@first clone
"$paddock" disk create wide 80M
"$paddock" disk limit wide --operations 5000
"$paddock" credential revoke gateway g2 --yes
"$paddock" wait
io clone 'write -P 4 0 4k' 'write -P 5 5M 8k'
io wide 'write -P 6 36M 4k' 'write -P 7 70M 16k' 'write -P 8 0 4M'
"$paddock" disk export base@second "$dir/second.diff" --since first
"$paddock" wait

# A node that is killed has data in its log and in a shadow. It also misses the last write.
io wide 'write -P 9 0 1M' 'write -P 10 36M 4k'
"$paddock" dev kill n2 --dir "$dir"
io base 'write -P 11 0 8k'
for export in base base@first base@second clone wide; do
    rm -f "$dir/image" && "$paddock" disk export "$export" "$dir/image" > /dev/null
    echo "$export $(sha256sum < "$dir/image" | cut -d ' ' -f 1)"
done > "$dir/checksums"
"$paddock" dev down --dir "$dir"
trap - EXIT

sed --in-place "s|$dir|@DIR@|g; s|$paddock|paddock|" "$dir"/{cluster.json,admin.toml,*/*.toml}
tar --create --xz --sparse --file "$archive" --directory "$dir" --owner 0 --group 0 \
    --exclude image --exclude '*log' --exclude '*.sock' --exclude '*notes-*' .
