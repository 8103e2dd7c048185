# `fortran_target_argument_is_copied`

The script accepted a wrong sum with status 0 if `-fcheck=array-temps` had printed a warning, because the manual promised no more. It took a status of 1 for a missed trigger.
It now compiles without that option, and requires the right sum, or status 1 with the line of the call and no result. The form without `contiguous` must still give the right sum.
The new script fails on 98936ca6.

`check_tarball.sh` passes gfortran only the link options of `tidemark.pc`, as the manual did. Its compile options now have one for C, about which gfortran warns.

# `fortran_broadcast_of_component_is_wrong`

Its program called `TRANSFER` itself, whose result is wrong before Tidemark gets it, so no change of the product could pass it. It now passes the component as the manual says,
and requires the same values. The old form moved to the open finding `fortran_section_is_miscompiled`.
