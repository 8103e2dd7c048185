! What the specific procedures of tdm_map_array have in common. The including procedure declares
! `array` and `array_rank`, and associates `array` with `elements` afterwards.
character(*), intent(in) :: name
integer(int64), intent(in), optional :: extents(:), lower_bounds(:)
class(*), intent(inout), optional :: status
intent(inout) :: array
pointer :: elements(:)
contiguous :: elements
integer(int64) :: l(max_rank), u(max_rank), element_count
type(c_ptr) :: address

call map_elements(name, element_kind, storage_size(elements) / 8, array_rank, extents, &
                  lower_bounds, l, u, element_count, address, status)
if (.not. c_associated(address)) return
call c_f_pointer(address, elements, [element_count])
