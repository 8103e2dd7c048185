# The copy of a VRT turned declared fills and averaged rows into walls

Findings: `warped_mosaic_fill_value`, `mosaic_with_hidden_no_data_value` and `averaged_mosaic_has_missing_rows`, by the tester
of the operator's fixes (a model). The fix of gaps in mosaics, e678a10, had caused or worsened them.

- **Symptom.** Flooded areas were too small, with status 0.
- **Cause.** The copy marks every cell that no source writes as missing. That overrode `INIT_DEST` and a hidden no-data
  value. GDAL's averaged source also leaves rows unwritten if it is read row by row at a fractional scale.
- **Fix.** A declared fill value stays. Such an averaged source becomes a complex source with average resampling.
- **Cost.** Its values differ slightly from those of `gdal_translate`, and its earlier snapshots are refused.
- **Tests.** The scripts.
