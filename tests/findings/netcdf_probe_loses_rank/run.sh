#!/bin/bash
# As recreated_local_file_loses_rank, with the interpreter in NETCDF_PYTHON, which has netCDF4 with netCDF-C 4.10.
# `run.sh control` kills the node too, but each step's file has a new name.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
select_python
python=${NETCDF_PYTHON:-$python}
"$python" -c 'import netCDF4' || finish_test 2 "NOT REACHED: set NETCDF_PYTHON to an interpreter with netCDF4"
printf '#!/bin/sh\nexec %s %s "$1"\n' "$python" "$source_directory/program.py" >solver
chmod +x solver
source "$support_directory/local_disks.sh"

scenario=same_name
[ "$mode" = control ] && scenario=new_names
mode=trigger run_scenario finished program $scenario

finish_scenarios "a rank was lost when it replaced a file that it does not need"
