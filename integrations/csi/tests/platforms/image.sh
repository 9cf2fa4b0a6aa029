#!/bin/sh
# Usage: image.sh DRIVER
#
# Writes image.tar, the one image of every container in the test. There is no registry to build the Containerfile from, so
# it has the same programs from this machine, and BusyBox. It also stands in for the sidecars, where it only sleeps.
set -eu
PATH=$PATH:/usr/sbin
mkdir -p layer/bin layer/etc
for program in "$1" busybox blkid e2fsck losetup mkfs.ext4 mkfs.xfs modprobe mount resize2fs xfs_growfs; do
    install --strip "$(command -v "$program")" layer/bin/
    ldd "$(command -v "$program")" 2>/dev/null | grep -o '/[^ ]*' | xargs -I{} cp --parents {} layer
done
cp /etc/mke2fs.conf layer/etc/
for name in $(busybox --list); do [ -e "layer/bin/$name" ] || ln -s busybox "layer/bin/$name"; done
tar -cf layer.tar -C layer .

cat >config.json <<END
{"architecture": "amd64", "os": "linux", "config": {"Entrypoint": ["/bin/sh", "-c", "exec sleep inf"], "Env": ["PATH=/bin"]},
 "rootfs": {"type": "layers", "diff_ids": ["sha256:$(sha256sum <layer.tar | cut -d ' ' -f 1)"]}}
END
tags=$(printf '"localhost/csi-%s:test",' provisioner attacher resizer node-driver-registrar)
echo "[{\"Config\": \"config.json\", \"Layers\": [\"layer.tar\"], \"RepoTags\": [$tags \"localhost/all:test\"]}]" >manifest.json
tar -cf image.tar manifest.json config.json layer.tar
