#!/bin/bash
# Root stores into an installed library through a shared mapping, which changes no timestamp. The control calls write().
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/rank_failure.sh"
build_program "$source_directory/program.c"
mount -t tmpfs none /opt || finish_test 2 "NOT REACHED: no mount"
printf '%-4096s' 1 >/opt/libtable.so
python3 - "$mode" <<'END' &
import mmap, os, sys, time
descriptor = os.open("/opt/libtable.so", os.O_RDWR)
table = mmap.mmap(descriptor, 0)
table[0:1] = b"1"
# The timestamps must not reveal a recent change.
time.sleep(4)
open("prepared", "w").close()
while not os.path.exists("request"):
    time.sleep(0.02)
if sys.argv[1] == "control":
    os.write(descriptor, b"2")
else:
    table[0:1] = b"2"
open("response", "w").close()
END
wait_until 30 test -e prepared || finish_test 2 "NOT REACHED: the writer has not started"
start_launcher 50 -- ./program
kill_node_at_failure_point
wait_for_launcher
check_survival 22
