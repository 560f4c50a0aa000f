// How programs hand their records to nodes, and `tarn` gets them back.
#pragma once

#include "history/run.hpp"
#include "net/transport.hpp"

namespace tarn::history {

// Replaces the run's earlier record. Programs send it to the catalog's replicas.
struct KeepRun {
  static constexpr net::Method kMethod = 540;
  static constexpr net::Lane kLane = net::Lane::kBulk;
  static constexpr std::size_t kMostBytes = std::size_t{1} << 20;
  Summary summary;
  Buffer run;
  TARN_FIELDS(summary, run)
  using Reply = Nothing;
};

struct KeptRun {
  std::string user;
  Summary summary;
  bool is_running = false;  // Its program is still connected.
  Buffer run;               // Empty in a list.
  TARN_FIELDS(user, summary, is_running, run)
};

// The newest that this node has, of the user's own. The operator gets everybody's.
struct ListRuns {
  static constexpr net::Method kMethod = 541;
  static constexpr net::Lane kLane = net::Lane::kBulk;
  std::string name;  // Unless it is empty: their program's name, or how their IDs begin.
  std::optional<std::string> user;
  std::uint64_t most = 0;
  TARN_FIELDS(name, user, most)
  using Reply = std::vector<KeptRun>;
};

struct GetRun {
  static constexpr net::Method kMethod = 542;
  static constexpr net::Lane kLane = net::Lane::kBulk;
  std::string user;
  std::uint64_t id = 0;
  TARN_FIELDS(user, id)
  using Reply = KeptRun;
};

// For a node that has been silent.
struct AskAboutAbsence {
  static constexpr net::Method kMethod = 543;
  static constexpr net::Lane kLane = net::Lane::kControl;
  TARN_FIELDS()
  struct Reply {
    Moment started;
    Moment resumed;       // After its process was last stopped,
    float stopped_s = 0;  // and for about how long that was.
    TARN_FIELDS(started, resumed, stopped_s)
  };
};

inline std::string name_of_run(std::uint64_t id) { return fmt::format("{:012x}", id); }

}  // namespace tarn::history
