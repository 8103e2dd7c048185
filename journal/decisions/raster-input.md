# Reading real rasters

## Problem

`tidemark-flood` took GDAL's geotransform and band unit, and silenced GDAL's warnings. It ended with
status 0 and a wrong map for netCDF depths (`positive="down"`), netCDF variables ordered (lon, lat), a
vertical coordinate system in feet, a wave tank of 2 cm cells that it read as degrees, NaN in an ASCII
grid of integers, and GeoClaw's `xlower`.

## ASCII grids

The first plan was to keep GDAL's driver and force `AAIGRID_DATATYPE=Float64`, which repairs NaN among
integers. Probing GDAL 3.6.2 with grids of 2 x 2 cells showed more misreads, none with an error:

| After the first five header lines | GDAL's values |
|---|---|
| `nan`, `1`, `2`, `3`, one per line | 1 2 3 0 |
| An indented `NODATA_value -9`, then `-9 1`, `2 3` | 0 -9 -9 1 |
| A line with one space before `NODATA_value -9`, then the same | 0 -9 -9 1 |

The validator already split every line, and would have had to mirror each such rule. It now keeps the
numbers and stores them in a GDAL dataset in memory, which also makes GeoClaw's headers readable. GDAL
still reads the `.prj` and `.aux.xml`. The cost is up to 12 bytes per cell of the whole file while it is
read, also with `--window`.

## netCDF

The two-dimensional driver supplies values, masks and the coordinate system. Axis order, direction, unit
and spacing come from the coordinate variables, through GDAL's multidimensional interface.

## Files that declare nothing

Refusing every file without a unit would refuse GEBCO's ASCII downloads and most GeoTIFFs, which have no
elevation unit. So defaults remain where the alternative is implausible, and each is printed with its
option. Degrees used to be assumed for cells of up to 0.1, a range that includes laboratory basins. The
limit is now 0.005, just above GEBCO's 15 arc-seconds. A grid in feet with no `.prj` is still read as
metres, with that warning.
