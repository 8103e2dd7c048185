# The membership model, after drains

A model that did not write this change has reviewed it by reading only.

`verify_successor` in `tests/membership/cluster.cpp` has a separate check for a completed withdrawal, which applied only if one node had left. It now applies to
any number of nodes, and recognizes a withdrawal by the previous record instead of the epoch's reason. The old rule was right before drains, which remove several
nodes at once. The new one keeps the requirement that each remaining replica was already in the previous configuration. It no longer limits a withdrawal
for pauses to one node.
