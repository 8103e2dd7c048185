#!/bin/bash
# tidemark-flood reads a VRT of one tile in metres and one that declares feet.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/terrain.sh"
require_commands tidemark-flood gdal_translate gdalbuildvrt

write_tile reference.tif 0 39 1 m
write_tile west.tif 0 19 1 m
if [ "$has_trigger" = 1 ]; then write_tile east.tif 20 39 3.280839895 ft; else write_tile east.tif 20 39 1 m; fi
gdalbuildvrt -q mosaic.vrt west.tif east.tif || exit 2

compare_floods reference.tif mosaic.vrt '^tidemark-flood: [^w].*unit|^tidemark-flood: [^w].*.ft.' \
  "the unit that east.tif declares was neither applied nor refused"
