// Fortran's IEEE modules read and clear the exception flags without <cfenv>.
#pragma once

namespace tarn::ambient {

// In a worker: from now on a body that tests a flag which it has not cleared makes its loop serial.
void watch_fortran_flags();

}  // namespace tarn::ambient
