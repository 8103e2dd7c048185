# Sourced after common.sh. Mounts faulty_disk.py at ./disk, with the control directory ./faults.
mkdir -p backing disk faults
/usr/bin/python3 "$support_directory/faulty_disk.py" backing disk faults &
wait_until 15 mountpoint disk || finish_test 2 "NOT REACHED: FUSE cannot be mounted"
