! Saturation vapour pressure over water, in Pa, from a table.
module physics
  use iso_c_binding, only: c_double, c_int
  implicit none
  real(c_double), parameter :: coldest = 200, warmest = 330
  real(c_double), allocatable :: table(:)
contains
  subroutine make_table(entries) bind(c)
    integer(c_int), value :: entries
    real(c_double) :: celsius
    integer :: k
    allocate (table(0:entries))
    do k = 0, entries
      celsius = coldest + (warmest - coldest) * k / entries - 273.15_c_double
      table(k) = 611.2_c_double * exp(17.67_c_double * celsius / (celsius + 243.5_c_double))
    end do
  end subroutine

  real(c_double) function saturation(kelvin) bind(c)
    real(c_double), value :: kelvin
    real(c_double) :: place
    integer :: k
    if (kelvin < coldest .or. kelvin >= warmest) stop 'temperature outside the table'
    place = (kelvin - coldest) / (warmest - coldest) * ubound(table, 1)
    k = int(place)
    saturation = table(k) + (place - k) * (table(k + 1) - table(k))
  end function
end module
