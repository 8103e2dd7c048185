! gfortran passes `cells%bed` here, so the plugin refuses the call.
subroutine pass_component(cells)
  implicit none
  type, bind(c) :: cell
    real(8) :: bed, depth
  end type
  type(cell), target :: cells(4)

  call print_sum(cells%depth)

contains

  subroutine print_sum(values)
    real(8), pointer, intent(in) :: values(:)
    print *, sum(values)
  end subroutine

end subroutine
