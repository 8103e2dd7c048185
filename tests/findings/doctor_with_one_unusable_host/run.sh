#!/bin/bash
# `tidemark doctor --snapshot-directory` on three hosts, through a stand-in for ssh. The directory
# is read-only on the third host, so a node cannot start there. doctor must exit with 1. `run.sh
# control` leaves the directory writable, and expects 0.
source "$(dirname "$0")/../support/common.sh"
command -v tidemark >/dev/null && command -v etcd >/dev/null || finish_test 2 "NOT REACHED: no tidemark or etcd"
export UNSHARE_OPTIONS=--mount
unshare $UNSHARE_OPTIONS true 2>/dev/null || UNSHARE_OPTIONS='--mount --map-root-user'
unshare $UNSHARE_OPTIONS true 2>/dev/null || finish_test 2 "NOT REACHED: no mount namespace"
export READ_ONLY_HOST=127.0.0.3; expected_status=1
[[ ${1:-} == control ]] && { READ_ONLY_HOST=none; expected_status=0; }
cat >ssh_stand_in <<'END'
#!/bin/bash
while [[ $1 != -- ]]; do shift; done
[[ $2 == "$READ_ONLY_HOST" ]] || exec sh -c "$3"
exec unshare $UNSHARE_OPTIONS sh -c "mount -t tmpfs -o ro none snapshots && $3"
END
chmod +x ssh_stand_in; mkdir snapshots
timeout 150 tidemark doctor --hosts 127.0.0.1,127.0.0.2,127.0.0.3 --ssh-command ./ssh_stand_in \
  --snapshot-directory snapshots </dev/null >doctor.log 2>&1
status=$?
grep -v 'MB/s' doctor.log
((status == expected_status)) && finish_test 0 "PASS: doctor exits with $status"
((status == 0)) || finish_test 2 "NOT REACHED: status $status"
finish_test 1 "BUG: doctor exits with 0 although no node can run on one host"
