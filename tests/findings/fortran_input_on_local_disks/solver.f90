! Usage: solver before_init|after_init. Sums the lines of its host's copy of an input.
program solver
  use, intrinsic :: iso_fortran_env, only: int64, output_unit
  use tidemark
  implicit none
  character(4096) :: scenario, continue_path
  integer :: input_unit, index, value
  integer(int64) :: total = 0
  logical :: may_continue = .false.

  call get_command_argument(1, scenario)
  call get_environment_variable('CONTINUE_PATH', continue_path)
  if (scenario == 'before_init') open (newunit=input_unit, file='local/input')
  call tdm_init_worker()
  if (scenario == 'after_init') open (newunit=input_unit, file='local/input', status='old')
  do index = 1, 100000
    read (input_unit, *) value
    total = total + value
    if (index /= 30000) cycle
    call tdm_wait_barrier()
    if (tdm_get_rank() == 1) print '(a)', 'ready'
    flush (output_unit)
    do while (.not. may_continue)
      call sleep(1)
      inquire (file=continue_path, exist=may_continue)
    end do
  end do
  close (input_unit)
  open (newunit=input_unit, file='local/input')
  read (input_unit, *) value
  if (tdm_get_rank() == 1) print '(a, i0)', 'result: ', total + value
  call tdm_finalize_worker()
end program
