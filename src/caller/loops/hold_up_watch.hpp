// Connects recovery::HoldUps to the world: while the program waits on a node that is in doubt, it
// asks the workers what they are doing. Otherwise it sends nothing.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "caller/recovery/hold_ups.hpp"
#include "net/transport.hpp"

namespace tarn::loops {

// It lives on the transport's loop.
class HoldUpWatch {
 public:
  // What all the waits for one workspace share.
  class Ledger {
   public:
    explicit Ledger(std::uint64_t workspace) : workspace_(workspace) {}

   private:
    friend class HoldUpWatch;
    struct Poll;

    const std::uint64_t workspace_;
    recovery::HoldUps hold_ups_;
    Duration unseen_{};  // Of its waits, since the last look.
    std::shared_ptr<Poll> poll_;
  };
  // The work that would be lost with one of its nodes.
  struct Work {
    std::shared_ptr<Ledger> ledger;
    ProgramId program{};
    Time began{};           // As if all of it had been done without a break.
    Duration least_wait{};  // As Lessons::least_hold_up.
  };
  struct Wait {
    Work work;
    std::vector<NodeId> nodes;
    std::function<std::vector<NodeId>()> owing;  // The nodes whose replies it lacks.
    std::function<void(recovery::HoldUp)> give_up;
  };

  explicit HoldUpWatch(net::Transport& transport) : transport_(transport) {}

  // `name` is any number that no other wait has.
  void watch(std::uint64_t name, Wait wait);
  void end(std::uint64_t name) { waits_.erase(name); }

  // A node is in doubt while it is unfit for loops, and for a moment after a ping has been late.
  void set_unfit(std::vector<NodeId> nodes);
  void note_late(NodeId node);

 private:
  using Waits = std::vector<const Wait*>;

  void start_ticking();
  void tick();
  void ask(Ledger& ledger, const Waits& waits, const std::set<NodeId>& doubted);
  void judge(Ledger& ledger, const Waits& waits, Duration spent, Duration least);

  net::Transport& transport_;
  std::map<std::uint64_t, Wait> waits_;
  std::vector<NodeId> unfit_;
  std::map<NodeId, Time> late_;  // With when they last were.
  bool ticking_ = false;
};

}  // namespace tarn::loops
