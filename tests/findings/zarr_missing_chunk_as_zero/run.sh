#!/bin/bash
# tidemark-flood reads a Zarr store without a fill value. One chunk is missing, as after an interrupted copy.
# The control's store is complete.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/terrain.sh"
require_commands tidemark-flood gdal_translate

write_tile reference.tif 0 39 4 m
gdal_translate -q -of Zarr -co BLOCKSIZE=10,20 reference.tif terrain.zarr
grep -q '"fill_value": *null' terrain.zarr/terrain/.zarray || finish_test 2 "NOT REACHED: the store has a fill value"
if [ "$has_trigger" = 1 ]; then rm terrain.zarr/terrain/1.1 || exit 2; fi

compare_floods reference.tif terrain.zarr '^tidemark-flood: [^w].*(chunk|missing|truncated)' \
  "the missing chunk was read as ground at 0 m"
