// Collects what a worker's bodies print, for their caller.
#pragma once

#include <string>

#include "base/wire.hpp"

namespace tarn::diagnostics {

// The start of what was written to one stream.
struct Printed {
  static constexpr std::size_t kMostBytes = std::size_t{64} << 10;
  static constexpr std::size_t kMostLongBytes = std::size_t{64} << 20;

  std::string text;
  std::uint64_t dropped = 0;  // In bytes.
  bool may_be_long = false;
  TARN_FIELDS(text, dropped, may_be_long)

  void add(std::string_view more, std::uint64_t more_dropped = 0);
};

struct Output {
  Printed out;
  Printed err;
  TARN_FIELDS(out, err)

  bool empty() const { return out.text.empty() && err.text.empty(); }
  void add(const Output& other);
};

// In a worker, once. Its stderr still reaches the node too.
void capture_output();
// For a serial loop, all of whose output must be shown.
void keep_long_output(bool does);
// What has been printed since the last call. Any thread may ask.
Output take_output();
// In all, taken or not.
std::uint64_t bytes_printed();
// As if this worker had printed it just now.
void add_output(const Output& printed);
// For a worker that is about to die, so that its node has its last words. Async-signal-safe.
void release_stderr();

// In the caller: writes it to this process's streams, and says what `loop` printed beyond them.
void print(const Output& output, std::string_view loop);

}  // namespace tarn::diagnostics
