#!/bin/bash
# One GeoTIFF has positive=down among the tags of the dataset, and one has a three-dimensional coordinate system with
# heights in feet. In the control, the bands have these declarations.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/terrain.sh"
write_tile reference.tif 0 39 4 m
write_tile feet.tif 0 39 4 ft
if ((has_trigger)); then
  write_tile values.tif 0 39 -4 m
  gdal_translate -q -mo positive=down values.tif down.tif || exit 2
  write_tile values.tif 0 39 4 ''
  gdal_translate -q -a_srs '+proj=utm +zone=16 +datum=WGS84 +vunits=ft' values.tif heights.tif || exit 2
else
  write_netcdf values.nc float -4 0 'z:positive = "down";'
  gdal_translate -q -a_srs EPSG:32616 values.nc down.tif && cp feet.tif heights.tif || exit 2
fi
(compare_floods reference.tif down.tif 'positive' "the dataset's positive=down was ignored")
direction_status=$?
(compare_floods feet.tif heights.tif 'f(oo|ee)t' "the heights in feet were taken as metres")
unit_status=$?
exit $((direction_status > unit_status ? direction_status : unit_status))
