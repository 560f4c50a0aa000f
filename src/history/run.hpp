// The record of one run of a program. Its size is bounded, however long that runs.
#pragma once

#include <map>

#include "history/records.hpp"

namespace tarn::history {

// Of stored runs. A change to the fields of anything in them, or to Use, needs a new one.
inline constexpr std::uint32_t kFormat = 1;

enum class Trouble : std::uint8_t {
  kPaused,
  kKilled,
  kSilent,
  kWorkerLost,
  kSlowCores,
  kRival,
  kSlowDisk,
  kSlowLink,
  kMoreWork,
};

// A machine that stood out from the others.
struct Suspect {
  NodeId node{};
  std::string machine;
  Trouble trouble{};
  double first = 0;  // On the program's clock.
  double last = 0;
  double lost_s = 0;     // Of its own time, beside the median machine.
  double held_up_s = 0;  // The tails in which it was last, and the tries that were lost with it.
  bool was_set_aside = false;
  TARN_FIELDS(node, machine, trouble, first, last, lost_s, held_up_s, was_set_aside)
};

// All the tries of one loop, or of one set of fused loops, or of all saves.
struct Site {
  std::uint64_t runs = 0;
  double seconds = 0;
  double tail_s = 0;  // From when half of the machines were no longer busy.
  Split split;
  std::uint64_t bytes_sent = 0;
  std::uint64_t bytes_fetched = 0;
  TARN_FIELDS(runs, seconds, tail_s, split, bytes_sent, bytes_fetched)
};

// What a list of runs shows.
struct Summary {
  std::uint64_t id = 0;
  std::string program;
  double began_unix = 0;
  double seconds = 0;  // Until this version of the record was made.
  bool has_ended = false;
  std::uint32_t machines = 0;
  std::uint64_t loops = 0;
  std::uint64_t setbacks = 0;
  std::optional<Suspect> suspect;  // The first.
  TARN_FIELDS(id, program, began_unix, seconds, has_ended, machines, loops, setbacks, suspect)
};

struct Run {
  static constexpr std::size_t kMostSites = 200;
  static constexpr std::size_t kMostSpans = 300;
  static constexpr std::size_t kMostSetbacks = 100;
  static constexpr std::size_t kLongestText = 500;
  static constexpr const char* kSaves = "saves";
  static constexpr const char* kOtherLoops = "other loops";

  Summary summary;
  double in_loops_s = 0;
  double in_saves_s = 0;  // With no loop running.
  double lost_s = 0;      // In tries that failed, and in replays.
  std::map<std::string, Site> sites;
  std::vector<Span> spans;        // The longest, in the order of their ends.
  std::vector<Setback> setbacks;  // The first.
  std::vector<Suspect> suspects;  // The worst first.
  std::string running;            // The oldest loop that has not ended, if any.
  double running_since = 0;
  TARN_FIELDS(summary, in_loops_s, in_saves_s, lost_s, sites, spans, setbacks, suspects, running,
              running_since)

  // Counts a try, which has just ended, and gives its site.
  Site& count(Span::Kind kind, const std::string& what, double began, double ended, bool is_lost);
  // For one that has been counted there.
  void keep(Span span, Site& site);
  void add(Setback setback);

  double loops_ended = 0;
  double all_ended = 0;
};

}  // namespace tarn::history
