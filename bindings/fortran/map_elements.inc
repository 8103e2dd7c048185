! The part of tdm_map_array that is independent of the element type.
subroutine map_elements(name, element_kind, element_size, array_rank, extents, lower_bounds, &
                        lower, upper, element_count, address, status)
  character(*), intent(in) :: name
  integer(c_int), intent(in) :: element_kind
  integer, intent(in) :: element_size, array_rank
  integer(int64), intent(in), optional :: extents(:), lower_bounds(:)
  integer(int64), intent(out) :: lower(max_rank), upper(max_rank), element_count
  type(c_ptr), intent(out) :: address
  class(*), intent(inout), optional :: status
  integer(int64) :: lengths(max_rank)
  integer(c_size_t), target :: c_extents(max_rank)
  type(tdm_array_type) :: array_type

  lengths = 1
  lower = 1
  if (present(extents)) then
    call copy_dimensions(extents, 'extents', lengths)
  else
    call copy_dimensions([integer(int64) ::], 'extents', lengths)
  end if
  if (present(lower_bounds)) call copy_dimensions(lower_bounds, 'lower_bounds', lower)
  lengths = max(lengths, 0_int64)
  upper = lower + lengths - 1
  c_extents = lengths
  array_type = tdm_array_type(element_kind, element_size, array_rank, c_loc(c_extents), 1)
  address = c_null_ptr
  call report_status(c_map_array(trim(name)//c_null_char, array_type, address), status)
  ! The product may overflow if the library has refused the extents.
  element_count = 0
  if (c_associated(address)) element_count = product(lengths)

contains

  subroutine copy_dimensions(source, argument_name, destination)
    integer(int64), intent(in) :: source(:)
    character(*), intent(in) :: argument_name
    integer(int64), intent(inout) :: destination(max_rank)
    character(max_message_length) :: message

    if (size(source) /= array_rank .or. array_rank > max_rank) then
      write (message, '(3(a, i0))') 'tdm_map_array: size('//argument_name//') is ', &
        size(source), '; expected the rank of array, ', array_rank, ', of at most ', max_rank
      error stop trim(message)//', for region "'//trim(name)//'"'
    end if
    destination(:array_rank) = source
  end subroutine

end subroutine
