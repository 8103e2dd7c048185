program solver
  use, intrinsic :: iso_fortran_env, only: real64
  use tidemark
  implicit none
  interface
    subroutine usleep(duration_us) bind(c)
      use, intrinsic :: iso_c_binding, only: c_int
      integer(c_int), value :: duration_us
    end subroutine
  end interface
  real(real64), pointer, contiguous :: depths(:, :) => null()
  real(real64) :: rain(100) = 1
  integer :: step

  call tdm_init_worker()
  call tdm_map_array('depths', depths, [100, tdm_get_worker_count()])
  do step = 1, 40
    call daxpy(100, 1.0_real64, rain, 1, depths(:, tdm_get_rank() + 1), 1)
    if (tdm_get_rank() == 0) print '(a, i0)', 'step ', step
    call usleep(50000)
    call tdm_wait_barrier()
  end do
  if (tdm_get_rank() == 0) print '(a, i0)', 'sum ', nint(sum(depths))
  call tdm_finalize_worker()
end program
