! An unlimited polymorphic pointer gets the target of a pointer to a component. With an argument, that is a plain array.
program read_names
  use tidemark
  implicit none
  type gauge
    real(8) :: depth
    character(4) :: name
  end type
  type(gauge), target :: gauges(3)
  character(4), target :: plain_names(3) = ['abcd', 'efgh', 'ijkl']
  character(4), pointer :: names(:)
  class(*), pointer :: values(:)

  call tdm_init_worker()
  gauges%depth = 0
  gauges%name = plain_names
  names => gauges%name
  if (command_argument_count() > 0) names => plain_names
  values => names
  select type (values)
  type is (character(*))
    print '(4a)', 'RESULT ', values(1), values(2), values(3)
  end select
  call tdm_finalize_worker()
end program
