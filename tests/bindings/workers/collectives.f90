! With 3 workers.
program collectives
  use, intrinsic :: iso_fortran_env, only: int8, int64, real64
  use tidemark
  implicit none(type, external)
  type(tdm_located_value) :: located
  real(real64) :: settings(3)
  logical :: is_wet(3, 4)
  integer :: own_rank, counts(4), status

  call tdm_init_worker()
  own_rank = tdm_get_rank()
  counts = [own_rank, 7, -own_rank, 7]
  settings = [0.5_real64, 2.0_real64, -1.0_real64]
  call tdm_contribute_values(0, TDM_SUM, [1.5, real(own_rank)])
  call tdm_contribute_values(0, TDM_SUM, settings(3:1:-2))
  call tdm_contribute_integers(0, TDM_MINIMUM, counts(1:4:2))
  call tdm_contribute_integer(0, TDM_SUM, 2_int64**60 + own_rank)
  call tdm_contribute_location(0, TDM_MINIMUM, real(-min(own_rank, 1)), 10 - own_rank)
  if (own_rank == 2) call tdm_broadcast_bytes(5, transfer(2 * settings, [0_int8]))
  call tdm_wait_barrier()

  if (any(nint(2 * tdm_get_reductions(0, TDM_SUM, 3)) /= [3, 9, 0])) error stop 'wrong sums'
  if (any(tdm_get_integer_reductions(0, TDM_MINIMUM, 2) /= [0, -2])) error stop 'wrong minima'
  if (tdm_get_integer_reduction(0, TDM_SUM) /= 3 * 2_int64**60 + 3) error stop 'wrong integer sum'
  located = tdm_get_location(0, TDM_MINIMUM)
  if (nint(located%number) /= -1 .or. located%location /= 8) error stop 'wrong location'
  settings = transfer(tdm_get_broadcast(5), settings)
  if (any(nint(settings) /= [1, 4, -2])) error stop 'wrong broadcast'
  if (size(tdm_get_broadcast(6, status)) /= 0) error stop 'absent broadcast has bytes'
  if (status /= TDM_ERROR_INVALID_ARGUMENT) error stop 'absent broadcast has no error'
  if (size(tdm_get_reductions(0, TDM_SUM, -1, status)) /= 0) error stop 'negative length has results'
  if (status /= TDM_ERROR_INVALID_ARGUMENT) error stop 'negative length has no error'

  if (any(tdm_partition_indices([3, 1, 1, 1], 1, 2) /= [2, 4])) error stop 'wrong range'
  is_wet = .false.
  is_wet(:, 3:4) = .true.
  if (any(tdm_partition_grid(is_wet, TDM_ROWS, 0, 2) /= [1, 3, 1, 3])) error stop 'wrong rows'
  if (any(tdm_partition_grid(is_wet, TDM_COLUMNS, 1, 3) /= [2, 2, 1, 4])) error stop 'wrong columns'
  if (own_rank == 0) print '(a)', 'passed'
  call tdm_finalize_worker()
end program
