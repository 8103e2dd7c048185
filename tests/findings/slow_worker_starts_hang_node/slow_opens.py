"""Delays each execution of a file.

Usage: slow_opens.py PATH SECONDS
"""
import ctypes
import os
import struct
import sys
import time

FAN_CLASS_CONTENT, FAN_MARK_ADD, FAN_OPEN_EXEC_PERM, FAN_ALLOW, AT_FDCWD = 4, 1, 0x40000, 1, -100
EVENT = struct.Struct("IBBHQii")

libc = ctypes.CDLL(None)
group = libc.fanotify_init(FAN_CLASS_CONTENT, os.O_RDONLY)
if libc.fanotify_mark(group, FAN_MARK_ADD, ctypes.c_uint64(FAN_OPEN_EXEC_PERM), AT_FDCWD,
                      os.fsencode(sys.argv[1])) != 0:
    sys.exit("fanotify has no permission events")
print("ready", flush=True)
while True:
    descriptor = EVENT.unpack(os.read(group, EVENT.size))[5]
    time.sleep(float(sys.argv[2]))
    os.write(group, struct.pack("iI", descriptor, FAN_ALLOW))
    os.close(descriptor)
