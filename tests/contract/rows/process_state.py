"""Rule A: process state is an allow list of calls and their arguments."""

ROWS = []
