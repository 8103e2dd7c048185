"""Short seeds of random_campaign.py."""

from random_campaign import RandomTestCase
from sandbox import run_in_sandbox


class ShortRandomTest(RandomTestCase):
    @run_in_sandbox
    def test_two_faults(self):
        self.check_seed(1, fault_count=2)
