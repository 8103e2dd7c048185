#!/usr/bin/python3
import os

from two_steps import run_steps

listings = []


def read_first_entry():
    listings.append(os.scandir("local/tiles"))
    next(listings[0])


def close_listing():
    listings[0].close()
    return "closed"


run_steps(read_first_entry, close_listing)
