! The declarations for collectives.inc.
public :: tdm_contribute_values, tdm_get_reductions, tdm_contribute_location, tdm_get_location
public :: tdm_contribute_integer, tdm_contribute_integers
public :: tdm_get_integer_reduction, tdm_get_integer_reductions
public :: tdm_broadcast_bytes, tdm_get_broadcast, tdm_partition_indices, tdm_partition_grid

integer, parameter, public :: TDM_ROWS = 0, TDM_COLUMNS = 1, TDM_TILES = 2
! TDM_MAX_SLOT_SIZE in elements of 64 bits.
integer(int64), parameter :: max_reduction_length = 131072

type, public :: tdm_located_value
  real(real64) :: number
  integer(int64) :: location
end type

! Arrays are not class(*), because gfortran passes a section to one without its offset and stride.
interface tdm_contribute_values
  module procedure contribute_real32_values, contribute_real64_values
end interface
interface tdm_contribute_integers
  module procedure contribute_int32_values, contribute_int64_values
end interface
! gfortran 12's TRANSFER ignores the stride of a component, so arrays of numbers need none.
interface tdm_broadcast_bytes
  module procedure broadcast_int8_values, broadcast_int32_values, broadcast_int64_values
  module procedure broadcast_real32_values, broadcast_real64_values
end interface
interface tdm_partition_indices
  module procedure partition_int32_weights, partition_int64_weights
end interface
interface tdm_partition_grid
  module procedure partition_int8_grid, partition_logical32_grid, partition_logical64_grid
end interface

interface
  integer(c_int) function c_contribute_values(slot, operation, numbers, length) &
      bind(c, name='tdm_contribute_values')
    import
    integer(c_int), value :: slot, operation
    real(c_double), intent(in) :: numbers(*)
    integer(c_size_t), value :: length
  end function
  integer(c_int) function c_get_reductions(slot, operation, numbers, length) &
      bind(c, name='tdm_get_reductions')
    import
    integer(c_int), value :: slot, operation
    real(c_double), intent(inout) :: numbers(*)
    integer(c_size_t), value :: length
  end function
  integer(c_int) function c_contribute_integers(slot, operation, numbers, length) &
      bind(c, name='tdm_contribute_integers')
    import
    integer(c_int), value :: slot, operation
    integer(c_int64_t), intent(in) :: numbers(*)
    integer(c_size_t), value :: length
  end function
  integer(c_int) function c_get_integer_reductions(slot, operation, numbers, length) &
      bind(c, name='tdm_get_integer_reductions')
    import
    integer(c_int), value :: slot, operation
    integer(c_int64_t), intent(inout) :: numbers(*)
    integer(c_size_t), value :: length
  end function
  integer(c_int) function c_contribute_location(slot, operation, number, location) &
      bind(c, name='tdm_contribute_location')
    import
    integer(c_int), value :: slot, operation
    real(c_double), value :: number
    integer(c_int64_t), value :: location
  end function
  integer(c_int) function c_get_location(slot, operation, number, location) &
      bind(c, name='tdm_get_location')
    import
    integer(c_int), value :: slot, operation
    real(c_double), intent(inout) :: number
    integer(c_int64_t), intent(inout) :: location
  end function
  integer(c_int) function c_broadcast_bytes(slot, bytes, length) &
      bind(c, name='tdm_broadcast_bytes')
    import
    integer(c_int), value :: slot
    integer(c_int8_t), intent(in) :: bytes(*)
    integer(c_size_t), value :: length
  end function
  integer(c_int) function c_get_broadcast_size(slot, length) &
      bind(c, name='tdm_get_broadcast_size')
    import
    integer(c_int), value :: slot
    integer(c_size_t), intent(inout) :: length
  end function
  integer(c_int) function c_get_broadcast(slot, bytes, length) &
      bind(c, name='tdm_get_broadcast')
    import
    integer(c_int), value :: slot
    integer(c_int8_t), intent(inout) :: bytes(*)
    integer(c_size_t), value :: length
  end function
  integer(c_int) function c_partition_indices(weights, length, part, part_count, indices) &
      bind(c, name='tdm_partition_indices')
    import
    integer(c_int64_t), intent(in) :: weights(*)
    integer(c_size_t), value :: length
    integer(c_int), value :: part, part_count
    integer(c_size_t), intent(inout) :: indices(2)
  end function
  integer(c_int) function c_partition_grid(weights, row_count, column_count, layout, part, &
                                           part_count, rows, columns) &
      bind(c, name='tdm_partition_grid')
    import
    integer(c_int8_t), intent(in) :: weights(*)
    integer(c_size_t), value :: row_count, column_count
    integer(c_int), value :: layout, part, part_count
    integer(c_size_t), intent(inout) :: rows(2), columns(2)
  end function
end interface
