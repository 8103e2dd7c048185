! A procedure divides 0 by 0 and replaces the NaN. It tests the quotient with ieee_is_nan, or in the
! control with a comparison.
subroutine compute_velocity(discharge, depth, velocity)
#ifndef CONTROL
  use, intrinsic :: ieee_arithmetic
#endif
  implicit none
  real(8), intent(in) :: discharge, depth
  real(8), intent(out) :: velocity
  velocity = discharge / depth
#ifdef CONTROL
  if (velocity /= velocity) velocity = 0
#else
  if (ieee_is_nan(velocity)) velocity = 0
#endif
end subroutine

program dry_cell
  use tidemark
  implicit none
  type(tdm_tiling) :: tiling
  real(8), pointer :: depth(:)
  real(8) :: velocity
  integer :: cell

  call tdm_init_worker()
  cell = tdm_get_rank() + 1
  call tdm_declare_tiling('grid', [tdm_tile_range(2, cell, cell)], tiling)
  call tdm_map_tiled_array('depth', tiling, depth)
  call compute_velocity(0d0, depth(cell), velocity)
  call tdm_wait_barrier()
  print '(a, i0)', 'RESULT ', nint(velocity)
  call tdm_finalize_worker()
end program
