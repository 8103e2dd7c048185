! Each step of rank 1 writes two bytes. The result is the final size of the file.
program solver
  use tidemark
  implicit none
  character(*), parameter :: path = 'local/output/state.txt'
  character(4096) :: scenario, continue_path
  integer :: step, unit, file_size

  call get_command_argument(1, scenario)
  call get_environment_variable('CONTINUE_PATH', continue_path)
  call tdm_init_worker()
  do step = 1, 4
    if (tdm_get_rank() == 1) call write_state()
    call tdm_wait_barrier()
    if (step == 2 .and. tdm_get_rank() == 1) then
      print '(a)', 'ready'
      flush (6)
      do while (access(continue_path, ' ') /= 0)
        call sleep(1)
      end do
    end if
    call tdm_wait_barrier()
  end do
  inquire (file=path, size=file_size)
  if (tdm_get_rank() == 1) print '(a, i0)', 'result: ', file_size
  call tdm_finalize_worker()
contains
  subroutine delete_state()
    logical :: does_exist
    inquire (file=path, exist=does_exist)
    if (.not. does_exist) return
    open (newunit=unit, file=path, status='old')
    close (unit, status='delete')
  end subroutine

  subroutine write_state()
    if (scenario == 'delete_at_close') call delete_state()
    if (scenario == 'make_directory') call execute_command_line('mkdir -p local/output')
    if (scenario == 'remove_file') call execute_command_line('rm -f '//path)
    if (scenario == 'remove_pattern') call execute_command_line('rm -rf local/output/*.txt')
    if (scenario /= 'make_directory') then
      open (newunit=unit, file=path, position='append')
    else
      open (newunit=unit, file=path, status='replace')
    end if
    write (unit, '(i0)') step
    close (unit)
  end subroutine
end program
