! Joins the last two names. With an argument, the names have a fixed length.
program join_names
  use tidemark
  implicit none
  character(:), allocatable :: names(:)
  character(4) :: fixed_names(3) = ['abcd', 'efgh', 'ijkl']

  call tdm_init_worker()
  names = fixed_names
  if (command_argument_count() == 0) then
    print '(2a)', 'RESULT ', transfer(names(2:3), repeat(' ', 8))
  else
    print '(2a)', 'RESULT ', transfer(fixed_names(2:3), repeat(' ', 8))
  end if
  call tdm_finalize_worker()
end program
