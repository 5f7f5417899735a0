#!/usr/bin/env bash
# Tries the packages on Debian's own kernel and systemd, in a virtual machine with no network to the outside.
# guest.sh has the checks. Needs root, mmdebstrap, e2fsprogs and qemu-system-x86.
#
# usage: make release ARCHES=amd64 && deploy/vmtest/run.sh [KERNEL-PACKAGE [DEBIAN-RELEASE]]
# ACCEL=kvm is faster than the default, which is emulation.
set -euo pipefail
cd "$(dirname "$0")/../.."
kernel=${1:-linux-image-amd64}
release=${2:-bookworm}
image=bin/vm/$release-$kernel
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

if [ ! -e "$image/disk" ]; then
	mmdebstrap --quiet --variant=apt --include="$kernel,systemd-sysv,udev,init-system-helpers,procps,iproute2,nftables,ethtool,jq,iperf3" "$release" "$work/root"
	cat >"$work/root/etc/systemd/system/vmtest.service" <<-END
		[Unit]
		SuccessAction=poweroff-force
		FailureAction=poweroff-force
		[Service]
		ExecStart=/bin/sh -c 'mount /dev/vdb /mnt && bash /mnt/guest.sh >/dev/ttyS0 2>&1'
	END
	mkdir -p "$image"
	cp -L "$work/root/vmlinuz" "$work/root/initrd.img" "$image"
	mkfs.ext4 -q -d "$work/root" "$image/new" 2G
	mv "$image/new" "$image/disk"
fi
mkdir "$work/files"
cp dist/dropsight*_amd64.deb deploy/vmtest/guest.sh "$work/files"
mkfs.ext4 -q -d "$work/files" "$work/files.img" 100M

# The two NICs are cabled to each other.
timeout 900 qemu-system-x86_64 -accel "${ACCEL:-tcg}" -cpu max -smp 4 -m 3G -nographic -no-reboot -snapshot \
	-kernel "$image/vmlinuz" -initrd "$image/initrd.img" \
	-drive "file=$image/disk,format=raw,if=virtio" -drive "file=$work/files.img,format=raw,if=virtio" \
	-netdev hubport,id=a,hubid=0 -device virtio-net-pci,netdev=a -netdev hubport,id=b,hubid=0 -device virtio-net-pci,netdev=b \
	-append 'root=/dev/vda rw console=ttyS0 quiet panic=-1 net.ifnames=0 systemd.unit=vmtest.service' \
	</dev/null | tee "$work/log"
grep -q ' passed, 0 failed' "$work/log"
