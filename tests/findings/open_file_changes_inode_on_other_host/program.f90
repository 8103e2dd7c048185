! Reads one value of the forcing per step. The subroutine opens the file at its first call.
program solver
  use tidemark
  implicit none
  integer :: step, values(6)

  call tdm_init_worker()
  do step = 1, size(values)
    call read_forcing('local/forcing.txt', values(step))
    call tdm_wait_barrier()
    if (step == 3 .and. tdm_get_rank() == 1) call wait_for_script()
  end do
  if (tdm_get_rank() == 1) print '(a, *(1x, i0))', 'result:', values
  call tdm_finalize_worker()

contains

  subroutine read_forcing(path, forcing)
    character(*), intent(in) :: path
    integer, intent(out) :: forcing
    integer :: unit
    logical :: is_open

    inquire (file=path, opened=is_open, number=unit)
    if (.not. is_open) open (newunit=unit, file=path, status='old', action='read')
    read (unit, *) forcing
  end subroutine

  subroutine wait_for_script()
    character(4096) :: path

    print '(a)', 'ready'
    flush (6)
    call get_environment_variable('CONTINUE_PATH', path)
    do while (access(path, ' ') /= 0)
      call sleep(1)
    end do
  end subroutine
end program
