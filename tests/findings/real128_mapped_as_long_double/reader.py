"""Usage: reader.py DTYPE"""
import sys

import tidemark

with tidemark.Worker():
    tidemark.wait_barrier()
    try:
        totals = tidemark.map_array("totals", 3, sys.argv[1])
        print("values", [float(total) for total in totals])
    except tidemark.InvalidArgumentError as error:
        print("refused:", error)
