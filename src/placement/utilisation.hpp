// How busy one thread's recent choices make each node's processor and link, and so what those cost.
//
// A loop ends when its busiest resource has finished. So a resource's price is a high power of its
// load, which makes the cheapest choice the one that spares the bottleneck.
#pragma once

#include <algorithm>
#include <vector>

#include "base/ids.hpp"

namespace tarn::placement {

// Nanoseconds, or their prices, at one node: of its processor, and of its link in each direction.
struct Resources {
  double cpu = 0;
  double in = 0;
  double out = 0;

  friend Resources operator+(Resources a, Resources b) {
    return {a.cpu + b.cpu, a.in + b.in, a.out + b.out};
  }
  friend Resources operator*(Resources a, double factor) {
    return {a.cpu * factor, a.in * factor, a.out * factor};
  }
  Resources& operator+=(Resources more) { return *this = *this + more; }

  double largest() const { return std::max({cpu, in, out}); }
  double at(Resources prices) const { return cpu * prices.cpu + in * prices.in + out * prices.out; }
};

// The thread takes it that the other callers choose as it does. What it does at home therefore
// loads every node, and what it sends to a node loads that one as many times as there are callers.
// Owners in ordinary demand share one account, since what tells them apart is only chance.
class Utilisation {
 public:
  explicit Utilisation(std::size_t nodes) : accounts_(nodes) {}

  double callers() const { return callers_; }
  void expect_callers(double count) { callers_ = std::max(callers_, count); }

  bool is_hot(NodeId node) const { return accounts_[number(node)].is_hot; }
  void set_hot(NodeId node, bool is_hot);

  void charge_caller(Resources use) {
    everywhere_ += use;
    unreviewed_ += use;
  }
  void charge_owner(NodeId node, Resources use) {
    Account& account = accounts_[number(node)];
    account.as_owner += use;
    if (account.is_hot) return;
    ordinary_ += use;
    unreviewed_ += use;
  }
  void charge_holder(NodeId node, Resources use) { accounts_[number(node)].as_holder += use; }

  // As of the last review.
  Resources ordinary_load() const { return ordinary_load_; }
  Resources load(NodeId node) const {
    const Account& account = accounts_[number(node)];
    return account.is_hot ? everywhere_ + account.as_owner * callers_ : ordinary_load_;
  }
  // This counts only against giving it more as a holder. If it made the node's own blocks dear,
  // one copy would lead to another.
  Resources as_holder(NodeId node) const { return accounts_[number(node)].as_holder * callers_; }
  // About 1 for a processor at an ordinary node.
  double price(double load_ns) const {
    const double ratio = (load_ns + kNegligibleNs) * per_usual_ns_;
    const double square = ratio * ratio;
    return square * square * (square * square);
  }
  Resources prices(Resources load) const {
    return {price(load.cpu), price(load.in), price(load.out)};
  }

  // Whether a review is due.
  bool has_changed() const { return unreviewed_.largest() > least_change_ns_; }
  // Once that node has had `horizon_ns` of work, all loads are halved.
  void review(NodeId node, double horizon_ns);

 private:
  static constexpr double kNegligibleNs = 1e6;

  struct Account {
    Resources as_owner;
    Resources as_holder;
    bool is_hot = false;
  };

  std::vector<Account> accounts_;  // By number.
  Resources everywhere_;
  Resources ordinary_;  // The sum of those owners' accounts.
  Resources ordinary_load_;
  Resources unreviewed_;
  double least_change_ns_ = 0;
  double callers_ = 1;
  double hot_ = 0;
  double per_usual_ns_ = 1 / kNegligibleNs;
};

}  // namespace tarn::placement
