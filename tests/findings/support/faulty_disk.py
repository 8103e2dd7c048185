"""FUSE file system that forwards to a directory, and fails as its control files specify.

Usage: faulty_disk.py BACKING_DIRECTORY MOUNT_POINT CONTROL_DIRECTORY
  unreadable:        contains a file name; reads of that file fail with EIO.
  write_back_error:  writes are discarded; the next fsync of the file fails once with EIO.
  hung:              writes block until the control file is removed.
  hung_reads:        reads block until the control file is removed.
  direct_io:         if it exists at the start, files bypass the page cache and refuse MAP_SHARED.
"""
import errno
import os
import sys
import time

from fusepy import FUSE, FuseOSError, Operations

backing_directory, mount_point, control_directory = map(os.path.abspath, sys.argv[1:4])
STAT_KEYS = "st_atime st_ctime st_gid st_ino st_mode st_mtime st_nlink st_size st_uid".split()


def read_control_file(name):
    try:
        with open(os.path.join(control_directory, name)) as file:
            return file.read().strip()
    except FileNotFoundError:
        return None


class FaultyDisk(Operations):
    def __init__(self):
        self.failed_paths = set()

    def __call__(self, operation, path, *arguments):
        return super().__call__(operation, backing_directory + (path or ""), *arguments)

    chmod, mkdir, rmdir, unlink = os.chmod, os.mkdir, os.rmdir, os.unlink
    getxattr = listxattr = None

    def getattr(self, path, handle=None):
        status = os.lstat(path)
        return {key: getattr(status, key) for key in STAT_KEYS}

    def readdir(self, path, handle):
        return [".", ".."] + os.listdir(path)

    def rename(self, source, target):
        os.rename(source, backing_directory + target)

    def open(self, path, flags):
        return os.open(path, flags)

    def create(self, path, mode):
        return os.open(path, os.O_RDWR | os.O_CREAT, mode)

    def release(self, path, handle):
        os.close(handle)

    def truncate(self, path, size, handle=None):
        os.truncate(path, size)

    def read(self, path, size, offset, handle):
        while read_control_file("hung_reads") is not None:
            time.sleep(0.1)
        if read_control_file("unreadable") == os.path.basename(path):
            raise FuseOSError(errno.EIO)
        return os.pread(handle, size, offset)

    def write(self, path, data, offset, handle):
        while read_control_file("hung") is not None:
            time.sleep(0.1)
        if read_control_file("write_back_error") is None:
            return os.pwrite(handle, data, offset)
        self.failed_paths.add(path)
        os.ftruncate(handle, max(os.fstat(handle).st_size, offset + len(data)))
        return len(data)

    def fsync(self, path, is_data_only, handle):
        if path in self.failed_paths:
            self.failed_paths.remove(path)
            raise FuseOSError(errno.EIO)


uses_direct_io = read_control_file("direct_io") is not None
FUSE(FaultyDisk(), mount_point, foreground=True, use_ino=True, direct_io=uses_direct_io)
