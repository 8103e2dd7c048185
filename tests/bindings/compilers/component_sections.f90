! Passes sections of pointers and associate names for components, whose elements are further apart
! than their size. Each procedure must see the values 20 and 30.
module component_sums
  use iso_c_binding
  implicit none
  type :: cell
    real(8) :: bed, depth, layers(2)
  end type
contains
  subroutine check_values(values)
    real(8), intent(in) :: values(:)
    if (any(values /= [20, 30])) error stop 'the argument has other elements'
  end subroutine

  subroutine check_explicit(values)
    real(8), intent(in) :: values(2)
    call check_values(values)
  end subroutine

  subroutine check_pointer(values)
    real(8), pointer, intent(in) :: values(:)
    call check_values([values])
  end subroutine

  subroutine check_interoperable(values) bind(c)
    real(c_double), intent(in) :: values(:)
    call check_values(values)
  end subroutine

  subroutine check_polymorphic(values)
    class(*), intent(in) :: values(:)
    select type (values)
    type is (real(8))
      call check_values(values)
    class default
      error stop 'the argument has another type'
    end select
  end subroutine

  subroutine pass_sections(values)
    real(8), pointer, intent(in) :: values(:)
    real(8), pointer :: section(:)
    call check_values(values(2:3))
    call check_explicit(values(2:3))
    call check_pointer(values(2:3))
    call check_interoperable(values(2:3))
    call check_polymorphic(values(2:3))
    call check_values(pack(values, values > 15 .and. values < 35))
    section => values(2:3)
    call check_pointer(section)
  end subroutine
end module

program pass_components
  use component_sums
  implicit none
  type(cell), target :: cells(4)
  type(cell), allocatable, target :: allocated_cells(:)
  complex(8), target :: numbers(4)
  real(8), pointer :: values(:), plane(:, :)
  integer :: index

  cells = [(cell(index, 10 * index, [-index, 10 * index]), index=1, 4)]
  numbers = [(cmplx(index, 10 * index, 8), index=1, 4)]
  allocated_cells = cells
  associate (depths => cells%depth)
    call check_pointer(depths(2:3))
    call check_interoperable(depths(2:3))
  end associate
  values => cells%depth
  call pass_sections(values)
  values => cells%layers(2)
  call pass_sections(values)
  values => numbers%im
  call pass_sections(values)
  !$omp parallel num_threads(1)
  values => allocated_cells%depth
  call pass_sections(values)
  !$omp end parallel
  plane(1:2, 1:2) => cells%depth
  call check_values([plane(2, 1), plane(1, 2)])
end program
