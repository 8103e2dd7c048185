#!/bin/bash
# tidemark-flood reads a warped VRT that fills the sea beyond a land tile with -5 m. The control
# converts it to GeoTIFF.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/terrain.sh"
require_commands tidemark-flood gdal_translate gdalwarp

write_tile tile.tif 0 39 1 m
gdal_translate -q -srcwin 0 0 40 18 tile.tif land.tif || exit 2
options=(-q -te 500000 3297000 504000 3300000 -tr 100 100 -wo INIT_DEST=-5 land.tif)
gdalwarp "${options[@]}" reference.tif && gdalwarp -of VRT "${options[@]}" coast.vrt || exit 2
path=coast.vrt
[ "$has_trigger" = 1 ] || gdal_translate -q coast.vrt coast.vrt.tif || exit 2
[ "$has_trigger" = 1 ] || path=coast.vrt.tif

compare_floods reference.tif "$path" '^tidemark-flood: [^w].*(INIT_DEST|fill)' "the declared fill value became a wall"
