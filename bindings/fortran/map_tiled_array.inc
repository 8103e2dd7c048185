! What the specific procedures of tdm_map_tiled_array have in common; see map_array.inc.
character(*), intent(in) :: name
type(tdm_tiling), intent(in) :: tiling
class(*), intent(inout), optional :: status
intent(inout) :: array
pointer :: elements(:)
contiguous :: elements
integer(int64) :: l(max_rank), u(max_rank)
type(c_ptr) :: address

call map_tiled_elements(name, tiling, element_kind, storage_size(elements) / 8, array_rank, l, u, &
                        address, status)
if (.not. c_associated(address)) return
call c_f_pointer(address, elements, [product(u - l + 1)])
