program solver
  use tidemark
  implicit none
  character(4096) :: continue_path
  logical :: is_open

  call get_environment_variable('CONTINUE_PATH', continue_path)
  call tdm_init_worker()
  open (10, file='local/input', action='read')
  call tdm_wait_barrier()
  if (tdm_get_rank() == 1) then
    print '(a)', 'ready'
    flush (6)
    do while (access(continue_path, ' ') /= 0)
      call sleep(1)
    end do
  end if
  call tdm_wait_barrier()
  open (11, file='local/input', action='read')
  close (10)
  inquire (file='local/input', opened=is_open)
  if (tdm_get_rank() == 1) print '(a, l2)', 'result:', is_open
  call tdm_finalize_worker()
end program
