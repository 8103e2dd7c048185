# A sheared projection overstated areas

The tester of the clients, a model, found it (`sheared_projection_overstates_area`). In the sinusoidal projection, a cell of
10,000 m² in the Bay of Bengal entered the model with 11,600 m².

**Cause.** `apply_projection_scale` measured the lengths of the two axes on the ground, but not their angle.

**Fix.** The model's cells are rectangles, so a raster is refused if that angle differs from 90 degrees by more than 8. There the
error of the area reaches 1%, which is also the precision of the scale. The angle comes from chords, which stay accurate at a pole.

**Test.** `PointList.RefusesProjectionOnlyWhereItIsSheared`.

**Cost.** Such rasters need `gdalwarp`.
