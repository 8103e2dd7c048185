# Sourced after common.sh. Runs guest.sh in QEMU, under a Debian kernel with the NFS server and client.
# GUEST_PACKAGE_DIRECTORY is the result of tests/support/provide_guest.sh.
require_commands qemu-system-x86_64 cpio xz
package_directory=${GUEST_PACKAGE_DIRECTORY:-/}
kernel_path=$(ls "$package_directory"/boot/vmlinuz-* 2>/dev/null | tail -1)
busybox_path=$(ls "$package_directory"/{,usr/}bin/busybox 2>/dev/null | head -1)
[[ -n $kernel_path && -n $busybox_path && -x $package_directory/usr/sbin/rpc.nfsd ]] ||
  finish_test 2 "NOT REACHED: GUEST_PACKAGE_DIRECTORY lacks a kernel, busybox or rpc.nfsd"

# Usage: run_guest TIMEOUT_SECONDS. Ends the test with the verdict of guest.sh.
run_guest() {
  local module_directory=$package_directory/lib/modules/${kernel_path##*/vmlinuz-} name path verdict
  mkdir -p initrd/{proc,dev,lower,upper,root} && cp "$busybox_path" initrd/busybox
  for name in virtio_pci 9p 9pnet_virtio overlay crc32c_generic ext4 loop veth bridge nfsd nfsv3 nfsv4 ${guest_modules:-}; do
    for path in $(grep -E "/$name.ko(.xz)?:" "$module_directory/modules.dep" | tr -d : | tr ' ' '\n' | tac); do
      [[ -e initrd/${path##*/} ]] ||
        { xz -dcf "$module_directory/$path" >"initrd/${path##*/}" && echo "${path##*/}" >>initrd/modules; }
    done
  done
  cat >initrd/init <<END
#!/busybox sh
for name in \$(/busybox cat /modules); do /busybox insmod /\$name; done
/busybox mount -t 9p -o trans=virtio,ro,cache=loose,msize=512000 root /lower
/busybox mount -t tmpfs tmpfs /upper && /busybox mkdir /upper/files /upper/work
/busybox mount -t overlay -o lowerdir=/lower,upperdir=/upper/files,workdir=/upper/work overlay /root
/busybox mount -t proc proc /root/proc; /busybox mount -t sysfs sysfs /root/sys
/busybox mount -t devtmpfs devtmpfs /root/dev; /busybox mkdir /root/dev/shm
/busybox mount -t tmpfs tmpfs /root/run; /busybox ln -s /proc/self/fd /root/dev/fd
exec /busybox switch_root /root /usr/bin/env PATH='$PATH' mode=$mode program_path='$PWD/program' \\
  package_directory='$package_directory' /bin/bash -c \\
  'source "$support_directory/nfs_hosts.sh"; (source "$source_directory/guest.sh"); echo b >/proc/sysrq-trigger'
END
  chmod +x initrd/init && (cd initrd && find . | cpio --quiet -o -H newc) >initrd.cpio
  timeout "$1" qemu-system-x86_64 -accel tcg,thread=multi -cpu max -smp ${guest_core_count:-2} -m 3072 ${guest_options:-} -nic none -no-reboot \
    -display none -monitor none -serial file:guest.log -kernel "$kernel_path" -initrd initrd.cpio \
    -append 'console=ttyS0 loglevel=0 panic=-1 mitigations=off' \
    -virtfs local,path=/,mount_tag=root,security_model=none,readonly=on,multidevs=remap
  tr -d '\r' <guest.log | grep -av '^\(BUG\|PASS\|NOT REACHED\): ' | cut -c1-300
  verdict=$(tr -d '\r' <guest.log | grep -a '^\(BUG\|PASS\|NOT REACHED\): ' | head -1)
  [[ $verdict != BUG* ]] || finish_test 1 "$verdict"
  [[ $verdict != PASS* ]] || finish_test 0 "$verdict"
  finish_test 2 "${verdict:-NOT REACHED: the guest has printed no verdict}"
}
