#!/bin/sh
# The guest's only program. It replaces files and checks all of them, round after round, until a line
# arrives on its console. If anything fails it exits, and the kernel panics.
set -e
mount -t devtmpfs dev /dev
mount -t proc proc /proc
mount -t sysfs sys /sys
mkdir -p /data
cd /data
echo "guest: $(ls /sys/block/vdb/mq | wc -l) queues"

# Sizes run from one sector to a few megabytes. The sum is taken before the data reaches the disk.
replace() {
    head -c $((RANDOM * RANDOM % (512 << $1 % 14) + 1)) /dev/urandom | tee "file-$1" | md5sum | sed "s/-/file-$1/" >"sum-$1"
    sync "file-$1" "sum-$1"
}

round=0
until read -r -t 0.01 _; do
    round=$((round + 1))
    replace $((round % 14)) &
    replace $((round % 14 + 14))
    wait $!
    echo 3 >/proc/sys/vm/drop_caches
    cat sum-* | md5sum -c -s
    echo "guest: round $round is right, on disks of" $(cat /sys/block/vd?/size) sectors
done

mount -o remount,ro /
echo "guest: finished"
poweroff -f
