// Transactions that are begun before their steps end, so that workers which are short of memory
// can upload blocks in place of spilling them. Each serves one step, in one workspace.
#pragma once

#include <map>
#include <mutex>

#include "caller/loops/program.hpp"
#include "caller/loops/step.hpp"

namespace tarn::loops {

// Any thread may call it.
class EarlyTransactions {
 public:
  // It begins none if the arrays are far too small to leave the memory of so many homes.
  EarlyTransactions(Program& program, const Arrays::Census& arrays, std::size_t homes);

  // The step whose operations come next.
  void serve(const Step& step);
  // The transaction of that step, for a loop over these groups.
  std::optional<CallId> open(const std::vector<GroupId>& groups);

  // Gives a step's transaction, for its commit, and drops those of earlier steps.
  struct Taken {
    store::Transaction transaction;
    // If not, the commit needs another. This one keeps its blobs until they are uploaded again.
    bool can_commit = false;
  };
  std::optional<Taken> take(const Step& step);

  // Frees what was uploaded for the rest now, and not when their leases lapse.
  void abandon(const std::set<GroupId>& groups);

 private:
  struct Begun {
    store::Transaction transaction;
    Time at;
  };

  Program& program_;
  const bool may_page_;
  std::mutex mutex_;
  std::uint32_t step_ = 0;
  std::string name_;
  std::map<std::uint32_t, Begun> begun_;  // By step.
};

}  // namespace tarn::loops
