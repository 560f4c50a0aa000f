// A launch that has only just begun may show that it is on the wrong nodes, and then begins again.
#pragma once

#include <atomic>

#include "worker/protocol/launches.hpp"

namespace tarn::loops {

class WorkerGroup;

// The chain gives a workspace one for each try of a new operation. A replay has none.
struct FreshStart {
  bool is_step_empty = false;  // A new workspace needs no replay once earlier steps are saved.
  bool is_alone = false;       // There are no such steps.
  // Set by whoever wants one. The try then ends with a fault that nobody sees.
  std::atomic<const char*> reason = nullptr;
  std::atomic<bool> awaits_saves = false;

  bool has_nothing_unsaved() const { return is_step_empty && is_alone; }
  worker::Outcome ask(const char* why);
};

// For a round of a loop that is still running. Gives the outcome to end it with, if any.
std::optional<worker::Outcome> look_for_fresh_start(WorkerGroup& workers,
                                                    const worker::StartLaunch& launch,
                                                    const worker::Outcome& round, Duration spent);

// To compare with those of the launch's other nodes, which mostly took `usual`. Like cores differ
// twofold from one second to the next, so a short pass shows only how long a node went without
// them.
double pace_of(const history::Part& part, Duration usual, double size);

// Learns from what the workers of a launch at its homes have done so far.
void note_paces(WorkerGroup& workers, std::span<const history::Part> parts);

}  // namespace tarn::loops
