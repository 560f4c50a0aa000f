// One machine's account of its part in a launch or a save.
#pragma once

#include <vector>

#include "base/ids.hpp"
#include "base/scheduler.hpp"
#include "base/wire.hpp"

namespace tarn::history {

// It travels as an age, so it is on the clock of whoever holds it, and no clocks need agree. Its
// time on the network makes it that much later.
struct Moment {
  Time time{};

  void write_to(wire::Writer& writer) const {
    writer.put((std::chrono::steady_clock::now() - time).count());
  }
  void read_from(wire::Reader& reader) {
    Duration::rep age = 0;
    reader.get(age);
    constexpr Duration kOldest = std::chrono::years(1);
    time = std::chrono::steady_clock::now() - std::clamp(Duration(age), Duration{}, kOldest);
  }
};

// What a machine's cores did besides the threads that run bodies, in cores.
struct CoreUse {
  float helpers = 0;  // The worker's other threads, which send, decode, spill and encode.
  float node = 0;
  float others = 0;  // Other programs, and the kernel's work for nobody.
  float stolen = 0;  // By the host of a virtual machine.
  TARN_FIELDS(helpers, node, others, stolen)
};

struct Part {
  NodeId node{};
  std::uint32_t threads = 0;
  Moment done;
  std::int64_t done_ns = 0;  // On the worker's own clock.
  float seconds = 0;         // From when the order came.
  // Threads' seconds within those, by Use. It is empty if the part was too short to measure.
  std::vector<float> split;
  float resting_s = 0;         // Of `seconds`, with all done but what others were yet to send.
  float stopped_before_s = 0;  // A stop of the process that ended as the order came.
  CoreUse cores;
  std::uint64_t work = 0;  // Iterations and records that it ran, or bytes that it saved.
  std::uint64_t bytes_sent = 0;
  std::uint64_t bytes_fetched = 0;
  NodeId awaited{};  // For longest.
  float awaited_s = 0;
  TARN_FIELDS(node, threads, done, done_ns, seconds, split, resting_s, stopped_before_s, cores,
              work, bytes_sent, bytes_fetched, awaited, awaited_s)
};

}  // namespace tarn::history
