#!/bin/bash
# tidemark-flood reads a VRT whose source is a VRT with a gap between its tiles.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/terrain.sh"
require_commands tidemark-flood gdal_translate gdalbuildvrt

write_tile west.tif 0 14 1 m
write_tile east.tif 25 39 1 m
gdalbuildvrt -q inner.vrt west.tif east.tif || exit 2
if [ "$has_trigger" = 1 ]; then gdalbuildvrt -q outer.vrt inner.vrt; else gdal_translate -q -of VRT inner.vrt outer.vrt; fi || exit 2

compare_floods inner.vrt outer.vrt '^tidemark-flood: [^w].*(gap|no-data|nested|cover|source)' \
  "the gap between the tiles was not treated as missing cells"
