! Before release 14, gfortran would give the marked pointers the real parts.
subroutine associate_parts(grid, grids, parts)
  use iso_c_binding
  implicit none
  type :: spectrum
    sequence
    complex(8) :: waves(3)
    complex(8), allocatable :: modes(:)
  end type
  type(spectrum), target :: grid, grids(2)
  real(8), pointer :: parts(:)
  complex(8), pointer :: numbers(:)

  parts => grid%waves%im ! refused
  parts => grid%modes%im ! refused
  parts => grid%modes(2:3)%im ! refused
  parts => grids%waves(1)%re ! accepted
  numbers => grid%waves ! accepted
  parts => numbers%im ! accepted
  call c_f_pointer(c_loc(grid%waves), parts, [6]) ! accepted
  call c_f_pointer(c_loc(grid%modes), parts, [6]) ! accepted
end subroutine
