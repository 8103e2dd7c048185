#!/bin/bash
# Three netCDF grids are stored as Zarr, with the attributes that xarray and rioxarray write.
# The control reads the netCDF originals.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/terrain.sh"
require_commands tidemark-flood ncgen gdalmdimtranslate gdalsrsinfo

# Usage: compare_with_zarr NAME FACTOR ATTRIBUTES_IN_CDL ATTRIBUTE_PATH ATTRIBUTES_IN_JSON
compare_with_zarr() {
  write_netcdf plain.nc short "$2" 0 ""
  gdalmdimtranslate -q -of Zarr -co CREATE_ZMETADATA=NO plain.nc $1.zarr || exit 2
  write_netcdf $1.nc short "$2" 0 "$3"
  python3 -c 'import json, os, sys
attributes = json.load(open(sys.argv[1])) if os.path.exists(sys.argv[1]) else {}
json.dump({**attributes, **json.loads(sys.argv[2])}, open(sys.argv[1], "w"))' $1.zarr/$4 "$5" || exit 2
  if [ $1 = mercator ]; then
    mkdir $1.zarr/crs
    echo '{"zarr_format": 2, "shape": [], "chunks": [], "dtype": "<i4", "compressor": null, "filters": null,
      "order": "C", "fill_value": null}' >$1.zarr/crs/.zarray
    echo "{\"_ARRAY_DIMENSIONS\": [], \"crs_wkt\": \"$wkt\", \"spatial_ref\": \"$wkt\"}" >$1.zarr/crs/.zattrs
  fi
  if [ "$has_trigger" = 1 ]; then path=$1.zarr; else path=$1.nc; fi
  (compare_floods $1.nc $path '^tidemark-flood: [^w].*(--crs|--positive|valid)' "$1")
  case $? in 1) failures+=($1) ;; 2) exit 2 ;; esac
}
failures=()
wkt=$(gdalsrsinfo --single-line -o wkt1 EPSG:3857 | tr -d '\n' | sed 's/"/\\"/g')
compare_with_zarr mercator 4 "z:grid_mapping = \"crs\"; int crs; crs:crs_wkt = \"$wkt\"; crs:spatial_ref = \"$wkt\";" \
  z/.zattrs '{"grid_mapping": "crs"}'
compare_with_zarr direction -4 ':geospatial_vertical_positive = "down";' .zattrs '{"geospatial_vertical_positive": "down"}'
compare_with_zarr range 4 'z:valid_range = -20s, 1s;' z/.zattrs '{"valid_range": [-20, 1]}'
((${#failures[@]} == 0)) || finish_test 1 "BUG: another flood than with netCDF: ${failures[*]}"
finish_test 0 "PASS: the declarations were applied or refused"
