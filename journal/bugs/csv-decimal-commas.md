# Decimal commas in a comma-separated file cut the elevations

**Found by** the tester of inputs, a model. `500050,3301950,-3,90` under the header `x,y,z` was read as -3, and the flooded area was a third too large.

**Cause.** The number of fields was compared with the header only if a column lay between the coordinates and the elevation.

**Fix.** A comma-separated line may not have more fields than the header has names. Without a header, a fourth field of digits has two meanings unless some elevation has a decimal point, and is refused.

**Tests.** `csv_extra_field_truncates_elevations`, `PointList.RefusesCommasThatMayBeDecimalSeparators`.

**Cost.** A list without a header, with integer elevations and an integer fourth column, now needs a header. So does an unquoted comma in a last column of text.
