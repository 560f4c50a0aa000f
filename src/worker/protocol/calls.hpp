// How a launch's workers ship single calls to each other.
#pragma once

#include "worker/outcome.hpp"
#include "worker/protocol/reads.hpp"

namespace tarn::worker {

// Shipped `on` calls of one kernel and size class, in the form that call_records.hpp gives.
struct RunCalls {
  static constexpr net::Method kMethod = 603;
  static constexpr net::Lane kLane = net::Lane::kControl;
  // How much of a worker's ReadLog has been received.
  struct LogMark {
    std::uint64_t length = 0;
    std::uint64_t files = 0;
    TARN_FIELDS(length, files)
  };
  // What the calls may have done to their worker, which may have answered the caller already, or be
  // lost before it does.
  struct Effects {
    ambient::MadeTime made_time;
    int raised_flags = 0;
    bool has_leftover = false;  // See leftovers.hpp.
    TARN_FIELDS(made_time, raised_flags, has_leftover)
  };
  LaunchRef launch;
  NodeId caller{};
  CodeAddress kernel;
  std::uint32_t count = 0;
  Buffer records;
  LogMark known;
  TARN_FIELDS(launch, caller, kernel, count, records, known)
  struct Reply {
    Load load;
    float body_ns = 0;  // The latest estimates, or less than 0 if there are none.
    float reads = 0;
    std::vector<std::uint32_t> offsets;  // Of each call's record.
    Buffer records;
    std::vector<workspace::BlockKey> read;  // The rest of the log.
    std::vector<ambient::UsedFile> files;
    LogMark known;
    diagnostics::Output output;
    Effects effects;
    std::optional<Outcome> given_up;  // Set instead of the rest.
    TARN_FIELDS(load, body_ns, reads, offsets, records, read, files, known, output, effects,
                given_up)
  };
};

inline bool answers(const RunCalls::Reply& reply, const RunCalls& request,
                    const workspace::Snapshot& /*arrays*/) {
  const auto is_within = [&](std::uint32_t offset) { return offset < reply.records.size(); };
  return reply.given_up ||
         (reply.offsets.size() == request.count && std::ranges::all_of(reply.offsets, is_within));
}

}  // namespace tarn::worker
