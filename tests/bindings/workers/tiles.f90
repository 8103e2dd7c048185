! With 3 workers.
program tiles
  use, intrinsic :: iso_fortran_env, only: int64, real32, real64
  use tidemark
  implicit none(type, external)
  type(tdm_tiling) :: grid, rows, mesh
  type(tdm_tile_dimension) :: parts(2)
  real(real64), pointer :: depth(:, :), copy(:, :)
  real(real32), pointer :: state(:, :)
  real(real64) :: samples(3), bordered(4, 4)
  real(real32) :: whole_state(2, 6)
  integer :: own_rank, first, i

  call tdm_init_worker()
  own_rank = tdm_get_rank()
  first = 4 * own_rank + 1
  call tdm_declare_tiling('grid', [tdm_tile_range(12, first, first + 3, halo_width=1), &
                                   tdm_tile_range(3, 1, 3)], grid, TDM_COMPACT)
  call tdm_declare_tiling('rows', [tdm_tile_range(12, 1, 12), &
                                   tdm_tile_range(3, own_rank + 1, own_rank + 1)], rows)
  parts(1) = tdm_tile_range(2, 1, 2, is_periodic=.false._int64)
  parts(2) = tdm_tile_indices(6, [own_rank + 4, own_rank + 1], [mod(own_rank + 1, 3) + 1])
  call tdm_declare_tiling('mesh', parts, mesh, TDM_COMPACT)
  call tdm_map_tiled_array('depth', grid, depth)
  call tdm_map_tiled_array('copy', rows, copy)
  call tdm_map_tiled_array('state', mesh, state)
  do i = first, first + 3
    depth(i, :) = i + [100, 200, 300]
  end do
  state(2, 1:2) = [own_rank + 4, own_rank + 1]
  call tdm_wait_barrier()

  if (own_rank == 1 .and. any(nint(depth(4:9:5, 2)) /= [204, 209])) error stop 'halo'
  if (nint(state(2, 3)) /= mod(own_rank + 1, 3) + 1) error stop 'ghost'
  call tdm_gather_cells(depth, samples, first=[2, 3], last=[12, 3], step=[5, 1])
  if (any(nint(samples) /= [302, 307, 312])) error stop 'samples'
  bordered = 0
  associate (interior => bordered(2:3, 2:3))
    call tdm_gather_cells(depth, interior, first=[1_int64, 2_int64], last=[2_int64, 3_int64])
  end associate
  if (any(nint(bordered(2:3, 3)) /= [301, 302]) .or. nint(sum(bordered)) /= 1006) error stop 'stride'
  call tdm_gather_cells(depth, samples(1), first=[12, 1], last=[12, 1])
  if (nint(samples(1)) /= 112) error stop 'scalar'
  call tdm_gather_cells(state, whole_state)
  if (any(nint(whole_state(2, :)) /= [1, 2, 3, 4, 5, 6])) error stop 'whole_state'
  call tdm_copy_tiled_array(depth, copy)
  if (nint(copy(12, own_rank + 1)) /= 112 + 100 * own_rank) error stop 'copy'
  call tdm_finalize_worker()
  if (own_rank == 0) print '(a)', 'passed'
end program
