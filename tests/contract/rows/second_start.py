"""Rule S: a second start of the command is unverified."""

from driver.table import UNVERIFIED, Fault, Row

ROWS = [
    Row("wrapper_killed_in_setup", "A rank with a wrapper fails before `tdm_init_worker`",
        UNVERIFIED, "second time", script="#!/bin/sh\necho header >>notes\n./solver\n",
        faults=[Fault(point="setup")]),
]
