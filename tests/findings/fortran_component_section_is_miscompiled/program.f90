! Passes the depths 20 and 30 in the form that the argument selects, and prints their sum.
program pass_depths
  use tidemark
  implicit none
  type :: cell
    real(8) :: bed, depth
  end type
  type(cell), target :: cells(4)
  real(8), pointer :: depth_pointer(:)
  character(16) :: form
  integer :: index

  call tdm_init_worker()
  call get_command_argument(1, form)
  cells = [(cell(index, 10 * index), index=1, 4)]
  select case (form)
#ifdef HAS_POLYMORPHIC_FORM
  case ('polymorphic')
    call print_polymorphic(cells(2:3)%depth)
#endif
  case ('associate')
    associate (depths => cells%depth)
      call print_pointer(depths(2:3))
    end associate
  case ('control')
    depth_pointer => cells(2:3)%depth
    call print_pointer(depth_pointer)
  end select
  call tdm_finalize_worker()

contains

  subroutine print_pointer(values)
    real(8), pointer, intent(in) :: values(:)
    print '(a, i0)', 'RESULT ', nint(sum(values))
  end subroutine

  subroutine print_polymorphic(values)
    class(*), intent(in) :: values(:)
    select type (values)
    type is (real(8))
      print '(a, i0)', 'RESULT ', nint(sum(values))
    end select
  end subroutine

end program
