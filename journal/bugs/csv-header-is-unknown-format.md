# An ordinary CSV header made the file an unknown format

**Found by** the tester of inputs, a model: `x,y,elevation_m`, `X (m),Y (m),Z (m)`, a byte order mark, and UTF-16.

**Cause.** GDAL identifies a list of points only if its first lines have few kinds of characters, and the checks of text ran only after that.

**Fix.** A `.csv`, `.xyz` or `.txt` file that no driver identifies goes through the same checks, which copy its numbers to memory for GDAL to arrange as a grid. UTF-16 is refused by name.

**Tests.** `ordinary_csv_is_an_unknown_format`, `PointList.ReadsHeadersThatGdalDoesNotIdentify`. **Cost.** Such a file's points are in memory as text while it is read.

The tester of this fix, a model, saw that it let `z [in]`, `z [km]` and `z [0.01 m]` pass as metres, and that a line beginning with `#N/A` counted as a comment. These are now refused.
