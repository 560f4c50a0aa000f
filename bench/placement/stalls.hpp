// How long a paused node holds up each kind of work.
#pragma once

namespace placement {

enum class Stall {
  kRunningLoops,  // In one step, so that they need no new snapshot.
  kElements,      // A write and a read.
  kSnapshots,     // A loop that only reads.
  kCommits,       // A loop that writes.
};

// Repeats a few milliseconds of work on every node, and gives the longest time that it took.
double longest_stall(Stall kind, int seconds);

}  // namespace placement
