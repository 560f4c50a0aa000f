// Those who change a model, and those who read it meanwhile.
#pragma once

#include <map>

#include "faults/caller/model.hpp"

namespace tarn::faults {

// Before it sends a transaction, it records the model's digest as it is and as the mirror says that
// it will be. So the history has both even if the caller dies. As nobody else writes the model,
// none of its steps may conflict unless it sees to that itself.
class Modeller {
 public:
  // Most stages of one that `steps_in_time` are stepping_stages().
  Modeller(Actor& actor, std::uint32_t number, Index scale, bool steps_in_time);

  // Runs one stage, a step of several, or a chain of overlapped steps.
  void advance(Actor& actor);

 private:
  struct Task {
    const Stage* stage;
    Value salt;
    Value answer;
  };

  // Draws some stages, and puts the mirror through them.
  Attempt plan(Actor& actor, const std::string& kind, Index stages, std::vector<Task>& tasks);
  // Of a transaction that has changed the mirror.
  Accesses note_change();
  Accesses run(Attempt& attempt, const std::vector<Task>& tasks, bool is_in_deferred_step) const;

  bool run_stage(Actor& actor);
  bool run_step(Actor& actor);
  bool run_chain(Actor& actor);
  // Another thread changes one element that a step has read, so the step must conflict. This finds
  // a block that is missing from a read set far more often than waiting for a race would.
  bool run_doomed_step(Actor& actor);
  // Passes on the write's own error, so that only what excuses the write can excuse the step.
  void intrude(Actor& actor, const Place& place);
  // Replaces the mirror. They must agree if `all_saved`.
  void read_back(Actor& actor, bool all_saved);

  const bool steps_in_time_;
  Cell cell_;
  Model model_;
  Mirror mirror_;
  Value digest_ = 0;
  std::string unchecked_;  // The transactions since it last read back, for reports.
};

class Inspector {
 public:
  void read_a_recent_model(Actor& actor);
  void read_every_model(Actor& actor);

 private:
  void read(Actor& actor, std::uint32_t number, const char* label, bool by_get);

  std::map<std::uint32_t, Model> models_;
};

}  // namespace tarn::faults
