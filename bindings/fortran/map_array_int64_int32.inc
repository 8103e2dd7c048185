! The body of tdm_map_array for `extents` of 64 bits and `lower_bounds` of 32 bits.
character(*), intent(in) :: name
integer(int64), intent(in) :: extents(:)
integer(int32), intent(in) :: lower_bounds(:)
class(*), intent(inout), optional :: status
intent(inout) :: array

call map_int64_shape(name, array, extents, int(lower_bounds, int64), status)
