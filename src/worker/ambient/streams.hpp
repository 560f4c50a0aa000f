// What main has done to std::cout, std::cerr and std::clog.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

#include "base/wire.hpp"

namespace tarn::ambient {

struct StreamFormat {
  int flags = 0;
  std::int64_t precision = 0;
  int fill = ' ';
  TARN_FIELDS(flags, precision, fill)

  bool operator==(const StreamFormat&) const = default;
};
using StreamFormats = std::array<StreamFormat, 3>;

StreamFormats capture_formats();
void set_formats(const StreamFormats& formats);

struct StreamState {
  int errors = 0;       // A stream that has failed prints nothing.
  int descriptor = -1;  // That it prints to, or -1 if it has a buffer of main's own.
  std::string locale;
  TARN_FIELDS(errors, descriptor, locale)

  bool operator==(const StreamState&) const = default;
};

std::vector<StreamState> capture_streams();
// In a worker. A body that prints to a stream whose buffer or locale can't travel fails its loop.
void adopt(const std::vector<StreamState>& states);

}  // namespace tarn::ambient
