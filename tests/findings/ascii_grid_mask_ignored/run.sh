#!/bin/bash
# A raster whose missing cells are marked by a mask is converted to an ASCII grid, for which GDAL
# writes a .msk file. The control converts it to a GeoTIFF with a .msk file.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/terrain.sh"
require_commands tidemark-flood gdal_translate

write_tile tile.tif 0 39 1 m
gdal_translate -q -a_nodata 0 tile.tif reference.tif
if [ "$has_trigger" = 1 ]; then path=masked.asc; else path=masked.tif; fi
gdal_translate -q --config GDAL_TIFF_INTERNAL_MASK NO -mask mask -a_nodata none reference.tif $path
[ -e $path.msk ] || finish_test 2 "NOT REACHED: GDAL wrote no mask"
compare_floods reference.tif $path '^tidemark-flood: [^w].*mask' "masked cells were read as ground"
