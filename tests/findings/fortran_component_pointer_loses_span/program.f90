! Passes the depths 20 and 30 on through a pointer argument. With an argument, they are in a plain array.
program pass_depths
  use tidemark
  implicit none
  type :: cell
    real(8) :: bed
    complex(8) :: depth
  end type
  type(cell), target :: cells(4)
  complex(8), target :: plain(4) = [10, 20, 30, 40]
  complex(8), pointer :: depths(:)
  integer :: index

  call tdm_init_worker()
  cells = [(cell(index, 10 * index), index=1, 4)]
  depths => cells%depth
  if (command_argument_count() > 0) depths => plain
  call pass_section(depths)
  call tdm_finalize_worker()

contains

  subroutine pass_section(values)
    complex(8), pointer, intent(in) :: values(:)
    call print_sum(values(2:3))
  end subroutine

  subroutine print_sum(values)
    complex(8), intent(in) :: values(:)
    print '(a, i0)', 'RESULT ', nint(real(sum(values)))
  end subroutine

end program
