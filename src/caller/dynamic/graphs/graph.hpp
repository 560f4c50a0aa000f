// Runs a graph of opaque tasks as the loops of one step. Interpreters run the tasks.
#pragma once

#include <functional>
#include <string>

#include "caller/dynamic/array.hpp"

namespace tarn::dynamic {

// Tasks go by their positions. Each one's value has its number.
struct GraphTask {
  std::vector<Index> inputs;   // Earlier tasks.
  Index layer = 0;             // Tasks that do the same to different chunks have the same.
  bool is_repeatable = false;  // A constant or a read. Each bundle that needs it has its own.
  bool is_read = false;
  bool is_light = false;  // It only picks a part of its input.
};

// The tasks of one iteration. Each list ascends.
struct Bundle {
  Index stage = 0;
  std::vector<Index> tasks;
  std::vector<Index> taken;  // From bundles of earlier stages.
  std::vector<Index> kept;   // For those of later ones, or for the caller.
};

// Depends on the graph alone, and not on the cluster. No wanted task is repeatable.
std::vector<Bundle> cut_into_bundles(const std::vector<GraphTask>& tasks,
                                     const std::vector<Index>& wanted);

struct Work {
  Bundle bundle;
  std::string code;
  std::vector<Index> parts;                     // Those that the code refers to.
  std::vector<std::pair<Index, Region>> boxes;  // Of the job's arrays, that it reads or writes.
};

struct GraphJob {
  std::string what;     // For errors and reports.
  std::string command;  // Starts an interpreter, as node/keeper.hpp says.
  std::string common;   // Comes with each bundle.
  std::vector<Array> arrays;
  std::vector<std::string> parts;  // What many bundles share. Part k is the value -1 - k.
  std::vector<Work> work;
  std::vector<Index> wanted;
  std::vector<Index> targets;  // The arrays that it writes, which are hidden and its own.
};

// Bundles that share no values with the others. Each leg is a step, so a fault costs only that.
using Leg = std::vector<const Work*>;
// Each but the last has at least `least_bundles`.
std::vector<Leg> cut_into_legs(const std::vector<Work>& work, std::size_t least_bundles);

// Gives the wanted values, as of one snapshot. An iteration's error is what its interpreter said.
std::vector<std::string> run_graph(const GraphJob& job, const std::function<void()>& checkpoint);

}  // namespace tarn::dynamic
