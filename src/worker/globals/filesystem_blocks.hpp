// A std::filesystem::path owns blocks that the C++ library's own code allocates, unlike a string or
// a vector.
#pragma once

namespace tarn::globals {

// Whether the running allocation is for a function of std::filesystem that the program has called.
// It is slow if the program has such calls.
bool is_allocating_for_filesystem();

}  // namespace tarn::globals
