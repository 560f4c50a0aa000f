// Moves a loop's pieces from a worker that is behind to those that have finished.
//
// A piece that is lent is never taken back, and its lender reports only when the borrower has. So
// it runs exactly once, or the launch is given up.
#pragma once

#include <functional>
#include <memory>
#include <set>
#include <vector>

#include "placement/average.hpp"
#include "placement/lending.hpp"
#include "worker/pieces.hpp"

namespace tarn::worker {

class Launch;

// It lives on the loop's thread.
class Lender {
 public:
  explicit Lender(Launch& launch);
  // Lends from now on, as the policy has it.
  void begin();

 private:
  void review_later();
  placement::Pace pace() const;
  Index loan_size() const;
  void canvass();
  void lend(NodeId node, Index iterations);
  NodeId any_node() const;

  Launch& launch_;

  const double cpu_ns_at_first_;
  Index lent_ = 0;
  placement::Average round_trip_ns_{0};
  std::set<NodeId> asked_;
};

// Pieces that were lent to this worker.
class Loan {
 public:
  // `reply` is called once, on any thread. If the loan is dropped, it says why the launch was given
  // up.
  Loan(std::shared_ptr<Launch> launch, std::vector<Piece> pieces,
       std::function<void(RunPieces::Reply)> reply);
  Loan(const Loan&) = delete;
  ~Loan();

  std::vector<Piece> take_pieces() { return std::move(pieces_); }
  void repay(Outcome outcome);

 private:
  const std::shared_ptr<Launch> launch_;
  std::vector<Piece> pieces_;
  std::function<void(RunPieces::Reply)> reply_;
};

}  // namespace tarn::worker
