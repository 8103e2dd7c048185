! A NetCDF-4 file with a time series of square maps. It calls NetCDF's C interface, so that the
! example needs no Fortran library. The nf90_ functions work on shared arrays in the same way.
module map_file
  use, intrinsic :: iso_c_binding
  implicit none(type, external)
  private
  public :: create_map_file, append_map, close_map_file

  integer(c_int), parameter :: nc_netcdf4 = int(z'1000', c_int), nc_double = 6
  integer(c_size_t), parameter :: nc_unlimited = 0
  integer(c_int) :: file_id, time_id, height_id
  integer(c_size_t) :: record_count = 0

  interface
    integer(c_int) function nc_create(path, mode, file) bind(c)
      import
      character(kind=c_char), intent(in) :: path(*)
      integer(c_int), value :: mode
      integer(c_int), intent(out) :: file
    end function

    integer(c_int) function nc_def_dim(file, name, length, dimension) bind(c)
      import
      integer(c_int), value :: file
      character(kind=c_char), intent(in) :: name(*)
      integer(c_size_t), value :: length
      integer(c_int), intent(out) :: dimension
    end function

    integer(c_int) function nc_def_var(file, name, type, dimension_count, dimensions, variable) &
      bind(c)
      import
      integer(c_int), value :: file, type, dimension_count
      character(kind=c_char), intent(in) :: name(*)
      integer(c_int), intent(in) :: dimensions(*)
      integer(c_int), intent(out) :: variable
    end function

    integer(c_int) function nc_put_vara_double(file, variable, starts, counts, values) bind(c)
      import
      integer(c_int), value :: file, variable
      integer(c_size_t), intent(in) :: starts(*), counts(*)
      real(c_double), intent(in) :: values(*)
    end function

    integer(c_int) function nc_close(file) bind(c)
      import
      integer(c_int), value :: file
    end function
  end interface

contains

  subroutine check_status(status)
    integer(c_int), intent(in) :: status
    character(16) :: status_text

    if (status == 0) return
    write (status_text, '(i0)') status
    error stop 'cannot write the map file: NetCDF status '//trim(status_text)
  end subroutine

  subroutine create_map_file(path, side_length)
    character(*), intent(in) :: path
    integer, intent(in) :: side_length
    integer(c_int) :: dimensions(3)
    integer(c_size_t) :: length

    length = side_length
    call check_status(nc_create(path//c_null_char, nc_netcdf4, file_id))
    call check_status(nc_def_dim(file_id, 'time'//c_null_char, nc_unlimited, dimensions(1)))
    call check_status(nc_def_dim(file_id, 'y'//c_null_char, length, dimensions(2)))
    call check_status(nc_def_dim(file_id, 'x'//c_null_char, length, dimensions(3)))
    call check_status(nc_def_var(file_id, 'time'//c_null_char, nc_double, 1, dimensions, time_id))
    call check_status(nc_def_var(file_id, 'height'//c_null_char, nc_double, 3, dimensions, &
                                 height_id))
  end subroutine

  subroutine append_map(time, heights)
    real(c_double), intent(in) :: time
    real(c_double), intent(in), contiguous :: heights(:, :)
    integer(c_size_t) :: starts(3), counts(3)

    starts = [integer(c_size_t) :: record_count, 0, 0]
    counts = [1, size(heights, 2), size(heights, 1)]
    call check_status(nc_put_vara_double(file_id, time_id, starts, counts, [time]))
    call check_status(nc_put_vara_double(file_id, height_id, starts, counts, heights))
    record_count = record_count + 1
  end subroutine

  subroutine close_map_file()
    call check_status(nc_close(file_id))
  end subroutine

end module
