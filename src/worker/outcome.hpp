// What running a launch came to, on one thread, on one worker or on all.
#pragma once

#include <vector>

#include "history/part.hpp"
#include "worker/array_effects.hpp"
#include "worker/job.hpp"
#include "worker/process_effects.hpp"
#include "worker/traffic.hpp"

namespace tarn::worker {

// A reduction's partial results. Those of an ordered one are nodes of a binary tree over its
// chunks.
struct Partial {
  std::uint64_t first_chunk = 0;
  std::uint64_t chunks = 1;
  std::vector<std::byte> bytes;
  // If ordered, the sum of its chunks' hashes, by which two runs are compared without the operator.
  std::optional<std::uint64_t> leaves;
  TARN_FIELDS(first_chunk, chunks, bytes, leaves)
};

struct Outcome : ArrayEffects, ProcessEffects {
  // Not ok if the launch was given up, and is to be run again in another workspace.
  Status status;
  std::optional<NodeId> suspect;  // The node that failed to answer.
  std::optional<GroupId> needed;  // A group that was touched, and is not in the snapshot.
  bool needs_new_workers = false;
  bool has_spilled = false;
  bool is_as_before = false;  // For the caller: a replay has surely made the very same writes.
  std::uint64_t answers = 0;  // Likewise: a hash of the results of a convoy that writes.

  // The caller checks these against the loop's size, and against what homes have been given.
  std::uint64_t iterations = 0;   // That have ended, here or in an earlier try.
  std::uint64_t writes_sent = 0;  // Each is a record, or one block's list.

  std::optional<Failure> failure;           // The lowest iteration's.
  bool is_cut_short = false;                // Unless so: lower iterations may not have ended.
  std::optional<Overrun> overrun;           // The lowest.
  std::vector<Partial> partials;            // For a single call, its result.
  std::map<std::string, SiteReport> sites;  // By file, line and size class.
  Traffic traffic;
  std::vector<history::Part> parts;  // One for each worker, until the caller has recorded them.
  // Unless this shows that the launch has ended, the rest is incomplete.
  placement::LoadReport load_report;
  TARN_FIELDS(arrays(), process(), status, suspect, needed, needs_new_workers, has_spilled,
              iterations, writes_sent, failure, is_cut_short, overrun, partials, sites, traffic,
              parts, load_report)

  ArrayEffects& arrays() { return *this; }
  const ArrayEffects& arrays() const { return *this; }
  ProcessEffects& process() { return *this; }
  const ProcessEffects& process() const { return *this; }

  void add(Outcome other);
  // For a launch that comes after those so far, as a stencil's next pass does.
  void append(Outcome later);
};

}  // namespace tarn::worker
