// Drives the board with drawn workers, which are slow, fall silent, die and come back, over a
// network that delays and repeats their answers.
#include "placement/lot_board.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <random>
#include <set>

#include "placement/paces.hpp"

namespace tarn::placement {
namespace {

struct LotWorld {
  std::uint32_t nodes = 8;
  std::uint32_t lots_per_node = 32;
  std::map<std::uint32_t, double> speeds;  // Unless 1. A worker of 0 never answers.
  double deaths = 0;                       // Of all workers, in the time of one lot.
  double repeats = 0;                      // The chance that an answer comes again, much later.
  double refusals = 0;                     // That a try answers without a receipt.
  double lost_boards = 0;                  // In the time of one lot.
  double round_trip = 0.1;
};

// A worker runs its orders in turn. It records which tries really left their blocks in the store.
class SimulatedPass {
 public:
  SimulatedPass(LotWorld world, std::uint32_t seed)
      : world_(std::move(world)),
        random_(seed),
        records_(std::size_t{world_.nodes} * world_.lots_per_node),
        workers_(world_.nodes) {}

  // Gives the time, in lots, or nothing if the pass has come to a standstill.
  std::optional<double> run() {
    begin_board();
    if (world_.deaths > 0) now_and_then(world_.deaths, [this] { kill(random_() % world_.nodes); });
    if (world_.lost_boards > 0) now_and_then(world_.lost_boards, [this] { begin_board(); });
    while (!board_->is_done()) {
      if (board_->is_hopeless()) begin_board();
      if (events_.empty() || now_ > 100.0 * world_.lots_per_node) return std::nullopt;
      const auto event = events_.extract(events_.begin());
      now_ = event.key();
      event.mapped()();
    }
    for (std::uint32_t lot = 0; lot < records_.size(); ++lot) {
      EXPECT_EQ(counted_.count(lot), 1) << "lot " << lot;
      EXPECT_TRUE(stored_.contains({lot, records_[lot].accepted.value_or(255)})) << "lot " << lot;
    }
    return now_;
  }

  const std::map<NodeId, double>& finished() const { return finished_; }
  std::size_t orders() const { return ordered_.size(); }
  std::size_t far_orders() const { return far_orders_; }

 private:
  struct Worker {
    int life = 0;
    double free_at = 0;
    std::set<LotTry> called_off;
  };

  double draw() { return std::uniform_real_distribution<>()(random_); }
  void after(double delay, std::function<void()> event) {
    events_.emplace(now_ + delay, std::move(event));
  }
  void now_and_then(double rate, const std::function<void()>& event) {
    after(std::exponential_distribution<>(rate)(random_), [=, this] {
      event();
      now_and_then(rate, event);
    });
  }

  bool stores(NodeId node, std::uint32_t lot) const {
    return (number(node) + world_.nodes - lot / world_.lots_per_node) % world_.nodes < 3;
  }

  // Answers to the board before may still come, and the new one is given them.
  void begin_board() {
    std::vector<LotBoard::Place> places;
    for (std::uint32_t lot = 0; lot < records_.size(); ++lot) {
      const std::uint32_t home = lot / world_.lots_per_node;
      places.push_back({NodeId{home}, {}});
      for (std::uint32_t k = 0; k < 3; ++k)
        places.back().replicas.push_back(NodeId{(home + k) % world_.nodes});
    }
    board_.emplace(std::move(places), records_);
    for (std::uint32_t node = 0; node < world_.nodes; ++node) join(node);
  }

  void join(std::uint32_t node) {
    finished_.emplace(NodeId{node}, 0);
    LotBoard::Orders orders;
    board_->join(NodeId{node}, orders);
    send(orders);
  }

  void kill(std::uint32_t node) {
    ++workers_[node].life;
    after(2 * draw(), [=, this] {
      ++workers_[node].life;
      workers_[node].free_at = now_;
      LotBoard::Orders orders;
      board_->lose(NodeId{node}, orders);
      send(orders);
      after(3 * draw(), [=, this] { join(node); });
    });
  }

  void send(const LotBoard::Orders& orders) {
    for (const LotBoard::Order& order : orders) {
      Worker& worker = workers_[number(order.node)];
      if (order.calls_off) {
        EXPECT_NE(records_[order.lot_try.lot].accepted, order.lot_try.number);
        EXPECT_TRUE(board_->is_accepted(order.lot_try.lot));
        worker.called_off.insert(order.lot_try);
        continue;
      }
      EXPECT_TRUE(ordered_.insert(order.lot_try).second) << "two tries share their blobs' names";
      EXPECT_FALSE(board_->is_accepted(order.lot_try.lot));
      far_orders_ += stores(order.node, order.lot_try.lot) ? 0 : 1;
      const double speed = world_.speeds.try_emplace(number(order.node), 1).first->second;
      if (speed == 0) continue;
      worker.free_at = std::max(worker.free_at, now_ + world_.round_trip / 2) + 1 / speed;
      after(worker.free_at - now_, [this, order, life = worker.life] { end(order, life); });
    }
  }

  void end(const LotBoard::Order& order, int life) {
    const Worker& worker = workers_[number(order.node)];
    if (worker.life != life) return;
    const bool has_receipt =
        !worker.called_off.contains(order.lot_try) && draw() >= world_.refusals;
    if (has_receipt) stored_.insert(order.lot_try);
    const auto answer = [=, this] {
      const auto before = records_[order.lot_try.lot].accepted;
      LotBoard::Orders orders;
      if (board_->finish(order.node, order.lot_try, has_receipt, orders)) {
        counted_.insert(order.lot_try.lot);
        ++finished_[order.node];
      }
      EXPECT_TRUE(!before || records_[order.lot_try.lot].accepted == before);
      send(orders);
    };
    after(world_.round_trip * draw(), answer);
    while (draw() < world_.repeats) after(20 * draw(), answer);
  }

  LotWorld world_;
  std::mt19937 random_;
  std::vector<LotRecord> records_;
  std::vector<Worker> workers_;
  std::optional<LotBoard> board_;
  std::multimap<double, std::function<void()>> events_;
  double now_ = 0;
  std::set<LotTry> ordered_;
  std::set<LotTry> stored_;
  std::multiset<std::uint32_t> counted_;
  std::map<NodeId, double> finished_;
  std::size_t far_orders_ = 0;
};

TEST(LotBoard, CountsOneStoredTryOfEachLotAndEndsWhateverBefallsIt) {
  for (std::uint32_t seed = 0; seed < 1500 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const auto one_of = [&](std::vector<double> values) {
      return values[random() % values.size()];
    };
    LotWorld world{.nodes = static_cast<std::uint32_t>(3 + random() % 10),
                   .lots_per_node = static_cast<std::uint32_t>(1 + random() % 16),
                   .deaths = one_of({0, 0, 0.2, 1}),
                   .repeats = one_of({0, 0.5}),
                   .refusals = one_of({0, 0.2}),
                   .lost_boards = one_of({0, 0, 0.1}),
                   .round_trip = one_of({0.01, 1, 4})};
    // A lot may be held by two that never answer, and the caller then hears that they are lost.
    for (int k = 0; k < 2; ++k) world.speeds[random() % world.nodes] = one_of({1, 0.5, 0.05, 0});
    EXPECT_TRUE(SimulatedPass(world, seed).run().has_value());
  }
}

TEST(LotBoard, KeepsLotsAtHomeAndHidesTheRoundTripWhenAllIsCalm) {
  SimulatedPass pass({.round_trip = 1}, 1);
  EXPECT_LE(pass.run().value(), 32 + 1.5);
  EXPECT_LE(pass.orders(), 8 * 33);
  EXPECT_LE(pass.far_orders(), 8);
}

TEST(LotBoard, TakesTheTimeOfAllWorkersTogether) {
  for (const std::uint32_t nodes : {8, 128, 400}) {
    for (const double slow : {0.5, 0.25, 0.01, 0.0}) {
      LotWorld world{.nodes = nodes};
      for (std::uint32_t node = 0; node < nodes; node += 8) world.speeds[node] = slow;
      SimulatedPass pass(world, nodes);
      EXPECT_LE(pass.run().value(), 1.1 * 32 * 8 / (7 + slow)) << nodes << " nodes, " << slow;
      EXPECT_LE(pass.far_orders(), pass.orders() / 10) << "work should pass along the ring";
    }
  }
}

TEST(LotBoard, LosesOnlyTheLotsThatADeadWorkerHeld) {
  for (std::uint32_t seed = 0; seed < 20; ++seed)
    EXPECT_LE(SimulatedPass({.nodes = 32, .deaths = 0.5}, seed).run().value(), 1.2 * 32);
}

TEST(LotBoard, GivesUpOnALotThatEndsEveryWorker) {
  std::vector<LotRecord> records(1);
  LotBoard board({{NodeId{0}, {NodeId{0}}}}, records);
  for (int k = 0; k < LotBoard::kMostLosses; ++k) {
    EXPECT_FALSE(board.is_hopeless());
    LotBoard::Orders orders;
    board.join(NodeId{0}, orders);
    board.lose(NodeId{0}, orders);
    EXPECT_EQ(orders.size(), 1);
  }
  EXPECT_TRUE(board.is_hopeless());
}

TEST(Paces, FollowTheLotsThatWereFinishedUntilTheyAreOld) {
  SimulatedPass pass({.speeds = {{2, 0.5}, {5, 0.9}}}, 1);
  ASSERT_TRUE(pass.run());
  constexpr Duration kPass = std::chrono::seconds(1);
  Paces paces;
  paces.note(pass.finished(), false, kPass, {});
  EXPECT_NEAR(paces.speed_of(NodeId{2}, {}), 0.5, 0.07);
  EXPECT_EQ(paces.speed_of(NodeId{5}, {}), 1);
  EXPECT_EQ(paces.speed_of(NodeId{2}, Time{} + 100 * kPass), 1);
}

TEST(Paces, TakeOneShortSlowPassForASpell) {
  Paces paces;
  const auto speed_after = [&](double work, int seconds) {
    paces.note({{NodeId{0}, 8}, {NodeId{1}, 8}, {NodeId{2}, work}}, false,
               std::chrono::seconds(seconds), {});
    return paces.speed_of(NodeId{2}, {});
  };
  EXPECT_EQ(speed_after(8, 1), 1);
  EXPECT_EQ(speed_after(2, 1), 1);
  EXPECT_EQ(speed_after(4, 1), 0.5);
  EXPECT_EQ(speed_after(8, 1), 1);
  EXPECT_EQ(speed_after(2, 30), 0.25);
}

}  // namespace
}  // namespace tarn::placement
