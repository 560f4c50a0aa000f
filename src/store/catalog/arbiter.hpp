// Finds out what became of the steps that have claimed arrays, so that an extension whose step has
// committed is seen whether or not its program lives. docs/internals/layout.md has the protocol.
#pragma once

#include <map>
#include <vector>

#include "store/blocks/router.hpp"
#include "store/catalog/replica.hpp"

namespace tarn::catalog {

// Works only on the catalog's leader. It fails with kBusy if a step's group doesn't answer.
class Arbiter {
 public:
  // `on_end` is called after a claim has ended.
  Arbiter(Scheduler& scheduler, Replica& replica, blocks::Router& router, Task on_end)
      : scheduler_(scheduler), replica_(replica), router_(router), on_end_(std::move(on_end)) {}

  // Gives the array, which was just read from the state, with its claim if that has committed.
  void bring_up_to_date(ArrayInfo array, Done<ArrayInfo> done);
  // Never fails: one that is in doubt gets the reservation kUndecided.
  void bring_all_up_to_date(std::vector<ArrayInfo> arrays, Done<std::vector<ArrayInfo>> done);

  // Calls `done` once the array's present claim has ended. A commit that keeps it waiting for
  // seconds is aborted, and its step tries again.
  void await(ArrayId array, Done<> done);
  void withdraw(ArrayId array, const CallId& transaction, const std::string& user);
  // Sees to it that every claim ends.
  void watch_all();

 private:
  struct Watch {
    CallId transaction;
    Time began{};
    std::vector<Done<>> waiting;
    bool is_withdrawn = false;
  };

  void ask(const Claim& claim, Done<bool> committed);
  void poll(ArrayId array);
  void hear(ArrayId array, const Claim& claim, bool is_final);
  void end(ArrayId array, const Status& status);

  Scheduler& scheduler_;
  Replica& replica_;
  blocks::Router& router_;
  Task on_end_;
  std::map<ArrayId, Watch> watches_;
};

}  // namespace tarn::catalog
