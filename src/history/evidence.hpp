// Works out which machines have slowed a run, and how. A machine is only ever compared with the
// median one, so a cluster that is slow all over has no suspect.
#pragma once

#include "history/run.hpp"

namespace tarn::history {

class Evidence {
 public:
  void weigh(const Span& span, std::span<const Machine> machines);
  // For one that has a node. Returns whether the node should be asked what became of it.
  bool weigh(const Setback& setback);
  // What became of a node that fell silent. `seconds` is the length of a pause.
  void note_fate(NodeId node, Trouble fate, double seconds = 0);
  // The cluster has judged a node slow for the last `seconds`.
  void note_verdict(NodeId node, Trouble trouble, double speed, bool is_set_aside, double now,
                    double seconds);

  // `seconds` is the time that the run has spent in loops and saves.
  std::vector<Suspect> suspects(double seconds) const;

 private:
  struct Spell {
    double seconds = 0;
    double first = 0;
    double last = 0;

    void add(double more, double from, double to);
  };
  // Losses are signed, so that chance cancels out.
  struct File {
    std::map<Trouble, Spell> losses;
    std::map<Trouble, Spell> verdicts;
    Spell slow_work;  // It is slow cores if it shows in most spans, and else costlier iterations.
    int spans = 0;
    int slow_spans = 0;
    double rivals_s = 0;  // Other programs' time on each of its threads' cores.
    double working_s = 0;
    double held_up_s = 0;
    bool was_set_aside = false;
    std::optional<Trouble> fault;
    Spell setbacks;
  };

  static std::optional<Suspect> judge(File file, double least_s);

  std::map<NodeId, File> files_;
};

}  // namespace tarn::history
