"""Rule O: output is delivered when a receiver has stored it by offset."""

ROWS = []
