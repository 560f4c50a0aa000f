! Column physics: dry convective adjustment. Level 1 is the lowest, and all have the same mass.
module column
  use iso_c_binding, only: c_double, c_int
  implicit none
contains
  ! Mixes potential temperature until it nowhere falls with height, and gives the levels mixed.
  integer(c_int) function adjust(levels, heating, theta) bind(c)
    integer(c_int), value :: levels
    real(c_double), intent(in) :: heating(levels)
    real(c_double), intent(inout) :: theta(levels)
    integer :: top, bottom
    theta = theta + heating
    adjust = 0
    do top = 2, levels
      bottom = top
      do while (bottom > 1)
        if (theta(bottom - 1) <= theta(bottom)) exit
        bottom = bottom - 1
        theta(bottom:top) = sum(theta(bottom:top)) / (top - bottom + 1)
        adjust = max(adjust, top)
      end do
    end do
  end function
end module
