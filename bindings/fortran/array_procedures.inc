! The body of a module with the procedures of tdm_map_array for one element type. That is the
! module's implicit type of `array` and `elements`. Each rank has a procedure of its own, because
! gfortran 8, the compiler of RHEL 8, has no SELECT RANK.
private
public :: tdm_map_array

! Associates the pointer `array`, of rank 0 to 7, with the region `name`. An error leaves it
! unchanged. `extents` and the optional `lower_bounds` have one element per dimension.
! They are not class(*), because gfortran passes a section such as `axes%count` to a polymorphic
! array without its offset and stride. So each combination of their kinds has a procedure.
interface tdm_map_array
  module procedure map_rank_0, map_rank_0_int32, map_rank_0_int32_int64, map_rank_0_int64_int32
  module procedure map_rank_1, map_rank_1_int32, map_rank_1_int32_int64, map_rank_1_int64_int32
  module procedure map_rank_2, map_rank_2_int32, map_rank_2_int32_int64, map_rank_2_int64_int32
  module procedure map_rank_3, map_rank_3_int32, map_rank_3_int32_int64, map_rank_3_int64_int32
  module procedure map_rank_4, map_rank_4_int32, map_rank_4_int32_int64, map_rank_4_int64_int32
  module procedure map_rank_5, map_rank_5_int32, map_rank_5_int32_int64, map_rank_5_int64_int32
  module procedure map_rank_6, map_rank_6_int32, map_rank_6_int32_int64, map_rank_6_int64_int32
  module procedure map_rank_7, map_rank_7_int32, map_rank_7_int32_int64, map_rank_7_int64_int32
end interface

! The procedures for 64 bits, to which the others forward.
interface map_int64_shape
  module procedure map_rank_0, map_rank_1, map_rank_2, map_rank_3
  module procedure map_rank_4, map_rank_5, map_rank_6, map_rank_7
end interface

contains

subroutine map_rank_0(name, array, extents, lower_bounds, status)
  integer, parameter :: array_rank = 0
  pointer :: array
  include 'map_array.inc'
  array => elements(1)
end subroutine

subroutine map_rank_1(name, array, extents, lower_bounds, status)
  integer, parameter :: array_rank = 1
  pointer :: array(:)
  include 'map_array.inc'
  array(l(1):u(1)) => elements
end subroutine

subroutine map_rank_2(name, array, extents, lower_bounds, status)
  integer, parameter :: array_rank = 2
  pointer :: array(:, :)
  include 'map_array.inc'
  array(l(1):u(1), l(2):u(2)) => elements
end subroutine

subroutine map_rank_3(name, array, extents, lower_bounds, status)
  integer, parameter :: array_rank = 3
  pointer :: array(:, :, :)
  include 'map_array.inc'
  array(l(1):u(1), l(2):u(2), l(3):u(3)) => elements
end subroutine

subroutine map_rank_4(name, array, extents, lower_bounds, status)
  integer, parameter :: array_rank = 4
  pointer :: array(:, :, :, :)
  include 'map_array.inc'
  array(l(1):u(1), l(2):u(2), l(3):u(3), l(4):u(4)) => elements
end subroutine

subroutine map_rank_5(name, array, extents, lower_bounds, status)
  integer, parameter :: array_rank = 5
  pointer :: array(:, :, :, :, :)
  include 'map_array.inc'
  array(l(1):u(1), l(2):u(2), l(3):u(3), l(4):u(4), l(5):u(5)) => elements
end subroutine

subroutine map_rank_6(name, array, extents, lower_bounds, status)
  integer, parameter :: array_rank = 6
  pointer :: array(:, :, :, :, :, :)
  include 'map_array.inc'
  array(l(1):u(1), l(2):u(2), l(3):u(3), l(4):u(4), l(5):u(5), l(6):u(6)) => elements
end subroutine

subroutine map_rank_7(name, array, extents, lower_bounds, status)
  integer, parameter :: array_rank = 7
  pointer :: array(:, :, :, :, :, :, :)
  include 'map_array.inc'
  array(l(1):u(1), l(2):u(2), l(3):u(3), l(4):u(4), l(5):u(5), l(6):u(6), l(7):u(7)) => elements
end subroutine

subroutine map_rank_0_int32(name, array, extents, lower_bounds, status)
  pointer :: array
  include 'map_array_int32.inc'
end subroutine

subroutine map_rank_0_int32_int64(name, array, extents, lower_bounds, status)
  pointer :: array
  include 'map_array_int32_int64.inc'
end subroutine

subroutine map_rank_0_int64_int32(name, array, extents, lower_bounds, status)
  pointer :: array
  include 'map_array_int64_int32.inc'
end subroutine

subroutine map_rank_1_int32(name, array, extents, lower_bounds, status)
  pointer :: array(:)
  include 'map_array_int32.inc'
end subroutine

subroutine map_rank_1_int32_int64(name, array, extents, lower_bounds, status)
  pointer :: array(:)
  include 'map_array_int32_int64.inc'
end subroutine

subroutine map_rank_1_int64_int32(name, array, extents, lower_bounds, status)
  pointer :: array(:)
  include 'map_array_int64_int32.inc'
end subroutine

subroutine map_rank_2_int32(name, array, extents, lower_bounds, status)
  pointer :: array(:, :)
  include 'map_array_int32.inc'
end subroutine

subroutine map_rank_2_int32_int64(name, array, extents, lower_bounds, status)
  pointer :: array(:, :)
  include 'map_array_int32_int64.inc'
end subroutine

subroutine map_rank_2_int64_int32(name, array, extents, lower_bounds, status)
  pointer :: array(:, :)
  include 'map_array_int64_int32.inc'
end subroutine

subroutine map_rank_3_int32(name, array, extents, lower_bounds, status)
  pointer :: array(:, :, :)
  include 'map_array_int32.inc'
end subroutine

subroutine map_rank_3_int32_int64(name, array, extents, lower_bounds, status)
  pointer :: array(:, :, :)
  include 'map_array_int32_int64.inc'
end subroutine

subroutine map_rank_3_int64_int32(name, array, extents, lower_bounds, status)
  pointer :: array(:, :, :)
  include 'map_array_int64_int32.inc'
end subroutine

subroutine map_rank_4_int32(name, array, extents, lower_bounds, status)
  pointer :: array(:, :, :, :)
  include 'map_array_int32.inc'
end subroutine

subroutine map_rank_4_int32_int64(name, array, extents, lower_bounds, status)
  pointer :: array(:, :, :, :)
  include 'map_array_int32_int64.inc'
end subroutine

subroutine map_rank_4_int64_int32(name, array, extents, lower_bounds, status)
  pointer :: array(:, :, :, :)
  include 'map_array_int64_int32.inc'
end subroutine

subroutine map_rank_5_int32(name, array, extents, lower_bounds, status)
  pointer :: array(:, :, :, :, :)
  include 'map_array_int32.inc'
end subroutine

subroutine map_rank_5_int32_int64(name, array, extents, lower_bounds, status)
  pointer :: array(:, :, :, :, :)
  include 'map_array_int32_int64.inc'
end subroutine

subroutine map_rank_5_int64_int32(name, array, extents, lower_bounds, status)
  pointer :: array(:, :, :, :, :)
  include 'map_array_int64_int32.inc'
end subroutine

subroutine map_rank_6_int32(name, array, extents, lower_bounds, status)
  pointer :: array(:, :, :, :, :, :)
  include 'map_array_int32.inc'
end subroutine

subroutine map_rank_6_int32_int64(name, array, extents, lower_bounds, status)
  pointer :: array(:, :, :, :, :, :)
  include 'map_array_int32_int64.inc'
end subroutine

subroutine map_rank_6_int64_int32(name, array, extents, lower_bounds, status)
  pointer :: array(:, :, :, :, :, :)
  include 'map_array_int64_int32.inc'
end subroutine

subroutine map_rank_7_int32(name, array, extents, lower_bounds, status)
  pointer :: array(:, :, :, :, :, :, :)
  include 'map_array_int32.inc'
end subroutine

subroutine map_rank_7_int32_int64(name, array, extents, lower_bounds, status)
  pointer :: array(:, :, :, :, :, :, :)
  include 'map_array_int32_int64.inc'
end subroutine

subroutine map_rank_7_int64_int32(name, array, extents, lower_bounds, status)
  pointer :: array(:, :, :, :, :, :, :)
  include 'map_array_int64_int32.inc'
end subroutine
