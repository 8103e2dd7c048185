"""The function of crash_points.h, for programs in Python."""

import ctypes
import os

LIBRARY = ctypes.CDLL(os.path.join(os.path.dirname(__file__), "libcrash_points.so"))


def reach_crash_point(point):
    LIBRARY.reach_crash_point(point.encode())
