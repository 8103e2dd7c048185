! Broadcasts a component of an array as the manual says. The control copies it to an array first.
program broadcast_component
  use, intrinsic :: iso_fortran_env, only: int8, real64
  use tidemark
  implicit none
  type :: station
    real(real64) :: direction, speed
  end type
  type(station) :: stations(4)
  real(real64) :: wind(4)
  character(16) :: mode
  integer :: number

  call get_command_argument(1, mode)
  call tdm_init_worker()
  if (tdm_get_rank() == 0) then
    stations = [(station(90 * number, number), number = 1, 4)]
    if (mode == 'control') then
      wind = stations%speed
      call tdm_broadcast_bytes(0, transfer(wind, [0_int8]))
    else
      call tdm_broadcast_bytes(0, stations%speed)
    end if
  end if
  call tdm_wait_barrier()
  wind = transfer(tdm_get_broadcast(0), wind)
  if (tdm_get_rank() == 1) print '(a, 4(1x, i0))', 'RESULT', nint(wind)
  call tdm_finalize_worker()
end program
