"""Usage: fuse_view.py SOURCE MOUNT_POINT. A read-only view without stable inode numbers."""
import os
import sys

import fusepy


class View(fusepy.Operations):
    def getattr(self, path, handle=None):
        status = os.lstat(sys.argv[1] + path)
        return {key: getattr(status, key) for key in ("st_mode", "st_size", "st_nlink", "st_ino")}

    def read(self, path, size, offset, handle):
        with open(sys.argv[1] + path, "rb") as file:
            return os.pread(file.fileno(), size, offset)


fusepy.FUSE(View(), sys.argv[2])
