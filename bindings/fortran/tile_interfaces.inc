! The declarations for tiles.inc.
public :: tdm_declare_tiling, tdm_tile_range, tdm_tile_indices
! These names are only for the modules of the element types.
public :: map_tiled_elements, gather_elements, copy_elements, store_int32_slices, store_int64_slices

integer, parameter, public :: TDM_COMPACT = 2, TDM_ALLOW_INVALID_OPERATIONS = 4
integer, parameter, public :: TDM_CHECK_ALL_ACCESSES = 8, TDM_RESERVE_HALO = 16
integer, parameter :: fortran_order_flag = 1

type, bind(c) :: c_tile_dimension
  integer(c_size_t) :: extent = 0, begin = 0, end = 0, halo_width = 0
  integer(c_int) :: is_periodic = 0
  type(c_ptr) :: indices = c_null_ptr
  integer(c_size_t) :: owned_count = 0, ghost_count = 0
end type

! A result of tdm_tile_range or tdm_tile_indices.
type, public :: tdm_tile_dimension
  private
  type(c_tile_dimension) :: counts
  integer(c_size_t), allocatable :: indices(:)
end type

type, public :: tdm_tiling
  private
  type(c_ptr) :: handle = c_null_ptr
  integer :: dimension_count = 0
end type

interface tdm_tile_range
  module procedure describe_logical32_range, describe_logical64_range
end interface
interface tdm_tile_indices
  module procedure list_int32_indices, list_int64_indices
end interface

interface
  integer(c_int) function c_declare_tiling(name, dimension_count, dimensions, flags, handle) &
      bind(c, name='tdm_declare_tiling')
    import
    character(kind=c_char), intent(in) :: name(*)
    integer(c_size_t), value :: dimension_count
    type(c_tile_dimension), intent(in) :: dimensions(*)
    integer(c_int), value :: flags
    type(c_ptr), intent(inout) :: handle
  end function
  integer(c_int) function c_get_stored_range(handle, number, begin_index, end_index) &
      bind(c, name='tdm_get_stored_range')
    import
    type(c_ptr), value :: handle
    integer(c_size_t), value :: number
    integer(c_int64_t), intent(inout) :: begin_index, end_index
  end function
  integer(c_int) function c_map_tiled_array(name, handle, element_kind, element_size, address) &
      bind(c, name='tdm_map_tiled_array')
    import
    character(kind=c_char), intent(in) :: name(*)
    type(c_ptr), value :: handle
    integer(c_int), value :: element_kind
    integer(c_size_t), value :: element_size
    type(c_ptr), intent(inout) :: address
  end function
  integer(c_int) function c_gather_cells(array, slices, buffer, size_bytes) &
      bind(c, name='tdm_gather_cells')
    import
    type(c_ptr), value :: array, slices, buffer
    integer(c_size_t), value :: size_bytes
  end function
  integer(c_int) function c_copy_tiled_array(source, destination) &
      bind(c, name='tdm_copy_tiled_array')
    import
    type(c_ptr), value :: source, destination
  end function
end interface
