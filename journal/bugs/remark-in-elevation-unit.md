# A remark in the unit exchanged land and sea

**Found by** the tester of the clients and connectors, a model. The unit "m (negative below sea level)" negated every height, without a warning.

**Cause.** Any occurrence of down, below or depth declared the direction, and any text in parentheses was accepted, also "(x100)".

**Fix.** A unit or standard name declares a direction only if it has the words of one direction and no negation. Otherwise the file needs `--positive`. A remark with a factor makes the unit unknown.
`_CoordinateZisPositive` is applied, and a name with "below" or "down positive" needs the option.

**Test.** `unit_remark_inverts_elevations`. **Cost.** Such files need an option.

**Wrong guesses.** The first fix listed the words of negation, and the tester of that fix, a model, got past it with "-ve" and "<0" (`abbreviated_remark_inverts_elevations`). A remark that mentions a
direction must now have one of a few forms, whose first version let the unit swallow another direction (`datum_below_sea_level_inverts_elevations`). That fix also took a year in parentheses for a factor, in the parser that optional attributes use, so feet became metres (`year_in_unit_makes_feet_metres`).
The factor is now checked only where an unknown unit is an error.
