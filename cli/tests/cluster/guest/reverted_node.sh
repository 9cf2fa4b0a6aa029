#!/bin/sh
# The init of a machine that is a cluster of one node. It restarts the node as systemd would, and says how each ended.
mount -t devtmpfs dev /dev && mount -t proc proc /proc && mount -t sysfs sys /sys
mkdir -p /dev/shm /run /var/lib && mount -t tmpfs shm /dev/shm && mount -t tmpfs data /var/lib
ip link set lo up
paddock init --name n1 --address 127.0.0.1 --capacity 64M --lease 30s --no-start
while true; do
    paddock node run /etc/paddock/node.toml
    echo "host: the node ended with $?"
done &
while read -r command; do
    sh -c "$command"
    echo "host: answered"
done
