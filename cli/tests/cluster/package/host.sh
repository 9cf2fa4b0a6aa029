#!/bin/sh
# Boots this machine's own system as another host, under systemd, until standard input closes.
# It runs in a mount namespace of its own, and all that the host writes stays in FOLDER.
# Usage: host.sh NAME FOLDER BRIDGE
set -eu
name=$1 folder=$2 bridge=$3
root=$folder/root

mkdir -p "$folder/changes" "$folder/work" "$root"
mount -t overlay overlay -o "lowerdir=/,upperdir=$folder/changes,workdir=$folder/work" "$root"
# None of this machine's services are wanted, nor its identity, nor any Paddock that it has.
for path in etc/systemd/system etc/rc.local etc/init.d etc/hostname etc/machine-id etc/paddock var/lib/paddock; do
    rm -rf "${root:?}/$path"
done
mkdir "$root/etc/systemd/system"
systemd-id128 new >"$root/etc/machine-id"
# Nor what an image changes about installing packages.
rm -f "$root"/etc/apt/apt.conf.d/*packagekit "$root/usr/sbin/policy-rc.d"

# Each systemd needs a part of the control groups that it tracks services with, below our own.
groups=
for tree in /sys/fs/cgroup /sys/fs/cgroup/unified /sys/fs/cgroup/systemd; do
    [ -e "$tree/cgroup.procs" ] || continue
    case $tree in */systemd) kind='[0-9]*:name=systemd' ;; *) kind=0: ;; esac
    groups="$groups $tree$(sed -n "s/^$kind://p" /proc/self/cgroup)/paddock-test-$$"
done
(
    for group in $groups; do mkdir "$group" && echo 0 >"$group/cgroup.procs"; done
    mount -t tmpfs tmpfs /run
    exec systemd-nspawn --quiet --boot --register=no --keep-unit --console=passive --link-journal=no \
        --machine "$name" --directory "$root" --network-bridge "$bridge" 2>"$folder/log"
) &
container=$!
echo "$container"

# A signal to the whole test must not keep this from cleaning up.
trap "" HUP INT TERM
cat >/dev/null
kill -KILL $(cat "/proc/$container/task/$container/children") || true
wait "$container" || true
for group in $groups; do find "$group" -depth -type d -delete; done
