! What the specific procedures of tdm_gather_cells with 64-bit bounds have in common.
target :: array(..)
intent(inout) :: elements
integer(int64), intent(in) :: first(:), last(:)
integer(int64), intent(in), optional :: step(:)
class(*), intent(inout), optional :: status
integer(c_size_t) :: slices(3, max_rank)

call store_int64_slices(rank(array), first, last, step, slices)
call gather_contiguous(array, elements, slices, status)
