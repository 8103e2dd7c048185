"""Runs the rows of the restart contract on emulated hosts."""
