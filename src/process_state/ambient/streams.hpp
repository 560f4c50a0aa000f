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
  std::int64_t width = 0;  // For the next item only.
  TARN_FIELDS(flags, precision, fill, width)

  bool operator==(const StreamFormat&) const = default;
};
using StreamFormats = std::array<StreamFormat, 3>;

StreamFormats capture_formats();
// While bodies run: whether the streams have those formats, but for any width that one is using.
bool have_lasting_formats(const StreamFormats& formats);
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
