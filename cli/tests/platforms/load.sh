#!/bin/sh
# Writes files in /mnt and verifies them, round after round, until anything fails. Each round has a pattern of its own,
# so a write that is lost, or that lands late, shows.
set -eu
cd /mnt
round=0
while :; do
    round=$((round + 1))
    fio --rw=randwrite --size=8M --randseed=$round --verify=pattern --verify_pattern="%o\"round $round\"" \
        --verify_fatal=1 --verify_state_save=0 --output=/run/fio.out \
        --name=direct --direct=1 --ioengine=libaio --iodepth=32 --bssplit=512/10:4k/50:64k/38:1m/2 \
        --name=buffered --bs=16k --fsync=32 --end_fsync=1 --unlink=1
    echo $round >>/run/rounds
done
