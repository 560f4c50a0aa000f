// Tells the data groups of arrays that are removed or in doubt, and sweeps away what has expired.
#pragma once

#include <map>
#include <vector>

#include "store/blocks/router.hpp"
#include "store/catalog/arbiter.hpp"
#include "store/catalog/gather.hpp"
#include "store/catalog/replica.hpp"

namespace tarn::catalog {

// Works only on the catalog's leader.
class Janitor {
 public:
  Janitor(net::Transport& transport, Replica& replica, const MapCache& cache, Arbiter& arbiter);

  // Does what a FinishRemoval message asks.
  void finish_removal(std::vector<ArrayId> arrays, Done<> done);

  // Gives a callback that passes its result on only once every group has dropped these arrays,
  // which are being dropped now. It gives kNoMajority if one has not within a few seconds.
  template <class T>
  Done<T> after_removals(std::vector<ArrayId> arrays, Done<T> done) {
    if (arrays.empty()) return done;
    const auto result = std::make_shared<std::optional<Result<T>>>();
    const auto one_done = gather(2, [result, done = std::move(done)](const Status& dropped) {
      dropped.ok() ? done(std::move(**result)) : done(Status{Code::kNoMajority, dropped.message});
    });
    await_removals(arrays, one_done);
    return [result, one_done](Result<T> given) {
      *result = std::move(given);
      one_done({});
    };
  }

  // Does what a TakeStock message asks.
  void take_stock(Done<> done);

  // Do what a blocks::AskDoubts and a SpreadDoubts ask.
  void answer(const blocks::AskDoubts& question, Done<blocks::Doubts> done);
  void spread_doubts(Done<> done);
  // Call it whenever this node begins or ceases to lead.
  void forget_what_was_spread() { spread_ = std::make_shared<Spread>(); }
  // kBusy until the steps of earlier releases are in the ledgers, which it then sees to.
  Status check_ledgers();
  // Takes up the removals, claims and doubts that nobody is finishing.
  void take_up();
  // That, and it moves the catalog's clocks on. It is called every few seconds.
  void tidy();
  // Removes the arrays that were ageing at the last call too. See server::Server::tidy.
  void note_idleness();

 private:
  // Times one value of a counter in the state, from when this node first saw it.
  struct Stopwatch {
    bool has_run(std::uint64_t count, Time now, Duration span);

    std::optional<std::uint64_t> seen;
    Time since{};
  };

  struct Spread {
    std::uint64_t changes = 0;  // Of doubt, that every group has heard of.
    int under_way = 0;
  };

  void tick();
  void await_removals(const std::vector<ArrayId>& arrays,
                      const std::function<void(const Status&)>& then);
  std::set<ArrayId> coordinates_to_spare();
  void drop_everywhere(ArrayId array);
  void report(ArrayId array, const Status& status);

  Scheduler& scheduler_;
  Replica& replica_;
  Arbiter& arbiter_;
  blocks::Router router_;
  std::uint64_t timers_ = 0;   // Only the last one that was set moves the clock on.
  bool taking_stock_ = false;  // Unasked.
  bool taking_old_steps_ = false;
  int recording_ = 0;  // Drops that are done, and on their way into the log.
  std::set<std::string> ageing_when_idle_;
  std::map<ArrayId, LogIndex> replaced_by_;  // How far the log was when each was first seen.
  std::shared_ptr<Spread> spread_ = std::make_shared<Spread>();
  Stopwatch tick_;
  Stopwatch hour_;
  std::map<ArrayId, std::vector<Done<>>> waiting_;  // For each array that is being dropped.
};

}  // namespace tarn::catalog
