! The body of a module with the procedures of tiled arrays for one element type. That is the
! module's implicit type of `array`, `array_copy` and `elements`.
private
public :: tdm_map_tiled_array, tdm_gather_cells, tdm_copy_tiled_array

! Associates the pointer `array`, of rank 1 to 5, with the stored cells of the tiled array `name`.
interface tdm_map_tiled_array
  module procedure map_rank_1, map_rank_2, map_rank_3, map_rank_4, map_rank_5
end interface
interface tdm_gather_cells
  module procedure gather_cells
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
subroutine gather_cells(array, elements, first, last, step, status)
  target :: array(..), elements(..)
  contiguous :: elements
  intent(inout) :: elements
  integer, intent(in), optional :: first(:), last(:), step(:)
  class(*), intent(inout), optional :: status
  call gather_elements(c_loc(array), rank(array), c_loc(elements), &
                       size(elements, kind=int64) * (storage_size(elements) / 8), first, last, &
                       step, status)
end subroutine

subroutine copy_array(array, array_copy, status)
  target :: array(..), array_copy(..)
  class(*), intent(inout), optional :: status
  call copy_elements(c_loc(array), c_loc(array_copy), status)
end subroutine
