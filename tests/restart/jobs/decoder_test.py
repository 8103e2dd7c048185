"""The decoder finds the same atomic instructions as objdump."""

import re
import subprocess
import unittest

from jobs import get_program

SITE_PATTERN = re.compile(r"^ *([0-9a-f]+):\t((?:[0-9a-f]{2} )+)\s*lock (cmpxchg|xadd) +(.*)", re.M)


def list_expected_sites(path):
    """Returns the address, size, displacement offset and name of each site."""
    listing = subprocess.check_output(["objdump", "--disassemble", "--wide", path], text=True)
    sites = []
    for address, code, name, operands in SITE_PATTERN.findall(listing):
        size = len(code.split())
        sites.append(f"{address} {size} {size - 4 if '(%rip)' in operands else 0} {name}")
    return sites


class DecoderTest(unittest.TestCase):
    def compare_sites(self, path):
        output = subprocess.check_output([get_program("openmp_list_sites"), path], text=True)
        expected_sites = list_expected_sites(path)
        self.assertGreater(len(expected_sites), 0)
        self.assertEqual(output.splitlines(), expected_sites)

    def test_vector_code_has_the_sites_of_objdump(self):
        self.compare_sites(get_program("openmp_vector_code.so"))

    def test_libraries_have_the_sites_of_objdump(self):
        for name in ("libgomp.so.1", "libstdc++.so.6"):
            with self.subTest(name):
                self.compare_sites(subprocess.check_output(["gcc", f"-print-file-name={name}"],
                                                           text=True).strip())
