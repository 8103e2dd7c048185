# An incomplete line that appears early

`tests/resume/random_campaign.py` failed in 1 of 20 runs of seed 1 on overloaded cores, with the line `rank 2 step 1 `. The test was wrong.
The launcher shows an incomplete line after 1 s if no other rank has printed, and ends it when one does, as streams.md says.

Under a launcher, the oracle now joins an attempt's first line with its rest, if the two give a line of the undisturbed job. All other lines must still be whole,
and each must still appear once and in order. With the other ranks' first lines delayed by 3 s, the old oracle fails and the new one passes.

**Review,** by reading, by a model that did not write it. The old oracle rejected what streams.md allows, so it was wrong. The new one still requires each byte of each line, once and in each rank's order, and it joins at most
one pair in an attempt, only under a launcher, and only into an expected line. It is as strict as the manual on the contents. It cannot see times, so it would accept a first line that was split without the delay of 1 s.
It is stricter than the manual elsewhere: a later line that appears early, or a split within the first five bytes, would fail it falsely.
