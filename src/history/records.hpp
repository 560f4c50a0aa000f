// What is kept of a run. No record's size grows with the cluster.
#pragma once

#include <array>
#include <span>
#include <string>

#include "history/part.hpp"
#include "history/use.hpp"

namespace tarn::history {

// Threads' seconds.
struct Split {
  std::array<float, kUses> seconds{};
  TARN_FIELDS(seconds)

  float& operator[](Use use) { return seconds[static_cast<std::size_t>(use)]; }
  float operator[](Use use) const { return seconds[static_cast<std::size_t>(use)]; }
  float total() const;
  void add(const Split& other, float weight = 1);
};

// When half of the machines had got somewhere, when 90% had, and when all had.
struct Marks {
  float half = 0;
  float most = 0;
  float last = 0;
  TARN_FIELDS(half, most, last)
};

// One machine in a span. Times count from the span's beginning.
struct Machine {
  NodeId node{};
  std::uint32_t threads = 0;
  float done = 0;
  float busy = 0;  // Until then, less its waits for records.
  Split split;
  CoreUse cores;
  float work = 0;     // Over the median machine's.
  float speed = 0;    // Its work for each second of computing, likewise.
  float traffic = 0;  // Its bytes sent and fetched, likewise.
  NodeId awaited{};
  float awaited_s = 0;
  float awaited_by_others_s = 0;  // Summed over those that waited for it more than for any other.
  TARN_FIELDS(node, threads, done, busy, split, cores, work, speed, traffic, awaited, awaited_s,
              awaited_by_others_s)
};

// One try of a launch or a save.
struct Span {
  enum class Kind : std::uint8_t { kLoop, kSave };
  Kind kind = Kind::kLoop;
  std::string what;  // The source lines of its loops, or its step's name.
  bool is_replay = false;
  bool has_failed = false;
  double began = 0;  // On the program's clock.
  float seconds = 0;
  std::uint32_t machines = 0;
  Marks done;
  Marks busy;
  Split split;    // Of all machines, up to done.most.
  CoreUse cores;  // The mean machine's.
  std::uint64_t bytes_sent = 0;
  std::uint64_t bytes_fetched = 0;
  std::vector<Machine> last;       // The three that were busy for longest.
  std::optional<Machine> awaited;  // The one that others waited for most, unless it is among them.
  TARN_FIELDS(kind, what, is_replay, has_failed, began, seconds, machines, done, busy, split, cores,
              bytes_sent, bytes_fetched, last, awaited)

  // Fills in all from `machines` on. A convoy has a part for each member on each machine.
  // It gives every machine.
  std::vector<Machine> sum_up(std::span<const Part> parts, Time began_at);
};

// Something that made work be done again.
struct Setback {
  double at = 0;
  float lost_s = 0;
  std::optional<NodeId> node;
  std::string cause;
  std::string reason;
  TARN_FIELDS(at, lost_s, node, cause, reason)
};

}  // namespace tarn::history
