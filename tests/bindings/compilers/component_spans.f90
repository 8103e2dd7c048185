! Uses pointers to components whose size does not divide that of their record, in the form that the
! argument names. Prints "right", or stops if the values are not 10, 20, 30 and 40.
module span_forms
  implicit none
  type :: flux
    real(8) :: east, north
  end type
  type, extends(flux) :: dated_flux
    real(8) :: time
  end type
  type :: cell
    real(8) :: bed
    complex(8) :: wave
    type(flux) :: outflow
    character(3) :: name
    real(8) :: depth
  end type
contains
  subroutine check_values(values, expected)
    real(8), intent(in) :: values(:)
    integer, intent(in) :: expected(:)
    if (any(values /= expected)) stop 'other elements'
  end subroutine

  subroutine check_waves(waves)
    complex(8), intent(in) :: waves(:)
    call check_values(real(waves), [10, 20, 30, 40])
  end subroutine

  subroutine check_names(names)
    character(*), intent(in) :: names(:)
    if (any(names /= ['bbb', 'ccc'])) stop 'other names'
  end subroutine

  subroutine check_fluxes(fluxes)
    class(flux), intent(in) :: fluxes(:)
    call check_values([fluxes(2)%east], [20])
  end subroutine

  subroutine check_section(waves)
    complex(8), pointer, intent(in) :: waves(:)
    call check_values(real(waves), [20, 30])
  end subroutine

  subroutine check_explicit(values)
    real(8), intent(in) :: values(2)
    call check_values(values, [10, 20])
  end subroutine

  subroutine select_assumed_size(values)
    real(8), intent(in) :: values(..)
    select rank (values)
    rank (*)
      call check_explicit(values)
    rank default
      stop 'other rank'
    end select
  end subroutine

  subroutine pass_assumed_size(values)
    real(8), intent(in) :: values(*)
    call select_assumed_size(values)
  end subroutine

  subroutine use_elements(waves, names, fluxes)
    complex(8), pointer, intent(in) :: waves(:)
    character(3), pointer, intent(in) :: names(:)
    class(flux), pointer, intent(in) :: fluxes(:)
    complex(8), pointer :: section(:)
    character(3), pointer :: last_names(:)
    call check_section(waves(2:3))
    !$omp parallel num_threads(1)
    section => waves(4:1:-2)
    !$omp end parallel
    call check_values(real(section), [40, 20])
    last_names => names(3:)
    if (any(last_names /= ['ccc', 'ddd'])) stop 'other names'
    call check_values([fluxes(3)%east], [30])
    select type (fluxes)
    type is (flux)
      call check_values([fluxes(4)%east], [40])
    end select
    call pass_assumed_size([10d0, 20d0])
  end subroutine

  subroutine use_array(form, waves, names, fluxes)
    character(*), intent(in) :: form
    complex(8), pointer, intent(in) :: waves(:)
    character(3), pointer, intent(in) :: names(:)
    class(flux), pointer, intent(in) :: fluxes(:)
    complex(8), pointer :: plane(:, :)
    select case (form)
    case ('argument')
      call check_waves(waves)
    case ('string')
      call check_names(names(2:3))
    case ('intrinsic')
      call check_values(real(cshift(waves, 1)), [20, 30, 40, 10])
    case ('associate')
      associate (alias => waves)
        call check_values([real(alias(2))], [20])
      end associate
    case ('remapping')
      plane(1:2, 1:2) => waves
      call check_values([real(plane(2, 2))], [40])
    case ('polymorphic')
      call check_fluxes(fluxes)
    end select
  end subroutine
end module

program use_spans
  use span_forms
  implicit none
  type(cell), target :: cells(4), other_cells(4)
  complex(8), pointer :: waves(:)
  character(3), pointer :: names(:)
  class(flux), pointer :: fluxes(:)
  real(8), pointer :: depths(:)
  type(cell), pointer :: cell_pointer(:)
  type(dated_flux), target :: dated_fluxes(2) = [dated_flux(10, 0, 0), dated_flux(20, 0, 0)]
  character(16) :: form
  integer :: index

  cells = [(cell(index, 10 * index, flux(10 * index, 0), repeat(achar(96 + index), 3), 0), index=1, 4)]
  waves => cells%wave
  names => cells%name
  fluxes => cells%outflow
  depths => cells%depth
  call get_command_argument(1, form)
  select case (form)
  case ('elements')
    call use_elements(waves, names, fluxes)
    if (associated(depths, other_cells%depth)) stop 'associated with other cells'
    fluxes => dated_fluxes
    if (.not. associated(fluxes, dated_fluxes)) stop 'not associated with the extension'
    call check_fluxes(dated_fluxes)
  case ('derived')
    call check_fluxes(cells%outflow)
  case ('parent')
    cell_pointer => cells
    if (.not. associated(depths, cell_pointer%depth)) stop 'not associated'
  case ('associated')
    if (.not. associated(depths, cells%depth)) stop 'not associated'
  case default
    call use_array(form, waves, names, fluxes)
  end select
  print '(a)', 'right'
end program
