program solver
  use tidemark
  implicit none
  interface
    subroutine usleep(duration_us) bind(c)
      use, intrinsic :: iso_c_binding, only: c_int
      integer(c_int), value :: duration_us
    end subroutine
  end interface
  integer :: step

  call tdm_init_worker()
  do step = 1, 40
    call write_history(step)
    if (tdm_get_rank() == 0) print '(a, i0)', 'step ', step
    call usleep(50000)
    call tdm_wait_barrier()
  end do
  call tdm_finalize_worker()
contains
  subroutine write_history(step)
    integer, intent(in) :: step
    character(32) :: path
    logical :: is_open
    integer :: unit

    write (path, '(a, i0, a)') 'history-', tdm_get_rank(), '.txt'
    inquire (file=path, opened=is_open, number=unit)
    if (.not. is_open) open (newunit=unit, file=path, status='replace')
    write (unit, *) step
    flush (unit)
  end subroutine
end program
