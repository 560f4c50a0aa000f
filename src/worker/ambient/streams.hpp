// What main has done to std::cout, std::cerr and std::clog.
#pragma once

#include <cstdint>
#include <vector>

#include "base/wire.hpp"

namespace tarn::ambient {

struct StreamState {
  int flags = 0;
  std::int64_t precision = 0;
  int fill = ' ';
  int errors = 0;           // A stream that has failed prints nothing.
  bool is_changed = false;  // It has a buffer or a locale of main's own, which can't travel.
  TARN_FIELDS(flags, precision, fill, errors, is_changed)

  bool operator==(const StreamState&) const = default;
};

std::vector<StreamState> capture_streams();
// In a worker. A body that prints to a stream which main has changed fails its loop.
void adopt(const std::vector<StreamState>& states);

}  // namespace tarn::ambient
