! The body of tdm_map_array for `extents` of 32 bits and `lower_bounds` of 64 bits.
character(*), intent(in) :: name
integer(int32), intent(in) :: extents(:)
integer(int64), intent(in) :: lower_bounds(:)
class(*), intent(inout), optional :: status
intent(inout) :: array

call map_int64_shape(name, array, int(extents, int64), lower_bounds, status)
