// Serves the caller's orders for lots, and lets this worker's home adopt their layers.
#pragma once

#include <deque>

#include "worker/lots/lot.hpp"
#include "worker/once.hpp"
#include "worker/timesheet/timesheet.hpp"

namespace tarn::worker {

// It lives on the loop's thread.
class LotService {
 public:
  explicit LotService(Service& service);

  // The private workspaces of the lots of that one, and the home that they have waited for longest.
  std::vector<std::uint64_t> workspaces_under(std::uint64_t workspace,
                                              std::optional<NodeId>& awaited) const;
  bool has_work() const { return !runs_.empty(); }

 private:
  struct Pass {
    std::shared_ptr<LotInputs> inputs;
    std::uint32_t joining = 0;
    std::shared_ptr<Timesheet> timesheet;
    std::uint64_t iterations = 0;
    Once<Receipt> answers;
    std::map<std::uint64_t, std::shared_ptr<Lot>> unanswered;
    std::deque<std::shared_ptr<Lot>> waiting;
    bool is_starting = false;  // A lot has yet to make way.
    bool has_started = false;
  };
  struct Run {
    std::shared_ptr<LayerPages> pages;
    std::shared_ptr<Pass> pass;
    std::uint32_t passes_ended = 0;
    std::vector<Done<>> awaiting;
    Once<AdoptLayer::Reply> adoption;
  };

  Run* find(std::uint64_t id);  // Null if it has ended.
  void join(JoinLots request, const Done<>& done);
  void run(const RunLot& order, Done<Receipt> done);
  void start_next(const std::shared_ptr<Pass>& pass);
  void end(const EndLots& request, const Done<>& done);
  static void answer_awaiting(Run& run);
  static void end_tries(Run& run);
  void adopt(const std::shared_ptr<Launch>& launch, AdoptLayer request, Done<std::uint64_t> done);

  Service& service_;
  std::map<std::uint64_t, Run> runs_;
  RangeSet ended_;
  std::weak_ptr<LayerPages> latest_pages_;
};

}  // namespace tarn::worker
