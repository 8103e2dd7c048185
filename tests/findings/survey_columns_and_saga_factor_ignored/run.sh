#!/bin/bash
# A CSV file has the surveyors' columns N, E and Z, and a SAGA grid has decimetres with Z_FACTOR 0.1.
# The control has the names Northing and Easting, and metres with Z_FACTOR 1.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/terrain.sh"
require_commands tidemark-flood gdal_translate

if [ "$has_trigger" = 1 ]; then header=N,E,Z factor=10 z_factor=0.1; else header=Northing,Easting,Z factor=1 z_factor=1; fi
write_tile reference.tif 0 39 1 m
echo $header >points.csv
print_elevations 0 39 1 0 | tac |
  awk -v OFS=, '{ for (i = 1; i <= NF; ++i) print 3296950 + 100 * NR, 499950 + 100 * i, $i }' >>points.csv
(compare_floods reference.tif points.csv '^tidemark-flood: [^w].*column' "northing was read as x")
first_status=$?
write_tile scaled.tif 0 39 $factor m
gdal_translate -q -of SAGA scaled.tif grid.sdat && sed -i "s/^Z_FACTOR.*/Z_FACTOR\t= $z_factor/" grid.sgrd || exit 2
(compare_floods reference.tif grid.sdat '^tidemark-flood: [^w].*factor' "Z_FACTOR was ignored") || exit
((first_status == 0)) || finish_test $first_status "BUG: northing was read as x"
