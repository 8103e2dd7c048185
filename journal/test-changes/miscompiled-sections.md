# `fortran_section_is_miscompiled`

The script ran three forms in one program, and took every error for a missed trigger. It now runs each by itself. `TRANSFER` must give the right sum. The other two must give that, or an error
with the line and no result. The new script fails with the earlier plugin.
