#!/bin/bash
# A PCRaster map lacks its last rows. The control is complete.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/terrain.sh"
write_tile reference.tif 0 299 1 m
gdal_translate -q -of PCRaster -ot Float32 -mo PCRASTER_VALUESCALE=VS_SCALAR -a_nodata -9999 reference.tif dem.map || exit 2
((has_trigger)) && truncate --size=-12000 dem.map
# The missing cells are uninitialized memory, which this setting fills with zeros.
export MALLOC_PERTURB_=255
compare_floods reference.tif dem.map 'truncated|cannot read' "the truncated map was read as another terrain"
