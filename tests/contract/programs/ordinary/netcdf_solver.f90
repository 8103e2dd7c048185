! Uses a setup command, a log, a named and a nameless scratch file, and one NetCDF-4 file per step.
program solver
  use iso_c_binding, only: c_char, c_null_char
  use netcdf
  use tidemark
  implicit none
  integer, pointer, contiguous :: depths(:) => null()
  integer :: rank, step, total, log_unit, work_unit, file_id, dimension_id, variable_id
  character(400) :: scratch_directory, path

  interface
    subroutine reach_crash_point(point) bind(c)
      import :: c_char
      character(kind=c_char), intent(in) :: point(*)
    end subroutine
  end interface

  call tdm_init_worker()
  rank = tdm_get_rank()
  call execute_command_line('mkdir -p out')
  call tdm_map_array('depths', depths, [3])
  call get_environment_variable('TMPDIR', scratch_directory)
  open (newunit=log_unit, file='out/log'//achar(48 + rank))
  total = 0
  do step = 1, 6
    open (newunit=work_unit, file=trim(scratch_directory)//'/total'//achar(48 + rank))
    if (step > 1) read (work_unit, *) total
    rewind (work_unit)
    write (work_unit, *) total + step*(rank + 1)
    close (work_unit)
    open (newunit=work_unit, status='scratch')
    write (work_unit, *) total
    rewind (work_unit)
    read (work_unit, *) depths(rank + 1)
    close (work_unit)
    call reach_crash_point('step'//achar(48 + step)//c_null_char)
    call tdm_wait_barrier()
    call reach_crash_point('barrier'//achar(48 + step)//c_null_char)
    write (log_unit, *) step, sum(depths)
    flush (log_unit)
    if (rank == 1) then
      write (path, '(a, i0, a)') 'out/step', step, '.nc'
      call check_status(nf90_create(path, nf90_netcdf4, file_id))
      call check_status(nf90_def_dim(file_id, 'x', 3, dimension_id))
      call check_status(nf90_def_var(file_id, 'depth', nf90_int, dimension_id, variable_id))
      call check_status(nf90_put_var(file_id, variable_id, depths))
      call check_status(nf90_close(file_id))
      print *, 'step', step, sum(depths)
      flush (6)
    end if
    call reach_crash_point('output'//achar(48 + step)//c_null_char)
    call tdm_wait_barrier()
  end do
  call reach_crash_point('finish'//c_null_char)
  call tdm_finalize_worker()

contains

  subroutine check_status(status)
    integer, intent(in) :: status

    if (status /= nf90_noerr) error stop trim(nf90_strerror(status))
  end subroutine

end program
