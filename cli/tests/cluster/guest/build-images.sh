#!/bin/sh
# Usage: build-images.sh KERNEL_CACHE OUT
#
# Makes the two disks of a small Linux guest: OUT/boot.raw with Debian's kernel, and OUT/root.raw,
# an ext4 file system whose init is workload.sh. The kernel is unpacked into KERNEL_CACHE, never installed.
set -eu
PATH=$PATH:/usr/sbin:/sbin
cache=$1 out=$2 here=$(dirname "$0")

fetch_kernel() {
    package=$(apt-cache depends linux-image-cloud-amd64 | awk '/Depends: linux-image/ { print $2 }')
    (cd "$out" && apt-get download "$package") && dpkg-deb --extract "$out/$package"_*.deb "$cache.part"
}
mkdir -p "$(dirname "$cache")"
(
    flock 9
    [ -d "$cache" ] && exit
    fetch_kernel || { apt-get update && fetch_kernel; }
    mv "$cache.part" "$cache"
) 9>"$cache.lock"

for tree in initrd root; do
    mkdir -p "$out/$tree/bin" "$out/$tree/dev" "$out/$tree/proc" "$out/$tree/sys" "$out/$tree/mnt"
    cp "$(command -v busybox)" "$out/$tree/bin/"
    # Unless it is the static one, it needs its libraries.
    ldd "$out/$tree/bin/busybox" 2>/dev/null | grep -o '/[^ ]*' | xargs -I{} cp --parents {} "$out/$tree"
    busybox --list | grep -vx busybox | xargs -I{} ln -s busybox "$out/$tree/bin/{}"
done

# Which of these are modules, and whether they are compressed, depends on the release.
find "$cache" -regex '.*/virtio\(_ring\|_pci.*\|_blk\)?\.ko.*' -exec cp {} "$out/initrd/" \;
cat >"$out/initrd/init" <<'END'
#!/bin/sh
mount -t devtmpfs dev /dev
# A module loads once those that it needs have, and the longest chain of them is this long.
for _ in 1 2 3; do
    for module in /*.ko*; do insmod "$module" 2>/dev/null; done
done
mount -t ext4 -o discard,errors=panic /dev/vdb /mnt && exec switch_root /mnt /init
END
chmod +x "$out/initrd/init"
(cd "$out/initrd" && find . | busybox cpio -o -H newc) >"$out/initrd.img"

# The kernel would panic if the emulator's timer were late while it boots. Under KVM it skips that check by itself.
echo 'DEFAULT vmlinuz initrd=initrd.img console=ttyS0 quiet panic=-1 no_timer_check' >"$out/syslinux.cfg"
truncate -s 64M "$out/boot.raw"
mformat -i "$out/boot.raw" ::
mcopy -i "$out/boot.raw" "$cache"/boot/vmlinuz-* ::vmlinuz
mcopy -i "$out/boot.raw" "$out/initrd.img" "$out/syslinux.cfg" ::
syslinux --install "$out/boot.raw"

install "$here/workload.sh" "$out/root/init"
mkfs.ext4 -q -b 4096 -d "$out/root" "$out/root.raw" 256M
