! Each step writes a work file from its start, and reads it back.
program solver
  use tidemark
  implicit none
  character(4096) :: open_status, continue_path
  integer :: step, unit, values(4)

  call get_command_argument(1, open_status)
  call get_environment_variable('CONTINUE_PATH', continue_path)
  call tdm_init_worker()
  do step = 1, size(values)
    open (newunit=unit, file='local/work.txt', status=trim(open_status))
    write (unit, *) step
    close (unit)
    open (newunit=unit, file='local/work.txt')
    read (unit, *) values(step)
    close (unit)
    call tdm_wait_barrier()
    if (step /= 2 .or. tdm_get_rank() /= 1) cycle
    print '(a)', 'ready'
    flush (6)
    do while (access(continue_path, ' ') /= 0)
      call sleep(1)
    end do
  end do
  if (tdm_get_rank() == 1) print '(a, *(1x, i0))', 'result:', values
  call tdm_finalize_worker()
end program
