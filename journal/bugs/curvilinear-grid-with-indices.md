# A curvilinear grid was flooded with cells of 1 m

**Found by** the tester of the clients and connectors, a model.

**Cause.** Such a grid was recognized only by absent coordinate variables. Index variables without a unit were taken as metres.

**Fix.** A variable that has two-dimensional coordinates, and no unit of x and y, needs `--units`.

**Test.** `curvilinear_grid_gets_cells_of_one_metre`. **Cost.** None.
