# An incomplete line that appears early

`tests/resume/random_campaign.py` failed in 1 of 20 runs of seed 1 on overloaded cores, with the line `rank 2 step 1 `. The test was wrong.
The launcher shows an incomplete line after 1 s if no other rank has printed, and ends it when one does, as streams.md says.

Under a launcher, the oracle now joins an attempt's first line with its rest, if the two give a line of the undisturbed job. All other lines must still be whole,
and each must still appear once and in order. With the other ranks' first lines delayed by 3 s, the old oracle fails and the new one passes.

No second reader has checked this change.
