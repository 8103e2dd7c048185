# Declarations of Zarr stores, CSV files and SAGA grids were ignored

The tester of the clients, a model, found these. Each gave another flood with status 0. The findings are
`zarr_coordinate_system_and_range_ignored` and `survey_columns_and_saga_factor_ignored`.

| Input | Cause | Fix |
|---|---|---|
| Zarr attributes | Only the variable's own scalar attributes were copied | All attributes are copied, also lists and those of its groups |
| Zarr `grid_mapping` | GDAL 3.6 reads only `_CRS` | `read_declared_system` reads the mapping's WKT. It is the only source of a file's system. A projection without WKT, or one that a VRT lacks, is refused |
| CSV columns `N,E,Z` | A header passed unless a known name contradicted the order x, y, z | A header is refused unless it confirms that order or only numbers the columns. Names in a comment count too |
| SAGA `Z_FACTOR` | GDAL ignores it | Refused, like a GRASS `multiplier` |

The search for the same mistake added Zarr's `_FillValue` attribute and `_Unsigned`, a grid mapping that only `coordinates` lists,
SAGA's `Z_OFFSET` and `UNIT`, and a unit at the end of the values' name.

**Tests.** `ZarrStore`, `PointList` and `SagaGrid` in `tests/flood/application/ignored_declarations_test.cpp`.

**Cost.** A CSV file whose coordinates have unknown names is refused even if they are in the order x, y. Nothing in it tells it
from a transposed one. A Zarr store whose grid mapping has only CF parameters needs `--crs`.

**Not covered.** No general rule exists for the headers of GDAL's other formats: a key that a driver drops leaves no trace in its
interface.
