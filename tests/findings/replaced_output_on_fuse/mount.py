"""Usage: mount.py SOURCE MOUNT_POINT. A writable view with libfuse's own inode numbers."""
import os
import sys

import fusepy


class View(fusepy.Operations):
    def getattr(self, path, handle=None):
        status = os.lstat(sys.argv[1] + path)
        return {key: getattr(status, key) for key in ("st_mode", "st_size", "st_nlink")}

    def open(self, path, flags):
        return os.open(sys.argv[1] + path, flags)

    def read(self, path, size, offset, handle):
        return os.pread(handle, size, offset)

    def write(self, path, data, offset, handle):
        return os.pwrite(handle, data, offset)


fusepy.FUSE(View(), sys.argv[2])
