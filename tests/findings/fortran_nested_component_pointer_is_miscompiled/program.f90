! Passes the depths 10, 20, 30 and 40 in the form that the argument selects, and prints their sum.
program pass_depths
  use tidemark
  implicit none
  type :: cell
    real(8) :: bed, depth
  end type
  type :: grid
    type(cell), pointer :: cells(:)
  end type
  type(grid) :: model
  real(8), pointer :: depths(:)
  real(8) :: heights(2, 4)
  character(16) :: form
  integer :: index

  call tdm_init_worker()
  call get_command_argument(1, form)
  allocate (model%cells(4))
  model%cells = [(cell(index, 10 * index), index=1, 4)]
  heights(1, :) = model%cells%depth
  heights(2, :) = 0
  depths => model%cells%depth
  select case (form)
#ifdef HAS_POINTER_FORM
  case ('pointer')
    call print_pointer(model%cells%depth)
#endif
  case ('rank')
    call print_any_rank(heights(1, :))
  case ('control')
    call print_pointer(depths)
  end select
  call tdm_finalize_worker()

contains

  subroutine print_pointer(values)
    real(8), pointer, intent(in) :: values(:)
    print '(a, i0)', 'RESULT ', nint(sum(values))
  end subroutine

  subroutine print_any_rank(values)
    real(8), intent(in) :: values(..)
    select rank (values)
    rank (1)
      call print_explicit_shape(values)
    end select
  end subroutine

  subroutine print_explicit_shape(values)
    real(8), intent(in) :: values(4)
    print '(a, i0)', 'RESULT ', nint(sum(values))
  end subroutine

end program
