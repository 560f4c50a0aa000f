// Unlike a vector, a string or a std::filesystem::path may own blocks that the program's code did
// not allocate. The C++ library's does so in getline, for one, and may use Tarn's copies of
// std::string's functions for it.
#pragma once

#include <vector>

#include "process_state/globals/address_space.hpp"

namespace tarn::globals {

class StringCode {
 public:
  StringCode();

  // If the running allocation, which returns to `caller`, is made by such code for a string or a
  // path, gives the address in the code that asked for that. Otherwise 0. It walks the stack if
  // `caller` is in the C++ library's code.
  Address find_client(Address caller) const;

 private:
  Range library_;
  std::vector<Range> functions_;  // Of strings, their streams and std::filesystem. Sorted.
};

}  // namespace tarn::globals
