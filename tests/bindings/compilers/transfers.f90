! Stops with the number of the first TRANSFER that is wrong.
program transfer_components
  implicit none
  type :: cell
    real(8) :: bed, depth
    character(4) :: name
  end type
  type :: name_table
    character(:), allocatable :: names(:)
  end type
  type(cell), parameter :: kCells(2) = [cell(1, 2, 'abcd'), cell(3, 4, 'efgh')]
  real(8), parameter :: kDepths(2) = transfer(kCells%depth, [0d0])
  type(cell), target :: cells(2)
  real(8), pointer :: depths(:)
  character(4) :: names(2)
  type(name_table) :: table

  cells = kCells
  depths => cells%depth
  names = cells%name
  call check_depths(1, kDepths)
  call check_depths(2, transfer(cells%depth, [0d0]))
  call check_depths(3, transfer(mold=0d0, size=2, source=cells(1:2)%depth))
  call check_depths(4, transfer(depths, [0d0]))
  if (transfer(cells%name, repeat(' ', 8)) /= 'abcdefgh') error stop 5
  if (transfer(names(:)(2:3), repeat(' ', 4)) /= 'bcfg') error stop 6
  if (size(transfer(cells, [0d0])) /= 6) error stop 7
  call check_polymorphic_cells(cells)
  table%names = names
  if (transfer(table%names(:)(2:size(names) + 1), repeat(' ', 4)) /= 'bcfg') error stop 9
  if (len(table%names) /= 4) error stop 10

contains

  subroutine check_depths(number, values)
    integer, intent(in) :: number
    real(8), intent(in) :: values(:)
    if (size(values) /= 2) error stop number
    if (any(values /= [2, 4])) error stop number
  end subroutine

  subroutine check_polymorphic_cells(values)
    class(cell), intent(in) :: values(:)
    call check_depths(8, transfer(values%depth, [0d0]))
  end subroutine

end program
