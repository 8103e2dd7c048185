#!/bin/bash
# A VRT fills the no-data cells of an ASCII grid, which are its sea, with -5 m. In the control the
# source is a GeoTIFF.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/terrain.sh"
require_commands tidemark-flood gdal_translate gdalbuildvrt

write_tile tile.tif 0 39 1 m
gdal_translate -q -srcwin 0 0 40 18 -a_nodata -9999 tile.tif land.tif &&
  gdal_translate -q -srcwin 0 0 40 30 land.tif coast.tif && gdal_translate -q -of AAIGrid coast.tif coast.asc || exit 2
if [ "$has_trigger" = 1 ]; then source_path=coast.asc; else source_path=coast.tif; fi
gdalbuildvrt -q -hidenodata -vrtnodata -5 coast.vrt "$source_path" && gdal_translate -q coast.vrt reference.tif || exit 2

compare_floods reference.tif coast.vrt '^tidemark-flood: [^w].*(HideNoData|fill)' "the declared fill value became a wall"
