! What the specific procedures of tdm_gather_cells with 32-bit or no bounds have in common.
target :: array(..)
intent(inout) :: elements
integer(int32), intent(in), optional :: first(:), last(:), step(:)
class(*), intent(inout), optional :: status
integer(c_size_t) :: slices(3, max_rank)

if (present(first) .or. present(last) .or. present(step)) then
  call store_int32_slices(rank(array), first, last, step, slices)
  call gather_contiguous(array, elements, slices, status)
else
  call gather_contiguous(array, elements, status=status)
end if
