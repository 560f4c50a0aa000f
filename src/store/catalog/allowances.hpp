// Holds what users really store on this node to their quotas. The catalog counts only arrays'
// descriptions, which a client that bypasses the library need not keep to.
#pragma once

#include "store/catalog/map_cache.hpp"
#include "store/catalog/protocol.hpp"

namespace tarn::catalog {

// It is used on the loop, and must outlive the loop's last task.
class Allowances {
 public:
  // As blocks::Service::held_by.
  using Measure = std::function<blocks::Holding(UserNumber, const blocks::Writable&)>;

  Allowances(net::Transport& transport, const MapCache& cache, Measure measure)
      : scheduler_(transport.scheduler()),
        cache_(cache),
        router_(transport, cache.holders(), std::chrono::seconds(1)),
        measure_(std::move(measure)) {}

  // For a write of this size. kBusy until the user's other writes are saved or given up. A commit
  // can't wait, and is refused only beside more saved bytes than the library could have written.
  Status admit(const std::string& user, const CallId& call, std::uint64_t bytes, bool commits);

 private:
  struct Account {
    std::uint64_t quota = 0;
    std::uint64_t credit = 0;  // What it may send before it is measured again.
    // The call that has sent most has its own, so that many at once can't all wait for each other.
    CallId foremost;
    std::uint64_t foremosts_credit = 0;
    bool has_saved_too_much = false;
    bool is_measuring = false;
  };

  void measure(const std::string& user, Account& account);

  Scheduler& scheduler_;
  const MapCache& cache_;
  blocks::Router router_;
  Measure measure_;
  std::map<std::string, Account> accounts_;
};

}  // namespace tarn::catalog
