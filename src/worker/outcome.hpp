// What running a launch came to, on one thread, on one worker or on all.
#pragma once

#include <set>
#include <vector>

#include "process_state/ambient/made_time.hpp"
#include "process_state/ambient/used_files.hpp"
#include "worker/diagnostics/output.hpp"
#include "worker/job.hpp"
#include "worker/math_error.hpp"
#include "worker/traffic.hpp"
#include "worker/workspace/workspace.hpp"

namespace tarn::worker {

// A reduction's partial results. Those of an ordered one are nodes of a binary tree over its
// chunks.
struct Partial {
  std::uint64_t first_chunk = 0;
  std::uint64_t chunks = 1;
  std::vector<std::byte> bytes;
  TARN_FIELDS(first_chunk, chunks, bytes)
};

// One worker's part of a serial loop. See segments.hpp.
struct Segment {
  Index first = 0;
  std::uint64_t entry = 0;  // Fingerprints of the bodies' state.
  std::uint64_t exit = 0;
  TARN_FIELDS(first, entry, exit)
};

struct Outcome {
  // Not ok if the launch was given up, and is to be run again in another workspace.
  Status status;
  std::optional<NodeId> suspect;  // The node that failed to answer.
  std::optional<GroupId> needed;  // A group that was touched, and is not in the snapshot.
  bool needs_new_workers = false;
  bool has_spilled = false;

  std::optional<Failure> failure;  // The lowest iteration's.
  bool is_cut_short = false;       // Unless so: lower iterations may not have ended.
  std::optional<Overrun> overrun;  // The lowest.
  std::vector<Partial> partials;   // For a single call, its result.
  blocks::BlockSets read;
  blocks::BlockSets overwritten;  // In full.
  std::set<GroupId> groups_written;
  std::set<ArrayId> arrays_written;
  std::map<std::string, SiteReport> sites;  // By file, line and size class.
  Traffic traffic;
  Buffer statics;  // What bodies wrote to static variables, for the caller.
  std::optional<ambient::ThreadState> thread;  // As a serial launch has left it.
  MathError math_error;                        // The latest.
  ambient::MadeTime made_time;
  int raised_flags = 0;  // By a parallel launch, if the program may read them without a call.
  std::vector<Segment> segments;
  diagnostics::Output output;
  ambient::UsedFiles files;
  // Unless this shows that the launch has ended, the rest is incomplete.
  placement::Census census;
  TARN_FIELDS(status, suspect, needed, needs_new_workers, has_spilled, failure, is_cut_short,
              overrun, partials, read, overwritten, groups_written, arrays_written, sites, traffic,
              statics, thread, math_error, made_time, raised_flags, segments, output, files, census)

  void add(Outcome other);
  // For a launch that comes after those so far, as a stencil's next pass does.
  void append(Outcome later);
};

void add_to(blocks::BlockSets& sets, const blocks::BlockSets& more);

}  // namespace tarn::worker
