// A command whose output was lost has failed.
#pragma once

#include <cerrno>
#include <cstdio>
#include <system_error>

namespace tarn::os {

// Throws std::system_error if any of the standard output could not be written.
inline void finish_output() {
  errno = EIO;
  if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0)
    throw std::system_error(errno, std::generic_category(), "cannot write the output");
}

}  // namespace tarn::os
