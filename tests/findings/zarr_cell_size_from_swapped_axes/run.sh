#!/bin/bash
# A raster in Web Mercator at 53 degrees north is stored as Zarr. In the control it is netCDF.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/terrain.sh"
require_commands tidemark-flood gdal_translate

write_tile tile.tif 0 39 1 m
gdal_translate -q -a_srs EPSG:3857 -a_ullr 500000 7003000 504000 7000000 tile.tif reference.tif
if [ "$has_trigger" = 1 ]; then path=grid.zarr format=Zarr; else path=grid.nc format=netCDF; fi
gdal_translate -q -of $format reference.tif $path || finish_test 2 "NOT REACHED: GDAL cannot write $format"
compare_floods reference.tif $path '^tidemark-flood: [^w].*axis' "the projection's scale was taken at the point y,x"
