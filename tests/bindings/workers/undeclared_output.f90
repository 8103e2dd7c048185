! With 2 workers. Rank 0 writes cells in every form. Only the form in the first argument, if any,
! includes a cell of rank 1.
program undeclared_output
  use tidemark
  implicit none(type, external)
  type(tdm_tiling) :: tiling
  real, pointer :: depth(:, :) => null()
  real, volatile :: gauges(2)
  real :: series(3, 5)
  complex :: amplitudes(2)
  integer :: access, unit
  character(16) :: form

  call get_command_argument(1, form)
  call tdm_init_worker()
  call tdm_declare_tiling('grid', [tdm_tile_range(8, 4 * tdm_get_rank() + 1, 4 * tdm_get_rank() + 4), &
                                   tdm_tile_range(3, 1, 3)], tiling)
  call tdm_map_tiled_array('depth', tiling, depth)
  if (tdm_get_rank() == 0) then
    ! More than the single steps of one interval.
    do access = 1, 9000
      gauges(1) = depth(4, 2)
      flush (6)
    end do
    gauges(2) = depth(7, 2)
    open (newunit=unit, status='scratch', form='unformatted', convert='big_endian')
    write (unit) gauges(merge(2, 1, form == 'scalar'))
    write (unit) depth(1:merge(5, 4, form == 'row'), 2)
    series = 0
    series(2, 2) = gauges(2)
    series(3, 5) = gauges(merge(2, 1, form == 'strided'))
    write (unit) series(3:1:-2, :)
    amplitudes = cmplx(0, gauges(merge(2, 1, form == 'complex')))
    write (unit) amplitudes(:1)
    print '(a)', 'passed'
  end if
  call tdm_finalize_worker()
end program
