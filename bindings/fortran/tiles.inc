! The procedures of tiled arrays that are independent of the element type. Indices count from 1.

! The rank owns the indices `first` to `last`, and reads `halo_width` more on each side.
type(tdm_tile_dimension) function describe_logical32_range(extent, first, last, halo_width, &
                                                           is_periodic) result(part)
  class(*), intent(in) :: extent, first, last
  class(*), intent(in), optional :: halo_width
  logical(int32), intent(in), optional :: is_periodic

  part%counts%extent = convert_integer(extent, 'extent')
  part%counts%begin = convert_integer(first, 'first') - 1
  part%counts%end = max(convert_integer(last, 'last'), part%counts%begin)
  if (present(halo_width)) part%counts%halo_width = convert_integer(halo_width, 'halo_width')
  if (part%counts%halo_width < 0) error stop 'tdm_tile_range: halo_width is negative'
  if (present(is_periodic)) part%counts%is_periodic = merge(1, 0, is_periodic)
end function

type(tdm_tile_dimension) function describe_logical64_range(extent, first, last, halo_width, &
                                                           is_periodic) result(part)
  class(*), intent(in) :: extent, first, last
  class(*), intent(in), optional :: halo_width
  logical(int64), intent(in) :: is_periodic
  part = describe_logical32_range(extent, first, last, halo_width, logical(is_periodic, int32))
end function

type(tdm_tile_dimension) function list_int64_indices(extent, owned, ghosts) result(part)
  class(*), intent(in) :: extent
  integer(int64), intent(in) :: owned(:), ghosts(:)
  integer(c_size_t), allocatable :: indices(:)

  part%counts%extent = convert_integer(extent, 'extent')
  part%counts%owned_count = size(owned, kind=c_size_t)
  part%counts%ghost_count = size(ghosts, kind=c_size_t)
  ! ALLOCATE or a temporary array would require the runtime of gfortran 10.
  indices = spread(0_c_size_t, 1, part%counts%owned_count + part%counts%ghost_count)
  indices(:part%counts%owned_count) = owned - 1
  indices(part%counts%owned_count + 1:) = ghosts - 1
  call move_alloc(indices, part%indices)
end function

type(tdm_tile_dimension) function list_int32_indices(extent, owned, ghosts) result(part)
  class(*), intent(in) :: extent
  integer(int32), intent(in) :: owned(:), ghosts(:)
  part = list_int64_indices(extent, int(owned, int64), int(ghosts, int64))
end function

! `flags` is a sum of TDM_COMPACT and the other flags of tidemark/tiles.h, by default 0.
subroutine tdm_declare_tiling(name, dimensions, tiling, flags, status)
  character(*), intent(in) :: name
  type(tdm_tile_dimension), intent(in), target :: dimensions(:)
  type(tdm_tiling), intent(out) :: tiling
  class(*), intent(in), optional :: flags
  class(*), intent(inout), optional :: status
  type(c_tile_dimension) :: c_dimensions(size(dimensions))
  integer(c_int) :: all_flags
  integer :: number

  do number = 1, size(dimensions)
    c_dimensions(number) = dimensions(number)%counts
    if (c_dimensions(number)%owned_count + c_dimensions(number)%ghost_count == 0) cycle
    c_dimensions(number)%indices = c_loc(dimensions(number)%indices)
  end do
  all_flags = fortran_order_flag
  if (present(flags)) all_flags = ior(all_flags, convert_to_c_int(flags, 'flags'))
  tiling%dimension_count = size(dimensions)
  call report_status(c_declare_tiling(trim(name)//c_null_char, size(dimensions, kind=c_size_t), &
                                      c_dimensions, all_flags, tiling%handle), status)
end subroutine

subroutine map_tiled_elements(name, tiling, element_kind, element_size, array_rank, lower, upper, &
                              address, status)
  character(*), intent(in) :: name
  type(tdm_tiling), intent(in) :: tiling
  integer(c_int), intent(in) :: element_kind
  integer, intent(in) :: element_size, array_rank
  integer(int64), intent(out) :: lower(max_rank), upper(max_rank)
  type(c_ptr), intent(out) :: address
  class(*), intent(inout), optional :: status
  integer(c_size_t) :: number

  address = c_null_ptr
  call report_status(c_map_tiled_array(trim(name)//c_null_char, tiling%handle, element_kind, &
                                       int(element_size, c_size_t), address), status)
  lower = 0
  upper = 1
  if (.not. c_associated(address)) return
  if (array_rank /= tiling%dimension_count) then
    error stop 'tdm_map_tiled_array: the rank of array differs from that of the tiling, for "'// &
      trim(name)//'"'
  end if
  do number = 1, array_rank
    call report_status(c_get_stored_range(tiling%handle, number - 1, lower(number), upper(number)))
  end do
  lower = lower + 1
end subroutine

! Each of the first `array_rank` columns of `slices` becomes a tdm_slice.
subroutine store_int64_slices(array_rank, first, last, step, slices)
  integer, intent(in) :: array_rank
  integer(int64), intent(in) :: first(:), last(:)
  integer(int64), intent(in), optional :: step(:)
  integer(c_size_t), intent(out) :: slices(3, max_rank)
  logical :: has_wrong_size

  if (array_rank > max_rank) error stop 'tdm_gather_cells: array is not a tiled array'
  has_wrong_size = size(first) /= array_rank .or. size(last) /= array_rank
  if (present(step)) has_wrong_size = has_wrong_size .or. size(step) /= array_rank
  if (has_wrong_size) then
    error stop 'tdm_gather_cells: the size of first, last or step is not the rank of array'
  end if
  slices = 1
  slices(1, :array_rank) = first - 1
  slices(2, :array_rank) = last
  if (present(step)) slices(3, :array_rank) = max(step, 0_int64)
end subroutine

subroutine store_int32_slices(array_rank, first, last, step, slices)
  integer, intent(in) :: array_rank
  integer(int32), intent(in), optional :: first(:), last(:), step(:)
  integer(c_size_t), intent(out) :: slices(3, max_rank)

  if (.not. (present(first) .and. present(last))) then
    error stop 'tdm_gather_cells: first or last is missing'
  else if (present(step)) then
    call store_int64_slices(array_rank, int(first, int64), int(last, int64), int(step, int64), &
                            slices)
  else
    call store_int64_slices(array_rank, int(first, int64), int(last, int64), slices=slices)
  end if
end subroutine

subroutine gather_elements(array, buffer, size_bytes, slices, status)
  type(c_ptr), intent(in) :: array, buffer
  integer(int64), intent(in) :: size_bytes
  integer(c_size_t), intent(in), optional, target :: slices(3, *)
  class(*), intent(inout), optional :: status
  type(c_ptr) :: slices_address

  slices_address = c_null_ptr
  if (present(slices)) slices_address = c_loc(slices)
  call report_status(c_gather_cells(array, slices_address, buffer, size_bytes), status)
end subroutine

subroutine copy_elements(source, destination, status)
  type(c_ptr), intent(in) :: source, destination
  class(*), intent(inout), optional :: status
  call report_status(c_copy_tiled_array(source, destination), status)
end subroutine
