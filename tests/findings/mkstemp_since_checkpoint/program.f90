program scratch_unit
  use tidemark
  implicit none
  character(len=4096) :: continue_path
  logical :: exists
  call get_environment_variable('CONTINUE_PATH', continue_path)
  call tdm_init_worker()
  call tdm_wait_barrier()
  open (10, status='scratch')
  write (10, *) 1
  close (10)
  call tdm_wait_barrier()
  if (tdm_get_rank() == 1) then
    print '(a)', 'ready'
    flush (6)
    do
      inquire (file=trim(continue_path), exist=exists)
      if (exists) exit
      call sleep(1)
    end do
  end if
  call tdm_wait_barrier()
  if (tdm_get_rank() == 0) print '(a)', 'result: finished'
  call tdm_finalize_worker()
end program
