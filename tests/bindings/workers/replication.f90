! Usage: PROGRAM FLAGS. See ../replication_test.cpp.
program replication
  use tidemark
  implicit none(type, external)
  character(8) :: argument
  integer :: flags, step

  call get_command_argument(1, argument)
  read (argument, *) flags
  call tdm_init_worker(flags)
  do step = 1, 12
    call tdm_wait_barrier()
  end do
  call tdm_finalize_worker()
end program
