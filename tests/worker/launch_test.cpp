#include "worker/launch/launch.hpp"

#include <gtest/gtest.h>

#include <numeric>

#include "net/event_loop.hpp"

namespace tarn::worker {
namespace {

constexpr Slot kSlot = 1;

// Blocks that were never written are read without the store, so nothing is sent.
class NoNetwork : public net::Transport {
 public:
  explicit NoNetwork(Scheduler& loop) : loop_(loop) {}

  Scheduler& scheduler() override { return loop_; }
  void call(net::Request /*request*/, net::CallOptions /*options*/,
            Done<Buffer> /*done*/) override {}
  void call_each(std::vector<net::Request> /*requests*/, net::CallOptions /*options*/,
                 std::function<void(std::size_t, Result<Buffer>)> /*done*/) override {}
  void send(net::Request /*request*/) override {}
  void serve(net::Method /*method*/, net::Handler /*handler*/) override {}

 private:
  Scheduler& loop_;
};

workspace::WorkspaceSpec one_block() {
  const catalog::LayoutSpec spec = *layout::plan({1, Distribution::block, {1, 1, 1, 16}}, 1, 1);
  return {.arrays = {{.slot = kSlot, .type = ElementType::int64, .layout = spec}},
          .homes = {{layout::Layout(spec).group_of(0), {}}}};
}

// Adds 1 to every element.
Deliver increment(std::uint64_t id) {
  std::vector<std::uint32_t> offsets(16);
  std::iota(offsets.begin(), offsets.end(), 0);
  return {.id = id, .writes = {{.slot = kSlot, .increments = {offsets, {1}}}}};
}

// Writes to a block that has many of an earlier launch's are taken off the loop's thread. A sender
// that is answered before then lets the next launch begin without them.
TEST(Launch, ARepeatedDeliveryIsAnsweredWithTheFirstAndCountsOnce) {
  workspace::Pager pager({});
  net::EventLoop loop;
  NoNetwork network(loop);
  store::Client store(network, {NodeId{}}, {});
  workspace::BlockCache cache(loop, store, pager, 0);
  Host host{{}, 1, loop, network, store, cache};
  const auto workspace = std::make_shared<workspace::Workspace>(one_block(), cache);
  const auto launch = [&](std::uint32_t number) {
    return std::make_shared<Launch>(
        host, workspace, StartLaunch{.turn = {number, 0}, .slots = kSlot + 1, .most_blocks = 1},
        nullptr);
  };
  int answers = 0;
  const Done<> count = [&](const Result<Nothing>& result) {
    EXPECT_TRUE(result.ok());
    ++answers;
  };

  launch(0)->loop_side().courier.accept(increment(1), count);
  const std::shared_ptr<Launch> second = launch(1);
  second->loop_side().courier.accept(increment(2), count);
  second->loop_side().courier.accept(increment(2), count);
  EXPECT_EQ(answers, 1);
  while (answers < 3) loop.run_one();
  second->loop_side().courier.accept(increment(2), count);
  EXPECT_EQ(answers, 4);
  EXPECT_EQ(workspace->array(kSlot)->load(workspace->read({kSlot, 0}, 2)->data(), 0), 2);
}

}  // namespace
}  // namespace tarn::worker
