! The body of a module with the procedures of tiled arrays for one element type. That is the
! module's implicit type of `array`, `array_copy` and `elements`.
private
public :: tdm_map_tiled_array, tdm_gather_cells, tdm_copy_tiled_array

! Associates the pointer `array`, of rank 1 to 5, with the stored cells of the tiled array `name`.
interface tdm_map_tiled_array
  module procedure map_rank_1, map_rank_2, map_rank_3, map_rank_4, map_rank_5
end interface
interface tdm_gather_cells
  module procedure gather_int32_rank_0, gather_int32_rank_1, gather_int32_rank_2, gather_int32_rank_3
  module procedure gather_int32_rank_4, gather_int32_rank_5, gather_int32_rank_6, gather_int32_rank_7
  module procedure gather_int64_rank_0, gather_int64_rank_1, gather_int64_rank_2, gather_int64_rank_3
  module procedure gather_int64_rank_4, gather_int64_rank_5, gather_int64_rank_6, gather_int64_rank_7
end interface
interface tdm_copy_tiled_array
  module procedure copy_array
end interface

contains

subroutine map_rank_1(name, tiling, array, status)
  integer, parameter :: array_rank = 1
  pointer :: array(:)
  include 'map_tiled_array.inc'
  array(l(1):u(1)) => elements
end subroutine

subroutine map_rank_2(name, tiling, array, status)
  integer, parameter :: array_rank = 2
  pointer :: array(:, :)
  include 'map_tiled_array.inc'
  array(l(1):u(1), l(2):u(2)) => elements
end subroutine

subroutine map_rank_3(name, tiling, array, status)
  integer, parameter :: array_rank = 3
  pointer :: array(:, :, :)
  include 'map_tiled_array.inc'
  array(l(1):u(1), l(2):u(2), l(3):u(3)) => elements
end subroutine

subroutine map_rank_4(name, tiling, array, status)
  integer, parameter :: array_rank = 4
  pointer :: array(:, :, :, :)
  include 'map_tiled_array.inc'
  array(l(1):u(1), l(2):u(2), l(3):u(3), l(4):u(4)) => elements
end subroutine

subroutine map_rank_5(name, tiling, array, status)
  integer, parameter :: array_rank = 5
  pointer :: array(:, :, :, :, :)
  include 'map_tiled_array.inc'
  array(l(1):u(1), l(2):u(2), l(3):u(3), l(4):u(4), l(5):u(5)) => elements
end subroutine

! Copies the cells `first:last:step` of the whole array, by default all, to `elements`.
subroutine gather_int32_rank_0(array, elements, first, last, step, status)
  include 'gather_int32.inc'
end subroutine

subroutine gather_int32_rank_1(array, elements, first, last, step, status)
  dimension :: elements(:)
  include 'gather_int32.inc'
end subroutine

subroutine gather_int32_rank_2(array, elements, first, last, step, status)
  dimension :: elements(:, :)
  include 'gather_int32.inc'
end subroutine

subroutine gather_int32_rank_3(array, elements, first, last, step, status)
  dimension :: elements(:, :, :)
  include 'gather_int32.inc'
end subroutine

subroutine gather_int32_rank_4(array, elements, first, last, step, status)
  dimension :: elements(:, :, :, :)
  include 'gather_int32.inc'
end subroutine

subroutine gather_int32_rank_5(array, elements, first, last, step, status)
  dimension :: elements(:, :, :, :, :)
  include 'gather_int32.inc'
end subroutine

subroutine gather_int32_rank_6(array, elements, first, last, step, status)
  dimension :: elements(:, :, :, :, :, :)
  include 'gather_int32.inc'
end subroutine

subroutine gather_int32_rank_7(array, elements, first, last, step, status)
  dimension :: elements(:, :, :, :, :, :, :)
  include 'gather_int32.inc'
end subroutine

subroutine gather_int64_rank_0(array, elements, first, last, step, status)
  include 'gather_int64.inc'
end subroutine

subroutine gather_int64_rank_1(array, elements, first, last, step, status)
  dimension :: elements(:)
  include 'gather_int64.inc'
end subroutine

subroutine gather_int64_rank_2(array, elements, first, last, step, status)
  dimension :: elements(:, :)
  include 'gather_int64.inc'
end subroutine

subroutine gather_int64_rank_3(array, elements, first, last, step, status)
  dimension :: elements(:, :, :)
  include 'gather_int64.inc'
end subroutine

subroutine gather_int64_rank_4(array, elements, first, last, step, status)
  dimension :: elements(:, :, :, :)
  include 'gather_int64.inc'
end subroutine

subroutine gather_int64_rank_5(array, elements, first, last, step, status)
  dimension :: elements(:, :, :, :, :)
  include 'gather_int64.inc'
end subroutine

subroutine gather_int64_rank_6(array, elements, first, last, step, status)
  dimension :: elements(:, :, :, :, :, :)
  include 'gather_int64.inc'
end subroutine

subroutine gather_int64_rank_7(array, elements, first, last, step, status)
  dimension :: elements(:, :, :, :, :, :, :)
  include 'gather_int64.inc'
end subroutine

! A program does not call this itself, because gfortran 12 passes an associate name of a section to
! a `contiguous` argument without a copy. It cannot copy an assumed-rank array at all.
subroutine gather_contiguous(array, elements, slices, status)
  target :: array(..), elements(..)
  contiguous :: elements
  intent(inout) :: elements
  integer(c_size_t), intent(in), optional, target :: slices(3, *)
  class(*), intent(inout), optional :: status
  call gather_elements(c_loc(array), c_loc(elements), &
                       size(elements, kind=int64) * (storage_size(elements) / 8), slices, status)
end subroutine

subroutine copy_array(array, array_copy, status)
  target :: array(..), array_copy(..)
  class(*), intent(inout), optional :: status
  call copy_elements(c_loc(array), c_loc(array_copy), status)
end subroutine
