! Joins substrings of all names. With an argument, the names have a fixed length.
program join_names
  use tidemark
  implicit none
  type :: gauge_table
    character(:), allocatable :: names(:)
    character(4) :: fixed_names(3) = ['abcd', 'efgh', 'ijkl']
  end type
  type(gauge_table) :: table
  integer :: length = 4

  call tdm_init_worker()
  table%names = table%fixed_names
  if (command_argument_count() == 0) then
    print '(2a)', 'RESULT ', transfer(table%names(:)(1:length), repeat(" ", 12))
  else
    print '(2a)', 'RESULT ', transfer(table%fixed_names(:)(1:length), repeat(" ", 12))
  end if
  call tdm_finalize_worker()
end program
