! Reductions of arrays, of integers and with a location, broadcasts, and weighted partitions.

subroutine contribute_real32_values(slot, operation, numbers, status)
  class(*), intent(in) :: slot, operation
  real(real32), intent(in) :: numbers(:)
  class(*), intent(inout), optional :: status
  call contribute_real64_values(slot, operation, real(numbers, real64), status)
end subroutine

subroutine contribute_real64_values(slot, operation, numbers, status)
  class(*), intent(in) :: slot, operation
  real(real64), intent(in) :: numbers(:)
  class(*), intent(inout), optional :: status
  call report_status(c_contribute_values(convert_to_c_int(slot, 'slot'), &
    convert_to_c_int(operation, 'operation'), numbers, size(numbers, kind=c_size_t)), status)
end subroutine

subroutine contribute_int32_values(slot, operation, numbers, status)
  class(*), intent(in) :: slot, operation
  integer(int32), intent(in) :: numbers(:)
  class(*), intent(inout), optional :: status
  call contribute_int64_values(slot, operation, int(numbers, int64), status)
end subroutine

subroutine contribute_int64_values(slot, operation, numbers, status)
  class(*), intent(in) :: slot, operation
  integer(int64), intent(in) :: numbers(:)
  class(*), intent(inout), optional :: status
  call report_status(c_contribute_integers(convert_to_c_int(slot, 'slot'), &
    convert_to_c_int(operation, 'operation'), numbers, size(numbers, kind=c_size_t)), status)
end subroutine

subroutine tdm_contribute_integer(slot, operation, number, status)
  class(*), intent(in) :: slot, operation, number
  class(*), intent(inout), optional :: status
  call contribute_int64_values(slot, operation, [convert_integer(number, 'number')], status)
end subroutine

! The library refuses a length outside this range before it stores a result.
integer(int64) function limit_length(length)
  class(*), intent(in) :: length
  limit_length = min(max(convert_integer(length, 'length'), 0_int64), max_reduction_length)
end function

function tdm_get_reductions(slot, operation, length, status) result(numbers)
  class(*), intent(in) :: slot, operation, length
  class(*), intent(inout), optional :: status
  real(real64), allocatable :: numbers(:)

  numbers = spread(0.0_real64, 1, limit_length(length))
  call report_status(c_get_reductions(convert_to_c_int(slot, 'slot'), &
    convert_to_c_int(operation, 'operation'), numbers, convert_integer(length, 'length')), status)
end function

function tdm_get_integer_reductions(slot, operation, length, status) result(numbers)
  class(*), intent(in) :: slot, operation, length
  class(*), intent(inout), optional :: status
  integer(int64), allocatable :: numbers(:)

  numbers = spread(0_int64, 1, limit_length(length))
  call report_status(c_get_integer_reductions(convert_to_c_int(slot, 'slot'), &
    convert_to_c_int(operation, 'operation'), numbers, convert_integer(length, 'length')), status)
end function

integer(int64) function tdm_get_integer_reduction(slot, operation, status) result(number)
  class(*), intent(in) :: slot, operation
  class(*), intent(inout), optional :: status
  integer(int64) :: numbers(1)

  numbers = tdm_get_integer_reductions(slot, operation, 1, status)
  number = numbers(1)
end function

subroutine tdm_contribute_location(slot, operation, number, location, status)
  class(*), intent(in) :: slot, operation, number, location
  class(*), intent(inout), optional :: status
  call report_status(c_contribute_location(convert_to_c_int(slot, 'slot'), &
    convert_to_c_int(operation, 'operation'), convert_real(number, 'number'), &
    convert_integer(location, 'location')), status)
end subroutine

type(tdm_located_value) function tdm_get_location(slot, operation, status) result(located)
  class(*), intent(in) :: slot, operation
  class(*), intent(inout), optional :: status

  located = tdm_located_value(0, -1)
  call report_status(c_get_location(convert_to_c_int(slot, 'slot'), &
    convert_to_c_int(operation, 'operation'), located%number, located%location), status)
end function

! TRANSFER converts any data to and from the bytes.
subroutine broadcast_int8_values(slot, bytes, status)
  class(*), intent(in) :: slot
  integer(int8), intent(in) :: bytes(:)
  class(*), intent(inout), optional :: status
  call report_status(c_broadcast_bytes(convert_to_c_int(slot, 'slot'), bytes, &
    size(bytes, kind=c_size_t)), status)
end subroutine

subroutine broadcast_int32_values(slot, bytes, status)
  class(*), intent(in) :: slot
  integer(int32), intent(in) :: bytes(:)
  class(*), intent(inout), optional :: status
  call broadcast_int8_values(slot, transfer(bytes, [0_int8]), status)
end subroutine

subroutine broadcast_int64_values(slot, bytes, status)
  class(*), intent(in) :: slot
  integer(int64), intent(in) :: bytes(:)
  class(*), intent(inout), optional :: status
  call broadcast_int8_values(slot, transfer(bytes, [0_int8]), status)
end subroutine

subroutine broadcast_real32_values(slot, bytes, status)
  class(*), intent(in) :: slot
  real(real32), intent(in) :: bytes(:)
  class(*), intent(inout), optional :: status
  call broadcast_int8_values(slot, transfer(bytes, [0_int8]), status)
end subroutine

subroutine broadcast_real64_values(slot, bytes, status)
  class(*), intent(in) :: slot
  real(real64), intent(in) :: bytes(:)
  class(*), intent(inout), optional :: status
  call broadcast_int8_values(slot, transfer(bytes, [0_int8]), status)
end subroutine

function tdm_get_broadcast(slot, status) result(bytes)
  class(*), intent(in) :: slot
  class(*), intent(inout), optional :: status
  integer(int8), allocatable :: bytes(:)
  integer(c_size_t) :: length
  integer(c_int) :: returned_status

  length = 0
  returned_status = c_get_broadcast_size(convert_to_c_int(slot, 'slot'), length)
  bytes = spread(0_int8, 1, length)
  if (returned_status == TDM_OK) then
    returned_status = c_get_broadcast(convert_to_c_int(slot, 'slot'), bytes, length)
  end if
  call report_status(returned_status, status)
end function

! Returns the first and the last index, from 1. `part` counts from 0, as ranks do.
function partition_int64_weights(weights, part, part_count, status) result(bounds)
  integer(int64), intent(in) :: weights(:)
  class(*), intent(in) :: part, part_count
  class(*), intent(inout), optional :: status
  integer(int64) :: bounds(2)

  bounds = 0
  call report_status(c_partition_indices(weights, size(weights, kind=c_size_t), &
    convert_to_c_int(part, 'part'), convert_to_c_int(part_count, 'part_count'), bounds), status)
  bounds(1) = bounds(1) + 1
end function

function partition_int32_weights(weights, part, part_count, status) result(bounds)
  integer(int32), intent(in) :: weights(:)
  class(*), intent(in) :: part, part_count
  class(*), intent(inout), optional :: status
  integer(int64) :: bounds(2)
  bounds = partition_int64_weights(int(weights, int64), part, part_count, status)
end function

! Returns the first and the last index of each dimension. TDM_ROWS divides the second dimension.
function partition_int8_grid(weights, layout, part, part_count, status) result(bounds)
  integer(int8), intent(in) :: weights(:, :)
  class(*), intent(in) :: layout, part, part_count
  class(*), intent(inout), optional :: status
  integer(int64) :: bounds(4)

  bounds = 0
  call report_status(c_partition_grid(weights, size(weights, 2, c_size_t), &
    size(weights, 1, c_size_t), convert_to_c_int(layout, 'layout'), &
    convert_to_c_int(part, 'part'), convert_to_c_int(part_count, 'part_count'), bounds(3:4), &
    bounds(1:2)), status)
  bounds(1:3:2) = bounds(1:3:2) + 1
end function

function partition_logical32_grid(is_wet, layout, part, part_count, status) result(bounds)
  logical(int32), intent(in) :: is_wet(:, :)
  class(*), intent(in) :: layout, part, part_count
  class(*), intent(inout), optional :: status
  integer(int64) :: bounds(4)
  bounds = partition_int8_grid(merge(1_int8, 0_int8, is_wet), layout, part, part_count, status)
end function

function partition_logical64_grid(is_wet, layout, part, part_count, status) result(bounds)
  logical(int64), intent(in) :: is_wet(:, :)
  class(*), intent(in) :: layout, part, part_count
  class(*), intent(inout), optional :: status
  integer(int64) :: bounds(4)
  bounds = partition_int8_grid(merge(1_int8, 0_int8, is_wet), layout, part, part_count, status)
end function
