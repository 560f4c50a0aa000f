// The real planner, helpers and queues steer workers of drawn speeds, whose parcels, plans and
// reports pass one another. Each iteration must end once, and before its loop does.
#include <gtest/gtest.h>

#include <random>

#include "placement/helpers.hpp"
#include "placement/planner.hpp"
#include "samples.hpp"
#include "support/scratch.hpp"
#include "worker/exchange/block_queues.hpp"

namespace tarn::exchange {
namespace {

constexpr std::uint32_t kWorkers = 5;
constexpr std::uint64_t kBlocks = 1000;

class World {
 public:
  World(workspace::Pager& pager, std::uint32_t seed, Word iterations_of_each)
      : random_(seed), iterations_(iterations_of_each), reads_(1 + seed % 3) {
    std::vector<NodeId> nodes;
    for (std::uint32_t k = 0; k < kWorkers; ++k) {
      nodes.push_back(NodeId{k});
      workers_.emplace_back(pager, 1U << random_() % 5).queues.pace(2);
    }
    planner_.emplace(placement::Planner({{}, nodes}, holders_, seed));
  }

  // False if the loop has not ended.
  bool run() {
    for (int step = 0; step < 2'000'000; ++step) {
      const std::uint32_t node = random_() % kWorkers;
      const auto event = random_() % 16;
      if (event == 0) talk_to(node);
      if (event > 0 && event < 9 && !parcels_.empty()) carry();
      if (event >= 9 && random_() % workers_[node].slowness == 0) work(node);
      if (report_.workers.size() == kWorkers && !make_plan()) return true;
    }
    return false;
  }

  bool has_ended_each_once() const {
    return std::ranges::count(reads_done_, reads_) == std::ssize(reads_done_);
  }
  int own_sweeps = 0;
  int ranges_given = 0;

 private:
  struct Worker {
    Worker(workspace::Pager& pager, std::uint32_t slowness)
        : queues(pager, 1 << 20), slowness(slowness) {}

    BlockQueues queues;
    std::uint32_t slowness;
    Word scouted = 0;
    int unarrived = 0;
    std::uint64_t delivered = 0;
    bool rests = false;
    std::uint32_t wave = 0;
    bool has_reported = false;
    std::uint8_t passes = 0;
    std::map<std::uint32_t, std::uint32_t> helpers;  // By range.
    std::vector<BlockQueues::Given> to_pass;
  };
  struct Parcel {
    std::uint32_t from = 0;
    std::uint32_t to = 0;
    Buffer batch;  // Empty once it is only the answer.
    bool is_handed = false;
  };

  void send(std::uint32_t from, std::uint32_t to, Buffer batch, bool is_handed = false) {
    ++workers_[from].unarrived;
    parcels_.push_back({from, to, std::move(batch), is_handed});
  }

  void send_on(std::uint32_t from, Word iteration) {
    const auto block = static_cast<std::uint32_t>(random_() % kBlocks);
    RecordSorter sorter(kReads, 1);
    add(sorter, block, iteration);
    send(from, block % kWorkers, write_batch(all_in(sorter, kBlocks), Access::kAtHome));
  }

  void carry() {
    std::swap(parcels_[random_() % parcels_.size()], parcels_.back());
    Parcel& parcel = parcels_.back();
    if (parcel.batch.empty()) {
      --workers_[parcel.from].unarrived;
      ++workers_[parcel.from].delivered;
      return parcels_.pop_back();
    }
    Worker& worker = workers_[parcel.to];
    worker.queues.add(*Batch::parse(std::exchange(parcel.batch, {})), kBlocks, false);
    if (parcel.is_handed) worker.queues.sweep_again();
    worker.rests = false;
  }

  void work(std::uint32_t node) {
    Worker& worker = workers_[node];
    BlockQueues& queues = worker.queues;
    if (worker.scouted < iterations_) return send_on(node, node * iterations_ + worker.scouted++);
    if (worker.to_pass.empty())
      if (auto late = queues.take_given()) worker.to_pass.push_back(std::move(*late));
    if (!worker.to_pass.empty()) {
      const auto& [type, range, sheet] = worker.to_pass.back();
      send(node, worker.helpers.at(range), exchange::batch_of(type, sheet.hold()->bytes()), true);
      queues.note_passed_on(sheet.count);
      return worker.to_pass.pop_back();
    }
    const std::optional<Slice> slice = queues.empty() ? std::nullopt : *queues.take(8);
    worker.rests = !slice;
    if (slice) {
      Contents taken;
      for (const Buffer& run : slice->runs) note(taken, kReads, slice->key.block, run.bytes());
      for (const Word iteration : taken[slice->key.block])
        if (++reads_done_.at(iteration) < reads_) send_on(node, iteration);
    } else if (!queues.empty() && queues.progress().passes < worker.passes) {
      worker.passes = 0;
      worker.rests = false;
      queues.sweep_again();
      ++own_sweeps;
    }
  }

  // It gets the plan at one time, and reports at another.
  void talk_to(std::uint32_t node) {
    Worker& worker = workers_[node];
    BlockQueues& queues = worker.queues;
    if (std::exchange(worker.wave, plan_.wave) < plan_.wave) {
      worker.has_reported = false;
      worker.passes = plan_.passes;
      if (queues.allow_sweeps(plan_.sweep, plan_.has_iterations)) worker.rests = false;
      for (const placement::Help& help : plan_.helps) {
        const std::uint64_t ahead = queues.progress().ranges_ahead;
        if (number(help.from) != node || ahead == 0) continue;
        const std::uint32_t range = std::bit_width(ahead) - 1;
        worker.helpers[range] = number(help.to);
        std::ranges::move(queues.give(kReads.slot, range), std::back_inserter(worker.to_pass));
        ++ranges_given;
      }
    } else if (!std::exchange(worker.has_reported, true)) {
      const BlockQueues::Progress progress = queues.progress();
      report_.workers.push_back(
          {.node = NodeId{node},
           .is_busy = !worker.rests || worker.unarrived > 0 || queues.has_given(),
           .is_scouting = worker.scouted < iterations_,
           .is_paced = true,
           .awaits_sweep = !queues.empty(),
           .delivered = worker.delivered,
           .records = static_cast<std::int64_t>(queues.iterations()),
           .may_help = progress.has_swept && !progress.is_sweeping,
           .ranges_ahead = progress.portions});
    }
  }

  bool make_plan() {
    const placement::LoadReport report = std::exchange(report_, {});
    std::optional<placement::Plan> plan = planner_->answer(report, 1e8);
    if (!plan) return false;
    if (plan->sweep > plan_.sweep && random_() % 4 == 0) planner_->put_off_sweep(*plan);
    plan->helps = helpers_.assign(report, {}, {});
    plan_ = std::move(*plan);
    return true;
  }

  std::minstd_rand random_;
  const Word iterations_;      // Of each worker.
  const std::uint32_t reads_;  // Of each iteration.
  std::vector<std::uint32_t> reads_done_ = std::vector(kWorkers * iterations_, 0U);
  std::deque<Worker> workers_;
  std::vector<Parcel> parcels_;
  placement::Holders holders_;
  std::optional<placement::Planner> planner_;
  placement::Helpers helpers_{true};
  placement::Plan plan_;
  placement::LoadReport report_;
};

TEST(SimulatedSweeps, EndEachIterationOnceAndBeforeTheLoop) {
  const testing::Scratch scratch;
  workspace::Pager pager({std::size_t{1} << 30, scratch.path()});
  int own_sweeps = 0;
  int ranges_given = 0;
  // Only a loop's end can come too soon, so most are short.
  for (std::uint32_t seed = 1; seed <= 3000; ++seed) {
    World world(pager, seed, seed % 50 == 0 ? 600 : 1);
    ASSERT_TRUE(world.run()) << "seed " << seed;
    ASSERT_TRUE(world.has_ended_each_once()) << "seed " << seed;
    own_sweeps += world.own_sweeps;
    ranges_given += world.ranges_given;
  }
  EXPECT_GT(own_sweeps, 100);
  EXPECT_GT(ranges_given, 100);
}

}  // namespace
}  // namespace tarn::exchange
