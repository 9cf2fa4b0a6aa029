#!/bin/sh
# Makes this folder's files with Ceph's own `rbd`, which needs a cluster with the pool `rbd`, and python3-rbd.
# The files in the repository are from Debian's Ceph 16.2.15.
set -eu
cd "$(dirname "$0")"
rm -f ./*.diff ./*.export sha256sums

change() {
    /usr/bin/python3 -c "
import rados, rbd
K, M = 1 << 10, 1 << 20
with rados.Rados(conffile='') as cluster, cluster.open_ioctx('rbd') as pool, rbd.Image(pool, '$1') as image:
    def fill(byte, offset, length): image.write(bytes([byte]) * length, offset)
    $2"
}
sum() { echo "$(rbd export --no-progress "$1" - | sha256sum | head -c 64)  $1" >>sha256sums; }
snapshot() { rbd snap create --no-progress "$1" && sum "$1"; }

rbd create vm --size 12M
change vm 'fill(1, 0, 8*K); fill(2, 4*M, 8*K); fill(3, 8*M + 1001, 777)'
snapshot vm@monday
change vm 'fill(4, 512, K); image.discard(4*M, 4*M); fill(5, 8*M + 8*K, 4*K)'
snapshot 'vm@2026-01-06T10:00'
rbd resize --no-progress vm --size 20M
change vm 'fill(6, 16*M, 4*K); fill(0, 8*M + 8*K, 4*K)'
snapshot vm@wednesday
change vm 'fill(7, 100, 100)'
sum vm

rbd export-diff --no-progress vm@monday monday.diff
rbd export-diff --no-progress --from-snap monday 'vm@2026-01-06T10:00' tuesday.diff
rbd export-diff --no-progress --from-snap '2026-01-06T10:00' vm@wednesday wednesday.diff
rbd export-diff --no-progress --from-snap wednesday vm head.diff
rbd export --no-progress --export-format 2 vm vm.export

rbd resize --no-progress --allow-shrink vm --size 8M
rbd export-diff --no-progress --from-snap wednesday vm shrunk.diff
rbd export --no-progress --export-format 2 vm shrunk.export

rbd snap purge --no-progress vm
rbd remove --no-progress vm
