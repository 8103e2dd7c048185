! The body of tdm_map_array for `extents` and `lower_bounds` of 32 bits.
character(*), intent(in) :: name
integer(int32), intent(in) :: extents(:)
integer(int32), intent(in), optional :: lower_bounds(:)
class(*), intent(inout), optional :: status
intent(inout) :: array

if (present(lower_bounds)) then
  call map_int64_shape(name, array, int(extents, int64), int(lower_bounds, int64), status)
else
  call map_int64_shape(name, array, int(extents, int64), status=status)
end if
