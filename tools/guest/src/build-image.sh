#!/bin/sh
# Usage: build-image.sh OUT PACKAGES SETUP
#
# Makes a Debian 13 guest in the folder OUT, unless that exists: root.raw, vmlinuz, initrd.img, and `key`, with which
# root logs in over SSH. PACKAGES are installed too, and then the shell commands in SETUP run in the guest's root.
set -eu
PATH=$PATH:/usr/sbin:/sbin
out=$1 packages=$2
export SETUP="$3" WORK="$out.part"
mkdir -p "$(dirname "$out")"
exec 9>"$out.lock"
flock 9
[ -d "$out" ] && exit

rm -rf --one-file-system "$WORK"
mkdir "$WORK"
ssh-keygen -q -t ed25519 -N '' -C guest -f "$WORK/key"
cat >"$WORK/configure" <<'END'
#!/bin/sh
set -eu
install -D -m 600 "$WORK/key.pub" "$1/root/.ssh/authorized_keys"
# There is no default route, so the guest reaches only what a test routes it to.
printf '[Match]\nName=eth0\n[Network]\nAddress=10.0.2.15/24\nLinkLocalAddressing=no\n' >"$1/etc/systemd/network/eth0.network"
chroot "$1" systemctl enable systemd-networkd
chroot "$1" systemctl mask apt-daily.timer apt-daily-upgrade.timer fstrim.timer getty.target
chroot "$1" env -u TMPDIR PATH=/usr/sbin:/usr/bin sh -ec "$SETUP"
: >"$1/etc/resolv.conf"
rm -f "$1/etc/hostname"
cp "$1"/boot/vmlinuz-* "$WORK/vmlinuz"
cp "$1"/boot/initrd.img-* "$WORK/initrd.img"
END
chmod +x "$WORK/configure"

# shellcheck disable=SC2016
mirror=$(apt-get indextargets --format '$(REPO_URI)' 'Origin: Debian' 'Label: Debian' | head -n 1)
TMPDIR=/tmp mmdebstrap --variant=apt --customize-hook="$WORK/configure" \
    --dpkgopt='path-exclude=/usr/share/doc/*' --dpkgopt='path-exclude=/usr/share/locale/*' --dpkgopt=force-unsafe-io \
    --include="linux-image-cloud-amd64 systemd-sysv udev dbus kmod iproute2 openssh-server procps" \
    --include="e2fsprogs xfsprogs fio nvme-cli $packages" trixie "$WORK/root" "$mirror"
mkfs.ext4 -q -d "$WORK/root" "$WORK/root.raw" 8G
rm -rf --one-file-system "$WORK/root" "$WORK/configure"
mv "$WORK" "$out"
