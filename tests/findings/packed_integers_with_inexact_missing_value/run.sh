#!/bin/bash
# A variable of packed 32-bit integers has a missing_value that a float cannot hold exactly. In the control it is an integer.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/terrain.sh"
require_commands tidemark-flood ncgen

# Usage: write_packed_file PATH MISSING_VALUE. The first cell is missing.
write_packed_file() {
  write_netcdf "$1" int 100 1000 "z:scale_factor = 0.01; z:add_offset = -10.; z:missing_value = $2;"
  sed -i 's/^  z = [0-9]*/  z = -999999999/' grid.cdl && ncgen -o "$1" grid.cdl || finish_test 2 "NOT REACHED: no file"
}

write_packed_file reference.nc -999999999
write_packed_file packed.nc "$( ((has_trigger)) && echo -999999999.f || echo -999999999)"
compare_floods reference.nc packed.nc '^$' "the terrain was refused or misread"
