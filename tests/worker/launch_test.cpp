#include "worker/launch/launch.hpp"

#include <gtest/gtest.h>

#include <numeric>

#include "net/event_loop.hpp"

namespace tarn::worker {
namespace {

constexpr Slot kSlot = 1;

// Blocks that were never written are read without the store. Calls to workers are left to the test.
class NoNetwork : public net::Transport {
 public:
  explicit NoNetwork(Scheduler& loop) : loop_(loop) {}

  Scheduler& scheduler() override { return loop_; }
  void call(net::Request /*request*/, net::CallOptions /*options*/, Done<Buffer> done) override {
    answer_last_call = std::move(done);
  }
  void call_each(std::vector<net::Request> /*requests*/, net::CallOptions /*options*/,
                 std::function<void(std::size_t, Result<Buffer>)> /*done*/) override {}
  void send(net::Request /*request*/) override {}
  void serve(net::Method /*method*/, net::Handler /*handler*/) override {}

  Done<Buffer> answer_last_call;

 private:
  Scheduler& loop_;
};

workspace::WorkspaceSpec one_block() {
  const catalog::LayoutSpec spec = *layout::plan({1, Distribution::block, {1, 1, 1, 16}}, 1, 1);
  return {.arrays = {{.slot = kSlot, .type = ElementType::int64, .layout = spec}},
          .indices = {{layout::Layout(spec).group_of(0), {}}}};
}

// Adds 1 to every element.
Deliver increment(std::uint64_t id) {
  std::vector<std::uint32_t> offsets(16);
  std::iota(offsets.begin(), offsets.end(), 0);
  return {.id = id, .writes = {{.slot = kSlot, .increments = {offsets, {1}}}}};
}

struct LoneWorker {
  explicit LoneWorker(std::uint32_t id = 0) : node{id} {}

  std::shared_ptr<Launch> launch(std::uint32_t number) {
    return std::make_shared<Launch>(
        host, workspace, StartLaunch{.turn = {number, 0}, .slots = kSlot + 1, .most_blocks = 1},
        nullptr);
  }

  NodeId node;
  workspace::Pager pager{{}};
  net::EventLoop loop;
  NoNetwork network{loop};
  store::Client store{network, {NodeId{}}, {}};
  workspace::BlockCache cache{loop, store, pager, 0};
  Host host{{node}, 1, loop, network, store, cache};
  std::shared_ptr<workspace::Workspace> workspace =
      std::make_shared<workspace::Workspace>(one_block(), placement::HomeTable{{node}}, cache);
};

// Writes to a block that has many of an earlier launch's are taken off the loop's thread. A sender
// that is answered before then lets the next launch begin without them.
TEST(Launch, ARepeatedDeliveryIsAnsweredWithTheFirstAndCountsOnce) {
  LoneWorker worker;
  int answers = 0;
  const Done<> count = [&](const Result<Nothing>& result) {
    EXPECT_TRUE(result.ok());
    ++answers;
  };

  worker.launch(0)->loop_side().courier.accept(increment(1), count);
  const std::shared_ptr<Launch> second = worker.launch(1);
  second->loop_side().courier.accept(increment(2), count);
  second->loop_side().courier.accept(increment(2), count);
  EXPECT_EQ(answers, 1);
  while (answers < 3) worker.loop.run_one();
  second->loop_side().courier.accept(increment(2), count);
  EXPECT_EQ(answers, 4);
  EXPECT_EQ(worker.workspace->array(kSlot)->load(
                workspace::HomeBlocks(*worker.workspace, 2).read({kSlot, 0})->data(), 0),
            2);
}

// The caller heeds whichever worker answers first, and gives up once a few disks have been blamed.
TEST(Launch, AFullDiskIsBlamedOnItsOwnNodeHoweverManyPassTheNewsOn) {
  std::array<LoneWorker, 4> workers{LoneWorker(7), LoneWorker(0), LoneWorker(1), LoneWorker(2)};
  std::shared_ptr<Launch> last;
  for (LoneWorker& worker : workers) {
    worker.host.wake_threads = [] {};
    const std::shared_ptr<Launch> launch = worker.launch(0);
    if (last) {
      launch->call<SendBundle>(last->host().self.node, {}, [](Nothing, Duration) {});
      while (!worker.network.answer_last_call) worker.loop.run_one();
      last->loop_side().courier.accept(SendBundle{}, [&](const Result<Nothing>& refusal) {
        std::exchange(worker.network.answer_last_call, nullptr)(refusal.status());
      });
    } else {
      launch->give_up({Code::kCannotSpill});
    }
    bool has_closed = false;
    worker.loop.post([&] { has_closed = true; });
    while (!has_closed) worker.loop.run_one();
    EXPECT_EQ(launch->why_over().status.code, Code::kCannotSpill);
    EXPECT_EQ(launch->why_over().suspect, NodeId{7}) << "on node " << number(worker.node);
    last = launch;
  }
}

}  // namespace
}  // namespace tarn::worker
