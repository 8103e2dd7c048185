# Declarations of a raster that GDAL does not pass on were ignored

The tester of the operator's tools, a model, found these. Each gave another flood with status 0.

| Test in `tests/findings` | Cause | Fix |
|---|---|---|
| `zarr_attributes_ignored` | The Zarr driver puts no attributes into the band's metadata, and coordinate variables were read only for netCDF | Both formats go through `open_array_variable`, which replaces two lookups of the netCDF variable |
| `zarr_cell_size_from_swapped_axes` | The driver reports the axis mapping of the array's dimensions, although its geotransform has x first | Every coordinate system gets the traditional order |
| `ascii_grid_mask_ignored` | The in-memory copy of an ASCII grid omitted the `.msk` file | The mask is copied |
| `crs_option_discards_vertical_system` | `--crs` replaced the whole compound system | A horizontal system leaves the vertical one in force |
| `mosaic_ignores_netcdf_coordinate_unit` | Only the outermost file's coordinate variables were read | A source whose unit or axis order the VRT lacks is refused |

`packed_netcdf_with_floating_point_limits`, from the tester of the operator's fixes, a model, was a refusal with a false cause. A
floating-point valid range counted as unpacked even if it ended at 32767. A range that ends at the maximum of the stored type is now
in stored values.

**Cost.** A netCDF or Zarr source of a VRT is opened once more.
