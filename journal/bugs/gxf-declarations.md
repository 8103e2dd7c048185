# The scale, unit and rotation of a GXF grid were ignored

**Found by** the tester of the clients and connectors, a model.

**Cause.** GDAL reports none of `#TRANSFORM`, `#UNIT_LENGTH` and `#ROTATION` for an uncompressed grid without a projection, and the check of text grids read only two other keys.

**Fix.** `GxfHeader` reads all keys, and refuses these unless they are neutral or GDAL applies them.

**Test.** `gxf_declarations_are_ignored`. **Cost.** None.
