// What some functions of the C library keep from one call to the next, such as strtok's position.
// The C library can't be asked for it, so libtarn.so keeps it, and calls their reentrant forms.
#pragma once

#include <array>
#include <cstdint>

#include "base/wire.hpp"

namespace tarn::ambient {

// Whose it is.
enum class Hider : std::uint8_t {
  kStrtok,
  kMktime,
  kMbrtowc,
  kMbrlen,
  kMbrtoc16,
  kMbrtoc32,
  kC16rtomb
};

// Stands for a position of strtok's in memory that only another process has.
inline constexpr std::uint64_t kLostPosition = 1;

struct HiddenState {
  std::array<std::uint64_t, static_cast<std::size_t>(Hider::kC16rtomb) + 1> values{};
  std::uint32_t used = 0;  // A bit for each that bodies have used.
  TARN_FIELDS(values, used)

  bool operator==(const HiddenState&) const = default;

  // This process's, as another can use it.
  static HiddenState capture();
  // Takes on those that a serial launch has used.
  void go_on_from(const HiddenState& left);
  // In a worker, before a serial launch.
  void adopt() const;
  // In the caller. It leaves alone those that no body has used, as another thread may have.
  void install() const;
};

// For the functions themselves, on any thread.
std::uint64_t hidden_value(Hider hider);
void set_hidden_value(Hider hider, std::uint64_t value, bool by_body);

// A thread that a body has started can't ask for a serial loop itself, so it leaves the cause here.
void note_threads_cause(const char* cause);
const char* threads_cause();  // Or null. Quick.

}  // namespace tarn::ambient
