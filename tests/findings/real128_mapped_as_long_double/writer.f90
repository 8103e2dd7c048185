program writer
  use, intrinsic :: iso_fortran_env, only: real128
  use tidemark
  implicit none
  real(real128), pointer :: totals(:) => null()

  call tdm_init_worker()
  call tdm_map_array('totals', totals, [3])
  totals = [1.5_real128, 2.25_real128, -1000.0_real128]
  call tdm_wait_barrier()
  call tdm_finalize_worker()
end program
