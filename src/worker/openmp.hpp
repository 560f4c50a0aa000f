// Gives a body's OpenMP regions a team of the size that their code counts on.
//
// A region runs on the body's own thread alone, unless the code has been told how many threads
// there will be or has asked for a number, or it goes by its thread's number without asking how
// many there are.
#pragma once

namespace tarn::worker::openmp {

// Once, before any body runs.
void hook_own_modules();

}  // namespace tarn::worker::openmp
